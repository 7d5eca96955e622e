package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/spread"
)

// Receive takes a message of Raft's or of the relays' from a trusted peer.
func (r *Raft) Receive(now time.Time, from *peers.Peer, m *wire.Message) {
	if spread.Carries(m) {
		r.spread.Receive(now, from.Name, m)
	} else {
		r.step(now, from, m.Raft, m.NamedStart)
	}
}

// stepAppend takes an append that may have waited for a relay, and outlived its link.
func (r *Raft) stepAppend(now time.Time, from string, m *raftpb.Message) {
	if peer := r.Peers.Named(from); peer != nil && peer.Trusted() {
		r.step(now, peer, m, 0)
	}
}

// bulkLanes is a spread.Network.
type bulkLanes struct{ *peers.Table }

func (b bulkLanes) Send(peer string, m *wire.Message) {
	if p := b.Named(peer); p != nil && p.Trusted() {
		b.Table.Send(peer, wire.Bulk, m)
	}
}

func (b bulkLanes) Reach(now time.Time, peer string) (roundTrip time.Duration, reachable bool) {
	if p := b.Named(peer); b.Reachable(now, p) {
		return p.RoundTrip, true
	}
	return 0, false
}
