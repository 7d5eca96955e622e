package node

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// changeMembers proposes the next step, if any, that brings Raft's configuration
// in line with the roster and with the IDs that the members now run under.
func (n *Node) changeMembers(now time.Time) {
	cluster := n.State.Cluster()
	if n.applied.Index < n.reign.memberChange {
		return
	}
	if len(cluster.Conf.VotersOutgoing) > 0 {
		// Raft leaves a joint configuration when it next applies an entry.
		if n.raft.Last().Index == n.applied.Index {
			n.reign.memberChange, _ = n.raft.Propose(nil)
		}
		return
	}
	for _, m := range cluster.Roster.Members {
		step, learner, due := n.nextStep(now, m)
		if !due {
			continue
		}
		change, err := state.ConfChange(step, m, learner)
		if err != nil {
			n.fail(err)
			return
		}
		if index, ok := n.raft.ProposeConfChange(change); ok {
			n.reign.memberChange = index
			n.options.Log.Info("changing members", "step", step.String(), "validator", m.Name)
		}
		return
	}
}

func (n *Node) nextStep(now time.Time, m *wire.Member) (step wire.MemberChange_Step, learner uint64, due bool) {
	p := n.peers.Named(m.Name)
	if !n.peers.Reachable(now, p) || p.Pulse.Reads() < n.State.Level() {
		p = nil
	}
	// By naming the roster that it has seen, a join names the IDs that it replaces.
	joining := p != nil && p.Pulse.WantsIn && !m.Has(p.Pulse.RaftId) && p.Pulse.RosterIndex == n.State.Cluster().Roster.Index
	// The voter's own folder may come back after a learner was added in its place.
	returned := p != nil && p.Pulse.RaftId == m.Voter
	switch {
	case m.Learner != 0 && (joining || returned || m.Leaving):
		return wire.MemberChange_DROP_LEARNER, m.Learner, true
	case m.Leaving:
		return wire.MemberChange_REMOVE, 0, m.Name != n.options.Name && n.majorityWithout(now, m)
	case joining:
		return wire.MemberChange_ADD_LEARNER, p.Pulse.RaftId, true
	case m.Learner != 0 && !m.Replica && p != nil && p.Pulse.RaftId == m.Learner:
		applied := p.Pulse.Applied.GetIndex()
		return wire.MemberChange_PROMOTE, m.Learner, applied >= n.State.Cluster().Roster.Index && !n.progress.behind(applied)
	}
	return 0, 0, false
}

// majorityWithout reports whether the cluster would go on committing without a member.
func (n *Node) majorityWithout(now time.Time, m *wire.Member) bool {
	if m.Voter == 0 {
		return true
	}
	current := 1 // this leader
	for _, p := range n.peers.Voters(now) {
		if p.Name != m.Name && !n.progress.behind(p.Pulse.Applied.GetIndex()) {
			current++
		}
	}
	return n.majorityOfTheRest(current)
}

// majorityOfTheRest reports whether so many voters make a majority once one has left.
func (n *Node) majorityOfTheRest(voters int) bool {
	return voters > (n.State.Cluster().Roster.Voters()-1)/2
}

// membersUnsaved reports whether a restart would forget the last change of members.
func (n *Node) membersUnsaved() bool {
	return max(n.writer.Durable().Commit, n.log.Base().Index) < n.State.Cluster().GetRoster().GetIndex()
}

// learnMembers takes a peer's word that a change of members has committed. Raft
// learns that only from a leader, and none can be elected while the voter with the
// longest log counts votes by the old members, or takes itself for a learner.
// Raft has no call to raise the commit index, so the replica is started again.
func (n *Node) learnMembers() {
	if n.raft == nil || n.raft.Leader() != 0 || !n.writer.Idle() {
		return
	}
	known := max(n.raft.Commit(), n.State.Index())
	if n.peers.Roster().Index <= known {
		return
	}
	for _, p := range n.peers.Linked() {
		if applied := p.Pulse.GetApplied().Value(); p.Trusted() && applied.Index > known && n.raft.Holds(applied) {
			n.options.Log.Info("a peer has seen the members change", "peer", p.Name)
			n.stopRaft()
			// The term comes too: Raft confirms all that it knows to be committed to
			// any leader of its term, and an older one may hold other entries there.
			hard := n.writer.State()
			if p.Pulse.Term > hard.Term {
				hard.Term, hard.Vote = p.Pulse.Term, 0
			}
			n.writer.Save(hard.Term, hard.Vote, applied.Index, nil)
			return
		}
	}
}
