package node

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// publish shows readers what has been applied, as far as a majority of all validators hold it.
func (n *Node) publish() {
	cluster := n.State.Cluster()
	if !n.running() && !state.CommitsOnTooFew(cluster) {
		n.progress.held = state.Held{} // a replay is not held up by members of the past
	}
	shown := n.progress.held.Advance(cluster, n.applied.Position, n.appliedBy)
	if past := cluster.GetRecoveries(); len(past) > 0 {
		shown = max(shown, min(n.applied.Position, past[len(past)-1].KeptThrough))
	}
	n.Reader.PublishPart(n.applied, shown)
}

// appliedBy is the last position that a member is known to have applied, and so to have on its disk.
func (n *Node) appliedBy(m *wire.Member) uint64 {
	if m.Name == n.options.Name {
		return n.applied.Position
	}
	if p := n.peers.Named(m.Name); p != nil && p.Trusted() {
		return p.Pulse.Applied.GetPosition()
	}
	return 0
}
