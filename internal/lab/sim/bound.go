package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// grantLife is longer than a grant can be on its way and still be obeyed.
const grantLife = 2 * time.Second

// boundChange is the bound as of a log index.
type boundChange struct {
	index  uint64
	writes int64
	// heldAt is when a running validator was last seen to have this one.
	heldAt time.Duration
}

// boundInForce is the largest that any validator may still be acting on.
func (l *ledger) boundInForce() (writes int64) {
	var ahead int64
	for _, m := range l.w.machines {
		// The ledger lags while the only copies of an applied entry are damaged.
		if p := m.process; p != nil && !p.stale() && p.node.State.Index() > l.applied().Index {
			ahead = max(ahead, p.node.State.Cluster().GetMaxBacklog())
		}
		if p := m.process; p != nil && (p.said.GetCanLead() || p.said.GetPhase() == string(api.PhaseLeader)) { // one that is stopping still grants
			next, _ := slices.BinarySearchFunc(l.bounds, p.node.State.Index()+1, func(b boundChange, index uint64) int {
				return cmp.Compare(b.index, index)
			})
			l.bounds[next-1].heldAt = l.w.now
		}
	}
	for _, b := range slices.Backward(l.bounds) {
		writes = max(writes, b.writes)
	}
	oldest := slices.IndexFunc(l.bounds, func(b boundChange) bool { return b.heldAt != 0 && l.w.now-b.heldAt < grantLife })
	if oldest < 0 {
		return max(writes, ahead)
	}
	return max(slices.MaxFunc(l.bounds[oldest:], func(a, b boundChange) int { return cmp.Compare(a.writes, b.writes) }).writes, ahead)
}

// checkBound uses hindsight in place of any validator's count. A write that did
// commit was able to from its acceptance, and was uncommitted at least until a
// majority had synced it. At no moment may more such spans overlap than the bound.
// Of several attempts, the span starts at the last that could be the one proposed.
func (l *ledger) checkBound() {
	var spans []*attempt
	for _, c := range l.contents {
		for _, a := range slices.Backward(c.accepted) {
			if c.winner == c && !a.ruledOut && a.acceptedAt <= c.proposed && a.acceptedAt < c.majority {
				spans = append(spans, a)
				break
			}
		}
	}
	slices.SortStableFunc(spans, func(a, b *attempt) int { return cmp.Compare(a.acceptedAt, b.acceptedAt) })
	var open []*attempt
	for _, a := range spans {
		open = append(slices.DeleteFunc(open, func(old *attempt) bool { return old.majority <= a.acceptedAt }), a)
		bound := slices.MaxFunc(open, func(a, b *attempt) int { return cmp.Compare(a.bound, b.bound) }).bound
		var bytes int64
		for _, held := range open {
			bytes += int64(len(held.payload))
		}
		if maxBytes := l.w.plan.bound.MaxBacklogBytes; int64(len(open)) > bound || bytes > maxBytes {
			l.w.failf("at %v, %d writes of %d bytes were accepted and uncommitted, and the bound was %d and %d",
				a.acceptedAt, len(open), bytes, bound, maxBytes)
		}
		if int64(len(open)) > bound/2 {
			l.w.reach("backlog over half the bound")
		}
	}
}
