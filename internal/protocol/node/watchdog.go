package node

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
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
		for _, f := range n.ownFaults(now) {
			if n.handOver(now, f.why, f.fit) {
				break
			}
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

// fault is something wrong with a leader, and which peers would do better.
type fault struct {
	why string
	fit func(*peers.Peer) bool
}

// ownFaults lists them all, worst first, since a peer may be fit for only one.
func (n *Node) ownFaults(now time.Time) (faults []fault) {
	r, anyone := n.reign, func(*peers.Peer) bool { return true }
	add := func(why string, fit func(*peers.Peer) bool) { faults = append(faults, fault{why, fit}) }
	if !n.stopping.IsZero() {
		add("it is shutting down", anyone)
	}
	if n.leaving(n.options.Name) {
		add("it is being removed", func(p *peers.Peer) bool { return n.canSeeOut(now, p) })
	}
	// With most disks as bad, a successor would do no better, and might not even be elected.
	stalled := n.writer.Stalled()
	if n.diskHoldsUp(now, stalled) && n.raft.Durable() < n.raft.Last().Index && slowerBy*n.peers.MedianSyncDelay(now, stalled) < stalled {
		matches := n.raft.Matches()
		add("its disk is stalled", func(p *peers.Peer) bool {
			return slowerBy*p.SyncDelay() < stalled && matches[p.Pulse.RaftId] > n.raft.Durable()
		})
	}
	if n.index.Damaged() || n.upkeep.IndexFullFor(now) > sessionsDue {
		add("its ID index is damaged or behind", anyone)
	}
	if r.sequencer == nil && n.raft.Established() && now.Sub(r.began) > sessionsDue && stalled <= slowDisk {
		add("it is too far behind to open sessions", anyone)
	}
	if r.sequencer != nil && r.sequencer.Stalled(now) > linksStall {
		links := uint32(len(n.peers.Voters(now)))
		add("it reaches too few voters", func(p *peers.Peer) bool { return p.Pulse.Links > links })
	}
	if min(now.Sub(n.progress.bestLinkedAt), now.Sub(r.began)) > strandedTimeouts*n.peers.Timeout() {
		add("a voter that it cannot reach is left without a leader", n.progress.betterLinked)
	}
	// A full or hung disk keeps it from rebuilding a damaged run, and no entry waits to show that.
	if r.sequencer != nil && r.sequencer.LookupsFailing(now) > sessionsDue {
		add("it cannot look up IDs", anyone)
	}
	return faults
}

func (n *Node) leaving(name string) bool { return n.peers.Roster().Member(name).GetLeaving() }

// canSeeOut reports whether a peer should take over from a leader that is being
// removed. One that strands a voter, and reaches too few to carry out the removal,
// would only hand back.
func (n *Node) canSeeOut(now time.Time, successor *peers.Peer) bool {
	// Its link to this leader stands for its own vote.
	current := int(successor.Pulse.Links)
	for _, p := range n.peers.Voters(now) {
		if n.progress.behind(p.Pulse.Applied.GetIndex()) {
			current--
		}
	}
	return !n.leaving(successor.Name) && (int(successor.Pulse.Links) >= n.progress.links || n.majorityOfTheRest(current))
}

// diskHoldsUp reports whether a wait for the leader's own disk is too long. While
// the followers commit without it, it may lag for a time, as any of them does
// when it flushes its index in a rush.
func (n *Node) diskHoldsUp(now time.Time, stalled time.Duration) bool {
	sequencer := n.reign.sequencer
	return stalled > toleratedLag || stalled > slowDisk && (sequencer == nil || sequencer.Stalled(now) > slowDisk)
}

// handOver picks the fit voter with the longest log, and reports whether there was
// one. A voter that is being removed is the last choice.
func (n *Node) handOver(now time.Time, why string, fit func(*peers.Peer) bool) bool {
	var best *peers.Peer
	matches := n.raft.Matches()
	better := func(p *peers.Peer) bool {
		if leaving := n.leaving(p.Name); leaving != n.leaving(best.Name) {
			return !leaving
		}
		return matches[p.Pulse.RaftId] > matches[best.Pulse.RaftId]
	}
	for _, p := range n.peers.Voters(now) {
		able := p.Pulse.CanLead && !p.Pulse.Ailing && !n.progress.behind(p.Pulse.Applied.GetIndex())
		// Raft ignores a handover to a voter whose promotion this leader has yet to apply.
		known := slices.Contains(n.State.Cluster().Conf.Voters, p.Pulse.RaftId)
		if able && known && fit(p) && (best == nil || better(p)) {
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
	return slow || nearlyFull || indexUnfit || deaf || n.upkeep.LogDamaged()
}
