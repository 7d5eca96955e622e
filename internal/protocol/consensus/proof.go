package consensus

// This file gathers the facts by which package voting decides what a start may do.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/protocol/voting"
	"github.com/weirlog/weir/internal/storage/record"
)

// proofs is what a Raft knows of starts, by Raft ID.
type proofs struct {
	// named is the latest that any entry of the log has named.
	named map[uint64]*wire.Start
	// admitting is the latest that this leader has appended an entry for.
	admitting map[uint64]*wire.Start
	// matched is how far the leader of its term has said that this log holds its own.
	matched record.Mark
	forgot  bool
	// promotion is the index of the last entry that gave a vote.
	promotion uint64
}

// Proved reports whether this validator's disk is known to hold all that it ever acknowledged.
func (r *Raft) Proved() bool { return r.Peers.Self.Start.ProvedBy(r.lastOnDisk()) }

func (r *Raft) lastOnDisk() record.Mark {
	term, _ := r.storage.Term(r.storage.last) // the last entry has one
	return record.Mark{Index: r.storage.last, Term: term}
}

func (r *Raft) allows(request voting.Request) bool {
	return voting.Allows(&voting.Disk{Start: r.Peers.Self.Start, Last: r.lastOnDisk(), Term: r.term}, &request)
}

// NoteStarts takes starts that void the earlier ones of their Raft IDs.
func (r *Raft) NoteStarts(starts []*wire.Start) {
	for _, start := range starts {
		if wire.CompareEnds(start.Entry.Value(), r.proofs.named[start.RaftId].GetEntry().Value()) > 0 {
			r.proofs.named[start.RaftId] = start
		}
	}
}

func (r *Raft) noteEntries(entries []*raftpb.Entry) {
	for _, e := range entries {
		r.last = record.Mark{Index: e.GetIndex(), Term: e.GetTerm()}
		r.Meter.OnAppend(len(e.GetData()))
		r.NoteStarts(state.StartsIn(e))
		if promotes(e) {
			r.proofs.promotion = e.GetIndex()
		} else if e.GetIndex() <= r.proofs.promotion { // which has been overridden
			r.proofs.promotion = 0
		}
		if e.GetIndex() <= r.epochs.lossless { // which has been overridden
			r.epochs.lossless = 0
		}
		if began := state.EpochIn(e); began.GetLossless() {
			r.epochs.lossless = e.GetIndex()
		} else if began != nil && e.GetIndex() > r.StateIndex {
			r.epochs.add(began)
		}
	}
}

func promotes(e *raftpb.Entry) bool {
	var change raftpb.ConfChangeV2
	return e.GetType() == raftpb.EntryConfChangeV2 && proto.Unmarshal(e.GetData(), &change) == nil &&
		slices.ContainsFunc(change.Changes, func(c *raftpb.ConfChangeSingle) bool { return c.GetType() == raftpb.ConfChangeAddNode })
}

// PromotesAfter reports whether an entry after an index gives a vote, whether or not it has committed.
func (r *Raft) PromotesAfter(index uint64) bool { return r.proofs.promotion > index }

// Voided returns the later start that voids a peer's, if the log names one. The peer's marker is then a former
// host's. That entry committed without it, so any majority that it could complete holds one that knows.
func (r *Raft) Voided(p *peers.Peer) *wire.Start {
	if named := r.proofs.named[p.Pulse.GetRaftId()]; named.Voids(p.Pulse.GetStart()) {
		return named
	}
	return nil
}

// nameStarts has a leader append an entry for each unproved member that it has none for.
func (r *Raft) nameStarts() {
	if !r.Leading() {
		return
	}
	for _, p := range r.Peers.Linked() {
		if !p.Trusted() || !p.Pulse.Unproved {
			continue
		}
		start := p.Pulse.Start
		if r.proofs.admitting[start.RaftId].GetId() == start.Id {
			continue
		}
		if _, member := r.Matches()[start.RaftId]; !member {
			continue
		}
		if index, ok := r.Propose(r.Machine.EntryNaming(&Roll{Starts: []*wire.Start{start.At(nil)}})); ok {
			r.proofs.admitting[start.RaftId] = start.At(&wire.Mark{Index: index, Term: r.term})
		}
	}
}

// Admission returns the start under which a leader lets a Raft ID follow it, or nil. Only
// the first entry of a term need not have committed, since it names those that all voted.
func (r *Raft) Admission(id uint64) *wire.Start {
	if start := r.proofs.admitting[id]; start != nil && start.Entry.Index <= max(r.commit, r.firstOfTerm) {
		return start
	}
	return nil
}

// LastAdmission rises whenever a leader has a new one to tell of.
func (r *Raft) LastAdmission() (index uint64) {
	for id := range r.proofs.admitting {
		index = max(index, r.Admission(id).GetEntry().GetIndex())
	}
	return index
}

// OnAdmission takes a peer's Admission.
func (r *Raft) OnAdmission(admitted *wire.Start) {
	if admitted != nil && r.allows(voting.Request{Act: voting.BeAdmitted, Start: admitted.Id, Entry: admitted.Entry.Value()}) {
		r.Machine.SetStart(r.Peers.Self.Start.At(admitted.Entry))
	}
}

// mayHear reports whether Raft may have a message. namedStart is the one that came with it.
func (r *Raft) mayHear(from *peers.Peer, m *raftpb.Message, namedStart uint64) bool {
	request := voting.Request{Act: voting.Listen, Term: m.GetTerm(), From: from.Pulse.GetStart(), Latest: r.proofs.named[from.Pulse.GetRaftId()]}
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		request.Act, request.Unanimous, request.Start = voting.Vote, namedStart != 0, namedStart
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		request.Act, request.Unanimous = voting.Stand, r.campaign.roll != nil
	case raftpb.MsgTimeoutNow:
		request.Act = voting.Stand
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		request.Act = voting.Follow
	default:
	}
	return r.allows(request)
}

// Forgot reports whether the leader has seen this Raft ID acknowledge an entry that it does not
// hold. A leader never sends such an entry again, so the ID is of no more use.
func (r *Raft) Forgot() bool { return r.proofs.forgot }

func (r *Raft) provesLoss(m *raftpb.Message) bool {
	switch matched := r.proofs.matched; {
	case m.GetTerm() < r.term:
	case m.GetType() == raftpb.MsgHeartbeat:
		return m.GetCommit() > r.last.Index
	case m.GetType() == raftpb.MsgApp && m.GetTerm() == matched.Term && m.GetIndex() <= matched.Index:
		return r.Contradicts(record.Mark{Index: m.GetIndex(), Term: m.GetLogTerm()})
	}
	return false
}

// withoutCommit is for a heartbeat to an unproved validator. Its commit index rests on what an earlier
// start acknowledged, and this disk may hold other entries there.
func (r *Raft) withoutCommit(heartbeat *raftpb.Message) *raftpb.Message {
	r.proofs.matched = record.Mark{Index: heartbeat.GetCommit(), Term: heartbeat.GetTerm()}
	heartbeat = proto.CloneOf(heartbeat)
	heartbeat.Commit = nil
	return heartbeat
}
