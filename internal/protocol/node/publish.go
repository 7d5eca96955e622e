package node

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// held is how much of what has been applied a majority of all validators hold.
type held struct {
	positions, indexes state.Held
	index              uint64
}

// publish shows readers what has been applied, as far as a majority of all validators hold it.
func (n *Node) publish() {
	cluster, h := n.State.Cluster(), &n.progress.held
	if !n.running() && !state.CommitsOnTooFew(cluster) {
		*h = held{} // a replay is not held up by members of the past
	}
	h.index = h.indexes.Advance(cluster, n.State.Index(), func(m *wire.Member) uint64 { return n.appliedBy(m).Index })
	shown := h.positions.Advance(cluster, n.applied.Position, func(m *wire.Member) uint64 { return n.appliedBy(m).Position })
	if past := cluster.GetRecoveries(); len(past) > 0 && !past[len(past)-1].InLog {
		shown = max(shown, min(n.applied.Position, past[len(past)-1].KeptThrough))
	}
	term := max(n.committedBy.Load(), n.writer.State().Term, n.applied.Term)
	if n.running() {
		term = max(term, n.raft.Term())
	}
	n.committedBy.Store(term)
	// An epoch may begin with a leader's first entry.
	n.confirmed.Store(n.takesWrites() && n.applied.Term == n.knownLeader().Term)
	n.isLeader.Store(n.knownLeader().Name == n.options.Name)
	n.Reader.PublishPart(n.applied, shown)
}

// CommittedBy is a term by which every published record had committed. A record's own term would not do,
// since a log of a later term can lack it if it committed later still. Any goroutine may call it.
func (n *Node) CommittedBy() uint64 { return n.committedBy.Load() }

// HeldIndex is the last entry in the state that a majority of all validators are known to hold.
func (n *Node) HeldIndex() uint64 { return n.progress.held.index }

// appliedBy is the last entry that a member is known to have applied, and so to have on its disk.
func (n *Node) appliedBy(m *wire.Member) record.Mark {
	if m.Name == n.options.Name {
		return n.applied
	}
	if p := n.peers.Named(m.Name); p != nil && p.Trusted() {
		return p.Pulse.Applied.Value()
	}
	return record.Mark{}
}
