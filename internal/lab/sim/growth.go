package sim

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// allowGrowth sends `weir validator grow`, if the listed validators need that.
func (w *world) allowGrowth() {
	if cluster := w.ledger.state.Cluster(); cluster != nil && !cluster.EpochDue && (state.NeedsEpochToGrow(cluster) || w.removalAwaitsEpoch()) {
		w.reach("a growth needed an epoch")
		w.sendOnce(&api.Command{Grow: true}, nil)
	}
}

func (w *world) removalAwaitsEpoch() bool {
	c := w.ledger.state.Cluster()
	return slices.ContainsFunc(c.Roster.Members, func(m *wire.Member) bool { return state.AwaitsEpochToLeave(c, m, 0) })
}
