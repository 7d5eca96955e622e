package node

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/transfer"
)

func (n *Node) serveFetch(peer string, request *wire.Fetch) {
	if n.peers.Roster().Member(peer) != nil {
		n.Serve(request, func(answer *wire.Fetched) { n.send(peer, wire.Bulk, &wire.Message{Fetched: answer}) })
	}
}

// Serve gives one piece of committed data to a peer or a backup. It works in
// any phase, so that validators that all start damaged can mend one another.
func (n *Node) Serve(request *wire.Fetch, done func(*wire.Fetched)) {
	// Replay stops at damage, so the saved commit index may be well past applied.
	committed := n.applied.Index
	if !n.running() {
		committed = max(committed, min(n.writer.Durable().Commit, n.log.Last().Index))
	}
	holdings := transfer.Holdings{State: n.State, Log: n.log, Index: n.index, Applied: n.applied, Committed: committed}
	n.server.Serve(holdings, request, done)
}
