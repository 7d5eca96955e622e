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
		Scope: n.scope, Senders: n.outboxes.Senders(n.tickedAt), Removed: n.Removed(),
	}
	if !n.running() || n.Unproved() || n.identity.wantsIn || n.congestion.Congested() {
		situation.Reason = api.CatchingUp
	}
	return situation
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
