package node

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

func (n *Node) knownLeader() ingress.Leader {
	switch {
	case !n.running() || n.raft.Leader() == 0:
	case n.raft.Leading():
		return ingress.Leader{Name: n.options.Name, Term: n.raft.Term()}
	default:
		if p := n.peers.WithID(n.raft.Leader()); p != nil {
			return ingress.Leader{Name: p.Name, Term: n.raft.Term()}
		}
	}
	return ingress.Leader{}
}

func (n *Node) situation() ingress.Situation {
	leader := n.knownLeader()
	if n.Unproved() {
		leader = ingress.Leader{}
	}
	situation := ingress.Situation{
		Leader: leader, Reason: api.NoLeader, Timeout: n.peers.Timeout(), RoundTrip: n.peers.RoundTripTo(leader.Name),
		Behind: n.progress.behind(n.applied.Index), Refusing: !n.stopping.IsZero() || n.congestion.Congested(),
		Scope: n.scope, Neighbours: n.neighbours, Crowded: n.crowded(),
		Senders: n.outboxes.Senders(n.tickedAt), Removed: n.Removed(), PacksAll: n.running() && n.raft.Spread().SparesLines(n.tickedAt),
	}
	if !n.running() || n.Unproved() || n.identity.wantsIn || n.congestion.Congested() {
		situation.Reason = api.CatchingUp
	}
	return situation
}

// With fewer voters, each has so much of the cores for checks that a rush cannot spare it.
const leastToSpareOne = 7

// crowded reports whether a leader should leave gateways to its neighbours. It must not where their checks are the limit.
func (n *Node) crowded() bool {
	view := n.ingressView()
	return n.leading != nil && n.exchange.lateness.crowded && view.Limiting && view.Flow.Limit != api.LimitCores && n.peers.Roster().Voters() >= leastToSpareOne
}

// hearNeighbours leaves out any that is behind, since it may refuse what it is sent.
// It leaves out the leader too, whose own writes have the shortest way, and which has the least room for more.
// In a small cluster's rush none has room.
func (n *Node) hearNeighbours(now time.Time) (neighbours ingress.Neighbours) {
	roster := n.peers.Roster()
	if roster.Voters() < leastToSpareOne && n.ingressView().Limiting {
		return neighbours
	}
	region, leader := roster.Member(n.options.Name).GetRegion(), n.knownLeader().Name
	for _, p := range n.peers.Members(now) {
		if p.Name != leader && roster.Member(p.Name).GetRegion() == region && !n.progress.behind(p.Pulse.Applied.GetIndex()) {
			neighbours.Add(time.Duration(p.Pulse.WaitMicros)*time.Microsecond, p.Pulse.Slow)
		}
	}
	return neighbours
}

// refusalScope says whether other validators may be taking writes while this one cannot.
func (n *Node) refusalScope(now time.Time) api.Scope {
	alone := !n.running() || n.Unproved() || n.identity.wantsIn || !n.stopping.IsZero() || n.congestion.Congested() ||
		n.progress.behind(n.applied.Index) || n.peers.Roster().Member(n.options.Name) == nil ||
		!n.peers.Reachable(now, n.peers.Named(n.knownLeader().Name)) && n.intactVoters(now) < n.peers.Roster().Majority()
	if alone {
		return api.ScopeValidator
	}
	return api.ScopeCluster
}

func (n *Node) watchLink(now time.Time) {
	leader := n.knownLeader().Name
	peer := n.peers.Named(leader)
	lag, known := n.peers.BulkLag(now, peer)
	behind := n.progress.behind(n.applied.Index)
	// If the leader has stopped, every follower's lag grows.
	leaderLives := n.peers.Reachable(now, peer) || behind
	commitDelay := time.Duration(n.ingressView().RecentGrant(now).GetCommitDelayMicros()) * time.Microsecond
	if peer != nil {
		lag -= n.peers.Distance(peer) // a far validator is not congested
	}
	n.congestion.Observe(now, flow.Link{
		Leader: leader, Known: known && leaderLives, Behind: behind, Lag: lag, Timeout: n.peers.Timeout(), CommitDelay: commitDelay,
	})
}
