package outbox

import (
	"context"
	"time"
)

// Pruning says which references to forget.
type Pruning struct {
	// Before spares those that were accepted at this time or later.
	Before time.Time
	// Lost includes those that are Lost, TooOld or in Conflict, and so gives them up.
	Lost bool
}

// Prune forgets references, and returns how many. It spares every transfer that is pending, or that
// the outbox would send again after a restore. The log still answers for those that it forgets.
func (o *Outbox) Prune(ctx context.Context, which Pruning) (int, error) {
	pruned, after := 0, rowKey{}
	err := o.store.repeat(func(t *tx) (more bool) {
		rows := t.search(after, stepRows, func(c *chunk) bool { return c.rows() > c.Waiting }, func(record) bool { return true })
		for _, r := range rows {
			switch after = r.key; {
			case r.AcceptedAt.Before(which.Before):
				if !t.doubts(&r, t.Epoch) && which.takes(&r, t.Ages.Expired, t.now.Add(-o.cfg.Keep)) {
					t.step(r, event{kind: onPrune})
					pruned++
				}
			case !r.AcceptedAt.After(t.now): // a date from a fast clock says nothing of the rows behind it
				return false
			}
		}
		return len(rows) > 0 && ctx.Err() == nil
	})
	if err != nil {
		return 0, err
	}
	return pruned, ctx.Err()
}

func (p Pruning) takes(r *row, expired uint64, keptFrom time.Time) bool {
	switch r.State {
	case Committed:
		return r.payloadBytes == 0
	case Cancelled:
		return r.Position <= expired && (!r.turnedDown || r.CommittedAt.Before(keptFrom))
	default:
		return p.Lost && !r.State.Pending()
	}
}
