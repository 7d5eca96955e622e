package outbox

import (
	"cmp"
	"context"
	"time"

	"github.com/weirlog/weir/api"
)

// Pruning says which references to forget.
type Pruning struct {
	// Before spares those that were accepted at this time or later. Since this machine's clock may
	// have been slow, it also spares those that may have been accepted or committed since by the log's.
	Before time.Time
	// Lost includes those that are Lost or TooOld, and so gives them up.
	Lost bool
}

// pruneCut says that every transfer through an ID had been accepted by some time.
type pruneCut struct {
	Through api.ID    `json:"through"`
	By      time.Time `json:"by"`
	// OnlyCancelled means that no prune has forgotten a transfer that may have committed.
	OnlyCancelled bool `json:"only_cancelled,omitempty"`
}

func (c *pruneCut) hidesCommits() bool { return c.Through != api.ID{} && !c.OnlyCancelled }

// Prune forgets references, and returns how many. It spares every transfer that is
// waiting, or whose payload is still kept. Putting a forgotten
// reference makes a new transfer.
func (o *Outbox) Prune(ctx context.Context, which Pruning) (int, error) {
	// Only the log can tell a time that is yet to come from a slow clock.
	compared := which.Before.Sub(o.cfg.clock()) > clocksDiffer && o.sender.compareClocks(ctx)
	cut, err := o.findCut(ctx, which.Before)
	if err != nil {
		return 0, err
	}
	pruned, after := 0, api.ID{}
	err = o.store.repeat(func(t *tx) (more bool) {
		if later(cut.Through, t.Pruned.Through) {
			t.Pruned = pruneCut{cut.Through, cut.By, !t.Pruned.hidesCommits()}
		}
		rows := t.search(after, stepRows,
			func(b *book) bool { return !later(b.First, cut.Through) && b.rows() > b.Waiting },
			func(r record) bool { return !later(r.id(), cut.Through) })
		for _, r := range rows {
			done := r.State != Waiting && r.payloadBytes == 0
			if r.State == Lost || r.State == TooOld {
				done = which.Lost
			}
			if after = r.ID; done && !t.mayBeSince(&r, which.Before, o.sender.logClock.now(), compared) {
				t.replace(r, row{})
				t.Pruned.OnlyCancelled = t.Pruned.OnlyCancelled && r.State == Cancelled
				pruned++
			}
		}
		return len(rows) > 0 && ctx.Err() == nil
	})
	if err != nil {
		return 0, err
	}
	return pruned, ctx.Err()
}

// findCut returns the last transfer that was accepted before a time. It goes by the order of
// acceptance, and believes no date that lies in the future or before an earlier transfer's.
func (o *Outbox) findCut(ctx context.Context, before time.Time) (cut pruneCut, err error) {
	if earlier := o.store.summary().Pruned; earlier.By.Before(before) {
		cut = earlier
	}
	after := cut.Through
	err = o.store.repeat(func(t *tx) (more bool) {
		now := t.now
		if t.Ages.LogDate.After(now) {
			now = t.Ages.LogDate
		}
		rows := t.search(after, stepRows, func(*book) bool { return true }, func(record) bool { return true })
		for _, r := range rows {
			switch after = r.ID; {
			case r.AcceptedAt.After(now) || r.AcceptedAt.Before(cut.By):
			case r.AcceptedAt.Before(before):
				cut = pruneCut{Through: r.ID, By: r.AcceptedAt}
			default:
				return false
			}
		}
		if len(rows) == 0 && now.Before(before) {
			cut.Through = t.LastID
		}
		return len(rows) > 0 && ctx.Err() == nil
	})
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return pruneCut{}, err
	}
	return cut, nil
}
