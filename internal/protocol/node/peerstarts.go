package node

import (
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

// peerStarts is the last proved start of each voter. Below level 4 the log can name none, so each
// validator keeps those that it has seen, and by them voids the marker of a voter's former host.
type peerStarts []*wire.Start

func (n *Node) noteStart(p *peers.Peer) {
	start := p.Pulse.Start
	if !n.running() || n.State.Level() >= record.Level4 || !start.Admitted() || p.Pulse.Unproved || !n.peers.Votes(p.Name, start.RaftId) {
		return
	}
	i := slices.IndexFunc(n.peerStarts, func(s *wire.Start) bool { return s.RaftId == start.RaftId })
	if i >= 0 && !start.Voids(n.peerStarts[i]) {
		return
	}
	n.peerStarts = append(slices.DeleteFunc(n.peerStarts, func(s *wire.Start) bool {
		return s.RaftId == start.RaftId || !slices.ContainsFunc(n.peers.Roster().Members, func(m *wire.Member) bool { return m.Has(s.RaftId) })
	}), start)
	n.raft.NoteStarts(n.peerStarts)
	n.saveLocal()
}
