package node

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/consensus"
)

const tick = 10 * time.Millisecond

// Advance does all that is due, and returns when it must next be called.
func (n *Node) Advance() (next time.Time) {
	now := n.options.Now()
	if n.Err() != nil {
		return now.Add(tick)
	}
	if now.Sub(n.tickedAt) >= tick {
		n.tick(now)
	}
	n.startUp(now)
	n.hearIngress()
	for again := true; again; again = len(n.loopback) > 0 {
		messages := n.loopback
		n.loopback = nil
		for _, m := range messages {
			n.dispatch(now, n.options.Name, m)
		}
		if n.running() {
			n.raft.Advance(now, n.candidacy)
		}
		n.showProof()
		next = earliest(n.tickedAt.Add(tick), n.lead(now))
	}
	n.tellSituation()
	next = earliest(next, n.writer.Advance(n.holdEntries))
	n.publish()
	n.sendPulses(now)
	return next
}

func (n *Node) tick(now time.Time) {
	if pause := n.peers.Pauses.Tick(now); pause > 0 {
		n.peers.Woke(now, pause)
		if n.running() {
			n.raft.Woke(now, pause)
		}
	}
	n.meter.OnTick(now.Sub(n.tickedAt) - tick)
	n.tickedAt = now
	n.options.WakeIngress()
	n.peers.Tend(now)
	n.clock.tend(now, n.running() && n.raft.CaughtUp(), n.knownLeader().Name != "")
	n.retention.Tend(now, n.applied, n.writer.Durable().Commit, !n.running())
	n.measureProgress(now)
	n.watchLink(now)
	n.scope, n.neighbours = n.refusalScope(now), n.hearNeighbours(now)
	n.tendIdentity(now)
	n.learnMembers()
	n.commands.Expire(now)
	n.askForFloors(now)
	n.tendShards(now)
	n.fetch(now)
	n.noteStuck(now)
	n.keepUp(now)
	n.tendOutboxes(now)
	if n.running() {
		n.candidacy = consensus.Candidacy{Unfit: n.unfit(now), Abstaining: !n.stopping.IsZero(), Outlived: n.outlived(now)}
	}
	n.noteLeader(now)
	n.current.Store(n.knownLeader().Name != "" && !n.progress.behind(n.applied.Index))
	n.noteOutsiders()
	n.tendForks(now)
	n.watchEpochs()
}

func (n *Node) noteLeader(now time.Time) {
	known := n.knownLeader()
	if known.Name == "" {
		return
	}
	if n.archiveEnd = (archiveEnd{}); known != n.leader {
		n.leader, n.formerLeader = known, n.leader.Name
		n.options.Log.Info("new leader", "leader", known.Name, "term", known.Term)
	}
	// One that is in reach answers its commands itself, such as the one that made it hand over.
	if n.formerLeader != n.options.Name && !n.peers.Reachable(now, n.peers.Named(n.formerLeader)) {
		n.commands.OnLeader(known.Name)
	}
}

// earliest ignores a zero time.
func earliest(a, b time.Time) time.Time {
	if b.IsZero() || a.Before(b) {
		return a
	}
	return b
}
