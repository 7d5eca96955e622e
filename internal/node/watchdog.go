package node

import (
	"time"

	"github.com/weirlog/weir/internal/peers"
)

const (
	// slowDisk is a sync delay that no healthy disk under this flow control shows.
	slowDisk     = 500 * time.Millisecond
	toleratedLag = 1500 * time.Millisecond
	// A disk counts as the cause only if it is this many times slower than others.
	slowerBy = 4
	// strandedTimeouts is longer than a new link takes to count as steady.
	strandedTimeouts = 8

	sessionsDue   = 2 * time.Second
	linksStall    = time.Second
	handoverDrain = 150 * time.Millisecond
	handoverPause = 2 * time.Second // after one that failed
)

// handover is a leader's way out. Credit stops first, so that what is in flight
// gets its receipts instead of being left unknown.
type handover struct {
	to       uint64 // zero while there is none
	began    time.Time
	askedAt  time.Time
	notUntil time.Time
}

func (h *handover) active() bool { return h.to != 0 }

// watch hands over when the leader itself is what holds the cluster back, and a
// current voter is free of that fault. While it waits for a slow majority, it stays.
func (n *Node) watch(now time.Time) {
	h := &n.reign.handover
	if !h.active() && !now.Before(h.notUntil) {
		if why, fit := n.ownFault(now); why != "" {
			n.handOver(now, why, fit)
		}
	}
	switch drained := n.reign.sequencer == nil || n.reign.sequencer.Drained(); {
	case !h.active():
	case !h.askedAt.IsZero():
		if now.Sub(h.askedAt) > 2*n.peers.Timeout() { // Raft has given up by now
			*h = handover{notUntil: now.Add(handoverPause)}
		}
	case drained && now.After(h.began) || now.Sub(h.began) > handoverDrain+2*n.peers.RoundTrip():
		h.askedAt = now
		n.raft.TransferTo(h.to)
	}
}

// ownFault says what is wrong with this leader, and which peers would do better.
func (n *Node) ownFault(now time.Time) (why string, fit func(*peers.Peer) bool) {
	r, anyone := n.reign, func(*peers.Peer) bool { return true }
	stalled := n.writer.Stalled()
	switch {
	case !n.stopping.IsZero():
		return "it is shutting down", anyone
	case n.State.Cluster().Roster.Member(n.options.Name).GetLeaving():
		return "it is being removed", anyone
	case n.diskHoldsUp(now, stalled) && n.raft.Durable() < n.raft.Last().Index && slowerBy*n.peers.MedianSyncDelay(now, stalled) < stalled:
		// With most disks as bad, a successor would do no better, and might not even be elected.
		matches := n.raft.Matches()
		return "its disk is stalled", func(p *peers.Peer) bool {
			return slowerBy*p.SyncDelay() < stalled && matches[p.Pulse.RaftId] > n.raft.Durable()
		}
	case n.index.Damaged() || n.index.Full() && now.Sub(n.upkeep.indexRoomAt) > sessionsDue:
		return "its ID index is damaged or behind", anyone
	case r.sequencer == nil && n.raft.Established() && now.Sub(r.began) > sessionsDue && stalled <= slowDisk:
		return "it is too far behind to open sessions", anyone
	case r.sequencer != nil && r.sequencer.Stalled(now) > linksStall:
		links := uint32(len(n.peers.Voters(now)))
		return "it reaches too few voters", func(p *peers.Peer) bool { return p.Pulse.Links > links }
	case min(now.Sub(n.progress.bestLinkedAt), now.Sub(r.began)) > strandedTimeouts*n.peers.Timeout():
		return "a voter that it cannot reach is left without a leader", n.progress.betterLinked
	case r.sequencer != nil && r.sequencer.LookupsFailing(now) > sessionsDue:
		// A full or hung disk keeps it from rebuilding a damaged run, and no entry waits to show that.
		return "it cannot look up IDs", anyone
	}
	return "", nil
}

// diskHoldsUp reports whether a wait for the leader's own disk is too long. While
// the followers commit without it, it may lag for a time, as any of them does
// when it flushes its index in a rush.
func (n *Node) diskHoldsUp(now time.Time, stalled time.Duration) bool {
	sequencer := n.reign.sequencer
	return stalled > toleratedLag || stalled > slowDisk && (sequencer == nil || sequencer.Stalled(now) > slowDisk)
}

// handOver picks the fit voter with the longest log, and reports whether there was one.
func (n *Node) handOver(now time.Time, why string, fit func(*peers.Peer) bool) bool {
	var best *peers.Peer
	matches := n.raft.Matches()
	for _, p := range n.peers.Voters(now) {
		able := p.Pulse.CanLead && !p.Pulse.Ailing && !n.peers.Roster().Member(p.Name).Leaving
		if able && !n.progress.behind(p.Pulse.Applied.GetIndex()) && fit(p) &&
			(best == nil || matches[p.Pulse.RaftId] > matches[best.Pulse.RaftId]) {
			best = p
		}
	}
	if best != nil {
		n.reign.handover = handover{to: best.Pulse.RaftId, began: now}
		n.options.Log.Info("handing over", "to", best.Name, "why", why)
	}
	return best != nil
}

// ailing reports whether this validator would make a poor leader.
func (n *Node) ailing(now time.Time) bool {
	delay := n.writer.Delay()
	slow := delay > slowDisk && delay > slowerBy*n.peers.MedianSyncDelay(now, delay)
	nearlyFull := n.shortOfSpace() && n.votersWithRoom(now) > 0
	indexUnfit := n.index != nil && (n.index.Damaged() || n.index.Full())
	deaf := len(n.peers.Voters(now))+1 < n.peers.Roster().Majority()
	return slow || nearlyFull || indexUnfit || deaf || n.upkeep.damaged > 0
}
