package node

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/transfer"
)

// serveFetch works in any phase, so that validators that all start damaged can mend one another.
func (n *Node) serveFetch(peer string, request *wire.Fetch) {
	if n.peers.Roster().Member(peer) == nil || n.outvoted() { // an emptied validator would copy the wrong branch
		return
	}
	holdings := n.holdings()
	// A peer asks only to mend an entry whose index and term it knows. It may be a leader that
	// must send that entry before anyone can learn that it has committed.
	holdings.Through = n.log.Last().Index
	n.server.Serve(holdings, request, func(answer *wire.Fetched) { n.send(peer, wire.Bulk, &wire.Message{Fetched: answer}) })
}

// Serve gives one piece of applied data to a backup. So the state that judges the
// backup's token holds every removal that came before the piece.
func (n *Node) Serve(request *wire.Fetch, done func(*wire.Fetched)) {
	n.server.Serve(n.holdings(), request, done)
}

func (n *Node) holdings() transfer.Holdings {
	return transfer.Holdings{State: n.State, Log: n.log, Index: n.index, Base: n.transfers.Base(), Applied: n.applied, Through: n.applied.Index}
}
