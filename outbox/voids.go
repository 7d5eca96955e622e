package outbox

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// voidLevel is the log's first that takes voids, and takes no writes from outboxes of earlier releases.
const voidLevel = 4

func (s *sender) takesVoids() bool { return s.level.Load() >= voidLevel }

func (s *sender) noteLevel(info api.Info) {
	s.level.Store(info.Level)
	if pause.Wake(s.voidsChanged); info.Level >= voidLevel && s.awaitsUpgrade.Load() {
		pause.Wake(s.newEpoch) // which has the sender begin again
	}
}

// awaitVoidLevel returns once the log takes voids, or there is a new one to look at.
func (s *sender) awaitVoidLevel(ctx context.Context) error {
	for !s.takesVoids() {
		select {
		case <-s.newVoid:
			pause.For(ctx, askLogEvery)
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryAfterError):
		}
		if info, err := s.client.Info(ctx); err == nil && info.Epoch == s.store.summary().Epoch { // watchLog deals with any other
			s.noteLevel(info)
		}
	}
	return nil
}

// writeVoids has each void count in the outbox's reports until it has committed or the call has ended.
func (s *sender) writeVoids(ctx context.Context, voids ...*takenRow) error {
	s.voiding.Add(int64(len(voids)))
	for _, c := range voids {
		ended := sync.OnceFunc(func() { s.voiding.Add(-1) })
		c.OnCommit = func(*client.Entry) { ended() }
		defer ended()
	}
	return s.gateway.Write(ctx, entriesOf(voids)...)
}

// sendVoids sends those of the first rows that are Cancelling, or waits for one.
func (s *sender) sendVoids(ctx context.Context) error {
	if s.awaitsUpgrade.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	var takenRows []*takenRow
	putOff := time.Until(s.slowSearch.againAt)
	err := s.store.do(func(t *tx) {
		due := func(r record) bool {
			return r.state() == Cancelling && !t.holdsVoid(r) && (putOff <= 0 || !t.needsSearch(r))
		}
		for _, r := range t.search(rowKey{}, min(s.takeLimit(), stepRows), func(c *chunk) bool { return c.Cancelling > 0 }, due) {
			takenRows, t.Binding.Disowned = append(takenRows, &takenRow{row: r, Entry: client.Entry{ID: r.logID(), Void: true}}), false
		}
	})
	if err != nil {
		return err
	} else if len(takenRows) == 0 {
		var again <-chan time.Time
		if putOff > 0 {
			again = time.After(putOff)
		}
		select {
		case <-s.newVoid:
		case <-again:
		case <-ctx.Done():
		}
		return nil
	}
	screened := s.takesVoids()
	if before := s.cancellations.Load(); screened {
		if err := s.screenOldOutboxes(ctx, takenRows); err != nil || s.cancellations.Load() != before { // some may have been given up
			return err
		}
	}
	taken := len(takenRows)
	if takenRows, err = s.spareVoids(ctx, takenRows); err != nil || len(takenRows) == 0 || !screened && len(takenRows) < taken {
		return err
	}
	if !screened { // an old ID could yet pay one of them, and then its void would commit unchecked
		return s.awaitVoidLevel(ctx)
	}
	switch err = s.writeVoids(ctx, takenRows...); {
	case endsEpoch(err):
		return err
	case client.HasReason(err, api.Conflict), client.HasReason(err, api.TooOld):
		err = nil
	}
	var verdicts []verdict
	var oversize error
	for _, c := range takenRows {
		v := c.verdict()
		if v.state == Conflict { // a payload has won, which need not be this outbox's
			if err != nil {
				continue
			}
			if v, err = s.lookUp(ctx, &c.row); client.HasReason(err, client.ProxyLimit) {
				s.health.noteOversize(c.row)
				oversize, err = err, nil
			}
		}
		if v.state != "" {
			verdicts = append(verdicts, v)
		}
	}
	if len(verdicts) == 0 {
		return cmp.Or(err, oversize)
	}
	defer pause.Wake(s.voidsChanged)
	return cmp.Or(s.settle(verdicts), err)
}
