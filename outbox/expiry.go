package outbox

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
)

// expiry drops the payloads that no restore will call for: those that are older than
// Config.Keep, and that the log's backup holds if it has one. Voids expire by the same rule.
type expiry struct {
	*sender
	// ranBefore is the running time of earlier starts. It is measured on a clock that nobody can set.
	ranBefore time.Duration
	startedAt time.Time
	warned    bool
}

func newExpiry(s *sender) *expiry {
	return &expiry{sender: s, ranBefore: s.store.summary().Ages.Ran, startedAt: time.Now()}
}

func (e *expiry) ran() time.Duration { return e.ranBefore + time.Since(e.startedAt) }

// run is for an epoch that the cluster has just confirmed. It asks the cluster only when a milestone
// is due or has grown old, which is seldom. A store that fails says so through Done.
func (e *expiry) run(ctx context.Context, epoch uint64) {
	var (
		newest      row
		next        milestone
		wanted, old bool
	)
	err := e.inEpoch(epoch, func(t *tx) {
		t.Ages.remove(func(m milestone) bool { return m.Epoch != epoch })
		if !slices.ContainsFunc(t.chunks.list, func(b *chunk) bool { return b.KeptFrom != noneKept || b.Cancelled > 0 && t.reaches(b, t.Ages.Expired) }) {
			t.Ages.Milestones = nil
			return
		}
		newest = t.newestCommit()
		next = milestone{Epoch: epoch, Position: newest.Position, Ran: e.ran(), Clock: t.now}
		wanted, old = t.Ages.wants(next, e.cfg.Keep), t.Ages.older(e.cfg.Keep, next.Ran) != nil
		if wanted || next.Ran-t.Ages.Ran >= min(e.cfg.Keep/milestonesPerKeep, saveRanEvery) {
			t.Ages.Ran = next.Ran
		}
	})
	if err != nil || newest.State == "" || !wanted && !old {
		return
	}
	record, err := e.gateway.Lookup(ctx, newest.logID())
	backedUp := uint64(math.MaxUint64) // a backup that begins later will hold these
	switch horizon, forgotten := horizonIn(err); {
	case forgotten: // the log trims nothing that its backup lacks
		backedUp = horizon
	case err != nil:
		return
	case record.BackedUp != nil:
		backedUp = *record.BackedUp
	}
	var milestones []milestone
	err = e.inEpoch(epoch, func(t *tx) {
		if next.Log = record.Time.Time; wanted {
			t.Ages.add(next)
		}
		milestones = t.Ages.older(e.cfg.Keep, next.Ran)
	})
	if err != nil || len(milestones) == 0 {
		return
	}
	for _, m := range milestones {
		if e.drop(ctx, m, min(m.Position, backedUp)) != nil {
			return
		}
	}
	// The last of them stays until the backup has reached it.
	last := milestones[len(milestones)-1].Position
	_ = e.inEpoch(epoch, func(t *tx) {
		t.Ages.remove(func(m milestone) bool { return m.Position < last || m.Position == last && last <= backedUp })
	})
	if last > backedUp && !e.warned {
		e.cfg.Log.Warn("the log's backup is behind, so old payloads are kept until it holds them", "backed_up", backedUp)
	}
	e.warned = last > backedUp
}

// saveRanEvery bounds the running time that a stop forgets.
const saveRanEvery = 10 * time.Minute

func (e *expiry) inEpoch(epoch uint64, run func(*tx)) error {
	return e.store.do(func(t *tx) {
		if t.Epoch == epoch && t.DoubtFrom == 0 {
			run(t)
		}
	})
}

// drop takes the payloads through a position, one chunk in each step.
func (e *expiry) drop(ctx context.Context, m milestone, through uint64) error {
	err := e.store.repeat(func(t *tx) (more bool) {
		i := slices.IndexFunc(t.chunks.list, func(b *chunk) bool { return b.KeptFrom <= through })
		if t.Epoch != m.Epoch {
			return false
		} else if i < 0 {
			t.Ages.Expired = max(t.Ages.Expired, through)
			return false
		}
		b := t.chunks.list[i]
		b.KeptFrom = noneKept
		for r := range t.open(b).all() {
			switch {
			case r.state() != Committed || r.payloadBytes() == 0:
			case r.position() > through:
				b.KeptFrom = min(b.KeptFrom, r.position())
			default:
				t.step(r.row(), event{kind: onExpired})
			}
		}
		return ctx.Err() == nil
	})
	return cmp.Or(err, ctx.Err())
}
