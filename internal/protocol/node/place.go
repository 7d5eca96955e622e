package node

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/marker"
)

// historyOf is zero for no cluster.
func historyOf(c *wire.Cluster) (h marker.History) {
	if c == nil {
		return h
	}
	h.Log, h.Epoch = binary.LittleEndian.Uint64(c.LogId)|1, c.BaseEpoch()
	for _, r := range c.Recoveries {
		if !r.InLog {
			h.Restores++
		}
	}
	return h
}

// markPlace tells the marker what the folder holds.
func (n *Node) markPlace() {
	if !n.running() {
		return
	}
	m, cluster := n.options.Marker, n.State.Cluster()
	place := marker.Place{History: historyOf(cluster), RaftID: n.peers.Self.RaftID, Last: n.raft.Last(), Commit: n.applied}
	if known := m.Place().Commit; known.Index > n.applied.Index && n.raft.Holds(known) {
		place.Commit = known // a restart forgets the latest commits
	}
	if m.SetPlace(place); n.takesWrites() && n.applied.Term == n.raft.Term() { // by when a vouch has begun its epoch
		m.SetServed(place.History)
	}
}

// tendLease keeps a sole voter's marker from outlasting it for long. Any other's is voided by the log if its folder moves away.
func (n *Node) tendLease() {
	switch m := n.options.Marker; {
	case n.running() && n.soleVoter() && !state.AwaitsRejoins(n.State.Cluster()), !n.running() && m.Leased():
		m.Renew(n.options.Uptime())
	default:
		m.EndLease()
	}
}

// leaseWait is how much longer a sole voter's former host may hold a marker that proves a copy of this folder.
// It allows for a clock there that runs a seventh slower.
func (n *Node) leaseWait(now time.Time) time.Duration {
	if !n.options.Marker.Leased() || n.proved() {
		return 0
	}
	return max(0, marker.Lease+marker.Lease/6-now.Sub(n.openedAt))
}

// outlivedByRestore reports whether the log last took writes on this host after a restore or recovery that the folder does not descend from.
// The folder lacks all that committed there, and workers may have undone records for it, so only a new epoch may go on.
func (n *Node) outlivedByRestore(cluster *wire.Cluster) bool {
	served, own := n.options.Marker.Served(), historyOf(cluster)
	return own.Log != 0 && served.Log == own.Log && served.Epoch != own.Epoch && !state.AwaitsRejoins(cluster) &&
		!slices.ContainsFunc(cluster.Recoveries, func(r *wire.Recovery) bool { return r.FromEpoch == served.Epoch })
}

// supersedesMarker reports whether the folder is no earlier state of the one that the marker speaks for.
// Their counters then say nothing of each other, since each new folder counts from zero.
func (n *Node) supersedesMarker(local *wire.Local, saved *wire.Cluster) bool {
	switch was, is := n.options.Marker.Place(), historyOf(saved); {
	case was.Log == 0 || is.Log == 0:
		return false
	case was.Log != is.Log:
		return true
	case was.Epoch != is.Epoch:
		return is.Restores >= was.Restores
	default:
		return local.RaftId != was.RaftID && wire.CompareEnds(n.log.Last(), was.Last) > 0
	}
}
