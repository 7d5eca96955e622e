package node

import (
	"time"

	"github.com/weirlog/weir/api"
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
	situation := ingress.Situation{
		Leader: n.knownLeader(), Reason: api.NoLeader, Timeout: n.peers.Timeout(),
		Behind: n.progress.behind(n.applied.Index), Refusing: !n.stopping.IsZero() || n.congestion.congested,
		Scope: n.scope,
	}
	if !n.running() || n.identity.wantsIn || n.congestion.congested {
		situation.Reason = api.CatchingUp
	}
	return situation
}

// refusalScope says whether other validators may be taking writes while this one cannot.
func (n *Node) refusalScope(now time.Time) api.Scope {
	alone := !n.running() || n.identity.wantsIn || !n.stopping.IsZero() || n.congestion.congested ||
		n.progress.behind(n.applied.Index) || n.peers.Roster().Member(n.options.Name) == nil ||
		!n.peers.Reachable(now, n.peers.Named(n.knownLeader().Name)) && n.intactVoters(now) < n.peers.Roster().Majority()
	if alone {
		return api.ScopeValidator
	}
	return api.ScopeCluster
}
