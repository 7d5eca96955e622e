package node

// Writers never go back to an earlier epoch. So when one is given up for older folders, those must begin a later one,
// even if they have a leader. An operator's vouch then counts as proof that every disk is old.

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
)

// outlivedBy reports whether a vouch names an epoch that the log has yet to follow. Raft must be running.
func (n *Node) outlivedBy(v *wire.Vouch) bool {
	return v.GetAfter() != 0 && !api.EpochPrecedes(v.After, n.raft.LastChosen())
}

// outlived reports whether any member has such a vouch.
func (n *Node) outlived(now time.Time) bool {
	return n.outlivedBy(n.vouch.at(now)) || slices.ContainsFunc(n.peers.Linked(), func(p *peers.Peer) bool {
		return n.outlivedBy(p.Pulse.GetVouch()) && n.peers.Reachable(now, p) && n.peers.Roster().Member(p.Name) != nil
	})
}

// distrustAll leaves no election but one that begins an epoch.
func (a *attendance) distrustAll() {
	for i := range a.Seats {
		a.Seats[i].Proved = false
	}
	a.Bereft = "an operator"
}

// nextEpoch follows every epoch that the log, the host or a peer knows of, and another unless that is zero.
func (n *Node) nextEpoch(after uint64) uint64 {
	known := n.raft.Epochs()
	if served := n.options.Marker.Served(); served.Log == historyOf(n.State.Cluster()).Log {
		known = append(known, served.Epoch)
	}
	for _, p := range n.peers.Linked() {
		if p.Trusted() {
			known = append(known, p.Pulse.LatestEpoch())
		}
	}
	return state.NextEpochInLog(n.State.Cluster(), n.options.TimeOfDay(), n.options.Random.Uint64(), after, known...)
}
