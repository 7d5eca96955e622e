package outbox

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// On a long or busy log, screenOldOutboxes passes stretches over. A request that comes well after
// its transfer's time is probably a repeat, so it waits until those have been searched back to that time.

var errSearchesSkipped = errors.New("a request has come late, so transfers wait while the log is searched for its payment by an outbox of release 0.4.0")

// skipped covers all the stretches that were passed over.
type skipped struct {
	// It has the positions from the first to just before the second, which had committed by a time.
	From  uint64    `json:"from"`
	Until uint64    `json:"until"`
	By    time.Time `json:"by"`
}

func (k *skipped) add(q search, by time.Time) {
	*k = skipped{min(cmp.Or(k.From, q.from), q.from), max(k.Until, q.until), by.UTC()}
}

// earliestLate returns the time of the oldest of the rows that came late, or zero.
func earliestLate(rows []*takenRow) (created time.Time) {
	for _, c := range rows {
		late := !c.row.key.inherited() && !c.row.wasTooOld && c.row.AcceptedAt.Sub(c.row.Created) > clocksAgree
		if late && (created.IsZero() || c.row.Created.Before(created)) {
			created = c.row.Created
		}
	}
	return created
}

// searchSkipped looks for the old payments since a transfer's time, for as long as that takes.
func (s *sender) searchSkipped(ctx context.Context, created time.Time) error {
	u := s.store.summary().Upgrade
	q := search{after: created.Add(-clocksDiffer), from: u.Skipped.From, until: u.Skipped.Until, passTrimmed: true}
	if q.after.Before(u.Since) {
		q.after = u.Since
	}
	if done := s.searched; done.until != 0 && !q.after.Before(done.after) && q.from >= done.from {
		q.from = done.until
	}
	if created.IsZero() || q.from >= q.until || q.after.After(u.Skipped.By) {
		return nil
	}
	end, err := s.gateway.CheckIn(ctx)
	if err != nil {
		return err
	}
	slow := time.AfterFunc(askLogFor, func() { s.searchesSkipped.Store(true) })
	defer s.searchesSkipped.Store(false)
	defer slow.Stop()
	if err = s.heedOldPayments(ctx, ctx, q, end.Time.Time, func() {}); err == nil {
		s.searched = search{after: q.after, from: u.Skipped.From, until: q.until}
	}
	return err
}
