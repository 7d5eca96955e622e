package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
)

// Roll is who must vote in a unanimous election.
type Roll struct {
	// Starts has the present start of each, the candidate's included. They are named before any is asked,
	// so that no vote counts beside one that was cast before that voter could have forgotten something.
	Starts []*wire.Start
	// Stuck is the Raft IDs of those that are asked to vote whatever their logs hold. See voting.Stuck.
	Stuck []uint64
	// Term is the highest that a copied folder has seen. That has no vote, and may be all that remembers who won it.
	Term uint64
	// NewEpoch is set if an operator has let the election do without a proof, or has vouched for most folders. The winner begins an epoch with these rights.
	NewEpoch *wire.Rights
	// Lossless has the winner begin an epoch for a growth.
	Lossless bool
	// After, unless zero, is an epoch that the new one must follow.
	After uint64
}

// startOf is zero for an ID that is not on the roll, and for no roll.
func (r *Roll) startOf(id uint64) uint64 {
	if r != nil {
		if i := slices.IndexFunc(r.Starts, func(s *wire.Start) bool { return s.RaftId == id }); i >= 0 {
			return r.Starts[i].Id
		}
	}
	return 0
}

// campaign is this validator's latest.
type campaign struct {
	// roll is nil for an ordinary one.
	roll       *Roll
	handedOver bool
	// Raft would win on a majority, so it gets none of these until there is one from each on the roll.
	preVotes, votes []*raftpb.Message
}

func grantsVote(m *raftpb.Message) bool {
	return (m.GetType() == raftpb.MsgVoteResp || m.GetType() == raftpb.MsgPreVoteResp) && !m.GetReject()
}

// countable returns the votes that Raft may count, now that one more has been granted.
func (r *Raft) countable(vote *raftpb.Message) []*raftpb.Message {
	c := &r.campaign
	if c.roll == nil {
		return []*raftpb.Message{vote}
	}
	held, term := &c.votes, r.node.BasicStatus().GetTerm()
	if vote.GetType() == raftpb.MsgPreVoteResp {
		held, term = &c.preVotes, term+1
	}
	repeats := slices.ContainsFunc(*held, func(m *raftpb.Message) bool { return m.GetFrom() == vote.GetFrom() })
	if repeats || vote.GetTerm() != term || c.roll.startOf(vote.GetFrom()) == 0 {
		return nil
	}
	if *held = append(*held, vote); len(*held) < len(c.roll.Starts) {
		return nil
	}
	return *held
}

const takenForStuck = "stuck"

// TakesForStuck reports whether a candidate has counted the voter that it asks among those that have lost data.
func TakesForStuck(request *raftpb.Message) bool {
	return string(request.GetContext()) == takenForStuck
}

// askForVote sends a request for a vote or a pre-vote, unless there is a roll and the peer is not on it.
func (r *Raft) askForVote(to *peers.Peer, request *raftpb.Message) {
	if roll := r.campaign.roll; roll != nil && slices.Contains(roll.Stuck, request.GetTo()) {
		request.Context = []byte(takenForStuck)
	}
	if named := r.campaign.roll.startOf(request.GetTo()); named != 0 || r.campaign.roll == nil {
		r.Peers.Send(to.Name, wire.Control, &wire.Message{Raft: request, NamedStart: named})
	}
}

// passUnknownTerms gives a new epoch terms of its own. An absent voter may hold entries of terms that all those present
// have forgotten, and an index and a term must still name one entry. The random part does the same for a forgotten epoch.
func (r *Raft) passUnknownTerms() {
	if first := r.last.Term + state.EpochTerms; r.term < first {
		r.followIn(first + r.Random.Uint64N(state.EpochTerms))
	}
}

// followIn makes this validator a follower in a later term, with no leader.
func (r *Raft) followIn(term uint64) {
	r.give(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(r.id), To: new(r.id), Term: new(term)})
}

// giveUpProof goes to the disk with a vote in a unanimous election. Nobody then counts in an ordinary one
// without the winner's first entry, which names the starts and may begin an epoch.
func (r *Raft) giveUpProof() {
	if own := r.Peers.Self.Start; own.Admitted() {
		r.Machine.SetStart(own.At(nil))
	}
}

// answerRoll takes a request for a vote in a unanimous election.
func (r *Raft) answerRoll(request *raftpb.Message) {
	granted := func() bool {
		now := r.node.BasicStatus()
		return now.GetTerm() == request.GetTerm() && now.GetVote() == request.GetFrom()
	}
	if granted() {
		return // Raft would grant it again, but the candidate may have won this term and forgotten that
	}
	if r.give(request); granted() {
		r.giveUpProof()
	}
}

// admitRoll fills in the empty entry with which Raft begins a term, before any copy of it has left.
// Were it the second entry, the first alone could override an absent voter's log, with no new epoch.
func (r *Raft) admitRoll(roll *Roll, first *raftpb.Entry) {
	first.Data, r.candidacy.Outlived = r.Machine.EntryNaming(roll), false
	for _, start := range roll.Starts {
		r.proofs.admitting[start.RaftId] = start.At(&wire.Mark{Index: first.GetIndex(), Term: first.GetTerm()})
	}
	r.Machine.SetStart(r.proofs.admitting[r.id])
	r.Log.Info("won a unanimous election", "voters", len(roll.Starts), "begins_epoch", roll.NewEpoch != nil || roll.Lossless)
}
