package outbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

// The bar of upgrade.go rests on the operator's word, and on the callers' clocks.
// Before a batch leaves, it is screened for what the log shows against either.

const (
	// Clocks that differ by no more than this are taken to be right.
	clocksAgree = 10 * time.Second
	// longestLead is how far ahead a wrong clock is taken to be at most. It covers any time zone.
	longestLead = 24 * time.Hour
	// readLastFor bounds the one delay that a wrong clock causes.
	readLastFor = 20 * time.Second
)

var errOldOutboxRuns = errors.New("the log shows that an outbox of release 0.4.0 has paid since this one started with --old-outboxes-stopped, " +
	"so a transfer that was put at both may have been paid twice; stop the old outbox for good, and then restart this one")

// believesStopped reports whether Config.OldOutboxesStopped is set, and the log has not shown it to be wrong.
func (s *sender) believesStopped() bool { return s.cfg.OldOutboxesStopped && !s.oldOutboxRuns.Load() }

// screen gives up the transfers that may be repeats. The pass then drops them like cancelled ones.
func (s *sender) screen(ctx context.Context, b *batch) error {
	if !slices.ContainsFunc(b.takenRows, func(c *takenRow) bool { return !c.row.key.inherited() }) {
		return nil
	}
	if err := s.screenOldOutboxes(ctx, b.takenRows); err != nil {
		return err
	}
	return s.screenFastClocks(ctx, b)
}

// screenOldOutboxes looks for what old outboxes have taken since they were said to have stopped, before some rows leave.
// If one still runs, the sender begins again, and does without that word.
func (s *sender) screenOldOutboxes(ctx context.Context, rows []*takenRow) error {
	s.screening <- struct{}{}
	defer func() { <-s.screening }()
	if !s.believesStopped() {
		return nil
	}
	late, last := earliestLate(rows), s.takesVoids()
	if due := !late.IsZero() || !time.Now().Before(s.screenAgainAt); due && (!last || s.store.summary().Upgrade.Unscreened != 0) {
		if err := s.screenNewRecords(ctx, last); err != nil {
			return err
		}
	}
	return s.searchSkipped(ctx, late)
}

// screenNewRecords lets the operator's word stand if the log is too long or too busy to show anything against it soon.
func (s *sender) screenNewRecords(ctx context.Context, last bool) error {
	end, err := s.gateway.CheckIn(ctx)
	if err != nil {
		return err
	}
	searching, giveUp := context.WithCancel(ctx)
	defer giveUp()
	patience := time.AfterFunc(askLogFor, giveUp)
	defer patience.Stop()
	u := s.store.summary().Upgrade
	q := search{after: u.Since, from: cmp.Or(u.Unscreened, end.Last+1), until: end.Last + 1, passTrimmed: true}
	err = s.heedOldPayments(ctx, searching, q, end.Time.Time, func() { patience.Stop() })
	gaveUp := err != nil && !endsEpoch(err) && searching.Err() != nil && ctx.Err() == nil
	if gaveUp {
		s.screenAgainAt = time.Now().Add(DefaultCheckEvery)
	} else if err != nil {
		return err
	}
	return s.store.do(func(t *tx) {
		if gaveUp {
			t.Upgrade.Skipped.add(q, end.Time.Time)
		}
		if t.Upgrade.Unscreened = end.Last + 1; last {
			t.Upgrade.Unscreened = 0
		}
	})
}

// heedOldPayments bars the names up to the last payment that a search finds, and gives up the rows with their payloads.
func (s *sender) heedOldPayments(ctx, searching context.Context, q search, logTime time.Time, found func()) error {
	started := logTime.Add(-time.Since(s.started.at))
	paid := map[digest]time.Time{}
	drop := func() error {
		defer clear(paid)
		err := s.store.do(func(t *tx) {
			for _, at := range paid {
				t.Upgrade.barEarliest(at)
			}
		})
		if err != nil {
			return err
		}
		return s.giveUp(ctx, func(r record) bool { return r.key().created().Before(paid[r.digest()].Add(clocksDiffer)) })
	}
	_, err := s.eachOldPayment(searching, q, func(p oldPayment) (bool, error) {
		found()
		if paid[p.digest], paid[digest{}] = p.at, p.at; p.at.After(started.Add(clocksAgree)) {
			s.noteOldOutbox(p.id)
		}
		if len(paid) >= oldPaymentsAtOnce {
			return true, drop()
		}
		return s.believesStopped(), nil
	})
	if err == nil && len(paid) > 0 {
		err = drop()
	}
	if !s.believesStopped() {
		return errNewEpoch
	}
	return err
}

// noteOldOutbox takes two IDs of one folder as proof, since a random ID can look like an old one.
func (s *sender) noteOldOutbox(id api.ID) {
	if slices.ContainsFunc(s.oldIDs, func(other api.ID) bool { return other != id && [3]byte(other[13:]) == [3]byte(id[13:]) }) {
		s.oldOutboxRuns.Store(true)
		s.cfg.Log.Error(errOldOutboxRuns.Error())
	}
	const most = 256
	s.oldIDs = append(s.oldIDs[max(len(s.oldIDs)-most, 0):], id)
}

// screenFastClocks acts once a transfer has come before its time. Its caller may
// have dated others past the bar, although an old outbox has paid them.
func (s *sender) screenFastClocks(ctx context.Context, b *batch) (err error) {
	barred := s.store.summary().Upgrade.Barred
	near := func(key rowKey) bool { return !key.inherited() && key.created().Before(barred.Add(longestLead)) }
	ahead := func(c *takenRow) bool { return near(c.row.key) && c.row.Created.Sub(c.row.AcceptedAt) > clocksAgree }
	if s.lastOldPayments == nil && slices.ContainsFunc(b.takenRows, ahead) {
		if s.lastOldPayments, err = s.readLastOldPayments(ctx, barred); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(b.takenRows, func(c *takenRow) bool { return s.lastOldPayments[c.row.digest] && near(c.row.key) }) {
		return nil
	}
	return s.giveUp(ctx, func(r record) bool { return s.lastOldPayments[r.digest()] && near(r.key()) })
}

// readLastOldPayments goes back in ever longer steps, since the last are the likeliest to be repeated.
func (s *sender) readLastOldPayments(ctx context.Context, end time.Time) (map[digest]bool, error) {
	brief, giveUp := context.WithTimeout(ctx, readLastFor)
	defer giveUp()
	paid, seen := map[digest]bool{}, map[api.ID]bool{}
	for back, all := longestLead>>12, true; all && back <= longestLead; back <<= 2 {
		var err error
		q := search{after: end.Add(-back), passTrimmed: true, known: func(id api.ID) bool { return seen[id] }}
		all, err = s.eachOldPayment(brief, q, func(p oldPayment) (bool, error) {
			paid[p.digest], seen[p.id] = true, true
			return len(seen) < oldPaymentsAtOnce, nil
		})
		if err != nil && brief.Err() == nil {
			return nil, err
		}
	}
	return paid, ctx.Err()
}

// payable is a source for revise, of some of the rows with derived IDs that may yet be paid or called cancelled.
func payable(pick func(record) bool) func(*tx, rowKey) []row {
	return unsettled(func(r record) bool {
		return !r.key().inherited() && r.state() != TooOld && !r.has(wasTooOldBit) && pick(r)
	})
}

// giveUp is for rows that another outbox may have paid under an old ID.
func (s *sender) giveUp(ctx context.Context, pick func(record) bool) error {
	defer pause.Wake(s.newVoid)
	defer s.cancellations.Add(1)
	return s.revise(ctx, payable(pick), s.findOrGiveUp)
}
