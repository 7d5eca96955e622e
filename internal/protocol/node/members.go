package node

import (
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
)

// membersUnsaved reports whether a restart would forget the last change of members.
func (n *Node) membersUnsaved() bool {
	return max(n.writer.Durable().Commit, n.log.Base().Index) < n.State.Cluster().GetRoster().GetIndex()
}

// leaver is the last member to be removed, and the entry that did so.
type leaver struct {
	member *wire.Member
	index  uint64
}

// noteLeaver keeps a removed member for the status, which lists it until a restart would not bring it back.
// Operators stop one once it is gone from there, and the voters that forget its removal may need its vote.
func (n *Node) noteLeaver(before, after *wire.Roster) {
	if i := slices.IndexFunc(before.Members, func(m *wire.Member) bool { return after.Member(m.Name) == nil }); i >= 0 {
		n.leaver = leaver{before.Members[i], after.Index}
	}
}

// unsavedLeaver is nil if there is none.
func (n *Node) unsavedLeaver() *wire.Member {
	if m := n.leaver.member; m != nil && m.Name != n.options.Name && n.peers.Roster().Member(m.Name) == nil &&
		max(n.writer.Durable().Commit, n.log.Base().Index) < n.leaver.index {
		return m
	}
	return nil
}

// returning reports whether a validator is listed again under a name that was removed, and has yet to join.
func (n *Node) returning(name string) bool {
	m := n.peers.Roster().Member(name)
	return m != nil && m.Voter == 0 && m.Learner == 0 && slices.Contains(n.State.Cluster().GetRemoved(), m.Name)
}

// learnMembers takes a peer's word that a change of members has committed. Raft
// learns that only from a leader, and none can be elected while the voter with the
// longest log counts votes by the old members, or takes itself for a learner.
// Raft has no call to raise the commit index, so it is started again.
func (n *Node) learnMembers() {
	if !n.running() || n.raft.Leader() != 0 || !n.writer.Idle() {
		return
	}
	known := max(n.raft.Commit(), n.State.Index())
	if n.peers.Roster().Index <= known {
		return
	}
	for _, pulse := range n.peers.Witnesses() {
		if applied := pulse.GetApplied().Value(); applied.Index > known && n.raft.Holds(applied) {
			n.options.Log.Info("a peer has seen the members change", "index", applied.Index)
			n.on(unsettled)
			// The term comes too: Raft confirms all that it knows to be committed to
			// any leader of its term, and an older one may hold other entries there.
			hard := n.writer.State()
			if pulse.Term > hard.Term {
				hard.Term, hard.Vote = pulse.Term, 0
			}
			n.writer.Save(hard.Term, hard.Vote, applied.Index, nil)
			return
		}
	}
}
