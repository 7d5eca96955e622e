package leader

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// commandsPause is how long a promotion keeps commands out of the log, since each would give it more to wait for.
// It has an end, because a trim or a removal may be all that can let the promotion go on.
const commandsPause = 3 * time.Second

// changeMembers proposes the next step, if any, that brings Raft's configuration
// in line with the roster and with the IDs that the members now run under.
func (l *Leader) changeMembers(v *View) {
	if v.Applied < l.memberChange {
		return
	}
	if !l.promoting {
		l.commandsPauseEnds = v.Now.Add(commandsPause)
	}
	l.promoting = false
	l.returns.note(v)
	if len(v.Cluster.Conf.VotersOutgoing) > 0 {
		// Raft leaves a joint configuration when it next applies an entry.
		if v.Last == v.Applied {
			l.memberChange, _ = l.options.Raft.Propose(nil)
		}
		return
	}
	if state.PassDue(v.Cluster) {
		l.memberChange = l.proposePass()
		return
	}
	trial := l.trial
	l.trial = 0 // unless a removal still waits for it
	for _, m := range v.Cluster.Roster.Members {
		step, learner, due := v.nextStep(m)
		if !due || step == wire.MemberChange_ADD_LEARNER && l.returns.mayBeIgnored(v, m.Name) {
			continue
		}
		var lagging uint32
		if step == wire.MemberChange_REMOVE {
			lagging = state.Lagging(v.Cluster, m, func(name string) bool { return v.holds(name, trial) })
		}
		if step == wire.MemberChange_REMOVE && (trial == 0 || !v.majorityWithout(m, trial) || state.AwaitsEpochToLeave(v.Cluster, m, lagging)) {
			// A removal cannot be undone, and only a new entry shows that a quiet disk still works.
			if trial == 0 {
				trial, _ = l.options.Raft.Propose(nil)
			}
			l.trial = trial
			continue
		}
		// Once Raft's word is enough, a validator that restarts takes all that it has applied for held.
		if step == wire.MemberChange_PROMOTE && m.Voter == 0 && state.CommitsOnTooFew(v.Cluster) {
			if l.promoting = true; l.heldThrough < v.Last {
				continue
			}
		}
		change, err := state.ConfChange(step, m, learner, v.certifiedFrom(step, m), lagging)
		if err != nil {
			l.options.Fail(err)
			return
		}
		if index, ok := l.options.Raft.ProposeConfChange(change); ok {
			l.memberChange, l.trial, l.commandsPauseEnds = index, 0, v.Now.Add(commandsPause)
			if step == wire.MemberChange_REMOVE {
				delete(l.returns, m.Name)
			}
			l.options.Log.Info("changing members", "step", step.String(), "validator", m.Name)
		}
		return
	}
}

func (v *View) nextStep(m *wire.Member) (step wire.MemberChange_Step, learner uint64, due bool) {
	p := v.peer(m.Name)
	if p != nil && p.Reads() < state.LevelNeeded(v.Cluster) {
		p = nil
	}
	// By naming the roster that it has seen, a join names the IDs that it replaces.
	joining := p != nil && p.WantsIn && !m.Has(p.RaftId) && p.RosterIndex == v.Cluster.Roster.Index
	// The voter's own folder may come back after a learner was added in its place.
	returned := p != nil && p.RaftId == m.Voter || m.Name == v.Name && v.Votes
	switch {
	case m.Learner != 0 && (joining || returned || m.Leaving):
		return wire.MemberChange_DROP_LEARNER, m.Learner, true
	case m.Leaving:
		return wire.MemberChange_REMOVE, 0, m.Name != v.Name && v.majorityWithout(m, 0)
	case joining:
		return wire.MemberChange_ADD_LEARNER, p.RaftId, true
	case m.Learner != 0 && !m.Replica && p != nil && p.RaftId == m.Learner:
		return wire.MemberChange_PROMOTE, m.Learner, p.Applied.GetIndex() >= v.Cluster.Roster.Index && v.startsInTime(p) && v.mayVote(p) && !state.AwaitsGrowth(v.Cluster, m)
	}
	return 0, 0, false
}

// mayVote asks no room of a learner after a recovery: no write fills its disk yet, and a lone voter takes no trim.
func (v *View) mayVote(p *Peer) bool {
	return v.healthy(p) || state.AwaitsRejoins(v.Cluster) && v.keepsUp(p)
}

// startsInTime is false for a log that has lost its oldest files, and so must be copied again.
func (v *View) startsInTime(p *Peer) bool {
	return p.Base.GetIndex() <= max(v.Base, v.Cluster.Trim.GetIndex())
}

// holds reports whether a voter's disk is known to have the entry at an index.
func (v *View) holds(name string, index uint64) bool {
	p := v.peer(name)
	if name == v.Name {
		p = v.self()
	}
	return p != nil && p.Voter && p.Match >= index
}

// majorityWithout reports whether the cluster would go on committing without a member,
// counting only voters whose disks hold the entry at an index.
func (v *View) majorityWithout(m *wire.Member, stored uint64) bool {
	counts := func(p *Peer) bool { return p.Voter && p.Name != m.Name && v.healthy(p) && p.Match >= stored }
	rest := v.voters(counts)
	if counts(v.self()) {
		rest++
	}
	return m.Voter == 0 || v.majorityOfTheRest(m, rest)
}

// majorityOfTheRest reports whether so many voters are enough once one has left: for Raft, and for any writes that it takes now.
func (v *View) majorityOfTheRest(leaving *wire.Member, voters int) bool {
	roster := v.Cluster.Roster
	return voters > (roster.Voters()-1)/2 && (state.AwaitsRejoins(v.Cluster) || voters >= state.Copies(v.Cluster, roster, leaving))
}
