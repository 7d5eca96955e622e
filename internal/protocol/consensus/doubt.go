package consensus

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"
)

// castInDoubt is the context of a vote from a validator that has cut a garbled tail
// off its log, and so may have acknowledged an entry that it no longer holds.
//
// Such a vote counts only if the election is unanimous, and no majority is in doubt. A committed
// entry is on a majority, so one sound voter would then have refused a log that
// lacks it. A majority of the other votes wins as always. See journal/damaged-tail-is-cut-off.md.
var castInDoubt = []byte("in doubt")

// ballot is the votes, or the pre-votes, that one campaign has been granted.
type ballot struct {
	term    uint64
	granted map[uint64]bool
	held    []*raftpb.Message // one at most from each voter
}

func grantsVote(m *raftpb.Message) bool {
	return (m.GetType() == raftpb.MsgVoteResp || m.GetType() == raftpb.MsgPreVoteResp) && !m.GetReject()
}

// InDoubt reports whether this validator's log may lack an entry that it has acknowledged.
func (r *Raft) InDoubt() bool { return r.Doubt && !r.reads.caughtUp }

// count gives Raft a granted vote, as soon as it may count.
func (r *Raft) count(m *raftpb.Message) {
	b := &r.election.votes
	if m.GetType() == raftpb.MsgPreVoteResp {
		b = &r.election.preVotes
	}
	switch {
	case m.GetTerm() < b.term:
		return
	case m.GetTerm() > b.term:
		*b = ballot{term: m.GetTerm(), granted: map[uint64]bool{}}
	}
	counted := []*raftpb.Message{m}
	if bytes.Equal(m.GetContext(), castInDoubt) {
		if counted = nil; !b.granted[m.GetFrom()] {
			b.held = append(b.held, m)
		}
	}
	b.granted[m.GetFrom()] = true
	if len(b.held) > 0 && r.outweighsDoubt(b) {
		counted, b.held = append(counted, b.held...), nil
	}
	for _, vote := range counted {
		_ = r.node.Step(vote) // it fails only for a node that is not a member
	}
}

// outweighsDoubt waits even for a voter that has given up its ID, since its folder may hold the only good copy.
// A sole voter proves each write that it acknowledges, so its rubbish was never one.
func (r *Raft) outweighsDoubt(b *ballot) bool {
	voters, doubted := r.node.Status().Config.Voters, map[uint64]bool{}
	awaited := voters.IDs()
	sole := len(awaited) == 1
	for id := range b.granted {
		delete(awaited, id)
	}
	for _, vote := range b.held {
		doubted[vote.GetFrom()] = true
	}
	isMajority := func(half quorum.MajorityConfig) bool {
		return len(half) > 0 && half.VoteResult(doubted) == quorum.VoteWon
	}
	return len(awaited) == 0 && (sole || !slices.ContainsFunc(voters[:], isMajority))
}
