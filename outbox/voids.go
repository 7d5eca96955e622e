package outbox

import (
	"cmp"
	"context"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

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
	var takenRows []*takenRow
	err := s.store.do(func(t *tx) {
		due := func(r record) bool { return r.state() == Cancelling && !t.holdsVoid(r) }
		for _, r := range t.search(rowKey{}, min(s.takeLimit(), stepRows), func(c *chunk) bool { return c.Cancelling > 0 }, due) {
			takenRows, t.Binding.Disowned = append(takenRows, &takenRow{row: r, Entry: client.Entry{ID: r.logID(), Void: true}}), false
		}
	})
	if err != nil {
		return err
	} else if len(takenRows) == 0 {
		await(ctx, s.newVoid)
		return nil
	}
	if takenRows, err = s.dropRespelled(ctx, takenRows); len(takenRows) == 0 {
		return err
	}
	switch err = s.writeVoids(ctx, takenRows...); {
	case endsEpoch(err):
		return err
	case client.HasReason(err, api.Conflict), client.HasReason(err, api.TooOld):
		err = nil
	}
	var verdicts []verdict
	var unsendable error
	for _, c := range takenRows {
		v := c.verdict()
		if v.state == Conflict { // a payload has won, which need not be this outbox's
			if err != nil {
				continue
			}
			if v, err = s.lookUp(ctx, &c.row); isUnsendable(err) {
				s.health.noteUnsendable(c.row, err)
				unsendable, err = err, nil
			}
		}
		if v.state != "" {
			verdicts = append(verdicts, v)
		}
	}
	if len(verdicts) == 0 {
		return cmp.Or(err, unsendable)
	}
	return cmp.Or(s.settle(ctx, verdicts), err)
}
