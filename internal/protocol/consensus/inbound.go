package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

// readContextBytes is the length of the context in Raft's own heartbeats.
const readContextBytes = 8

// step takes a Raft message from a trusted peer. Raft checks little of what it
// is given, and panics at some of it.
func (r *Raft) step(now time.Time, from *peers.Peer, m *raftpb.Message, namedStart uint64) {
	if !r.passesGuards(now, from, m, namedStart) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		r.hearLeader(now, m)
		if !r.applyingLags() {
			r.takeAppend(m)
		}
		return
	case raftpb.MsgHeartbeat:
		r.hearLeader(now, m)
		defer r.announceBase(from, m)
		if !r.Proved() {
			m = r.withoutCommit(m)
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		r.hearCandidate(now, from, m)
		if m.GetType() == raftpb.MsgVote && namedStart != 0 {
			r.answerRoll(m)
			return
		}
	case raftpb.MsgPreVoteResp:
		if !m.GetReject() && r.standsAside(now) {
			return
		}
	case raftpb.MsgVoteResp:
		r.hearVote(m)
	case raftpb.MsgTimeoutNow:
		if r.candidacy.Abstaining || r.node.BasicStatus().RaftState != raft.StateFollower {
			return
		}
		r.campaign = campaign{handedOver: true}
	case raftpb.MsgReadIndex:
		if !r.Established() {
			return // Raft would queue it without bound; the sender asks again
		}
	default:
	}
	r.give(m)
}

func (r *Raft) passesGuards(now time.Time, from *peers.Peer, m *raftpb.Message, namedStart uint64) bool {
	if !r.takes(from, m) {
		return false
	}
	if !r.mayHear(from, m, namedStart) || r.endangersEpoch(from, m) {
		return false
	}
	if r.proofs.forgot = r.proofs.forgot || r.provesLoss(m); r.proofs.forgot {
		return false
	}
	if kind := m.GetType(); (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && r.shuns(now, m.GetTerm()) {
		return false
	}
	return true
}

func (r *Raft) applyingLags() bool {
	return r.storage.unappliedBytes() > MaxUnappliedBytes && len(r.toApply) > 0
}

func (r *Raft) takes(from *peers.Peer, m *raftpb.Message) bool {
	return m.GetTo() == r.id && m.GetFrom() == from.Pulse.RaftId && wellFormed(m)
}

func wellFormed(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgApp:
		for i, e := range m.GetEntries() {
			if e.GetIndex() != m.GetIndex()+uint64(i)+1 {
				return false
			}
		}
	case raftpb.MsgHeartbeatResp:
		if n := len(m.GetContext()); n != 0 && n != readContextBytes {
			return false
		}
	case raftpb.MsgReadIndex:
		return len(m.GetEntries()) == 1 && m.GetTerm() == 0
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow, raftpb.MsgReadIndexResp,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
	default:
		return false
	}
	return m.GetTerm() != 0
}

// announceBase does what Raft would after installing a snapshot: it tells the
// leader that their logs match where the later of them starts. The leader cannot
// find that by probing, once what it knows to match is below the start of its own.
func (r *Raft) announceBase(leader *peers.Peer, heartbeat *raftpb.Message) {
	base := r.storage.base.Index
	if theirs := leader.Pulse.Base.Value(); r.Holds(theirs) {
		base = theirs.Index
		if heartbeat.GetTerm() == r.term && r.Writer.Idle() { // nobody may be able to give it the entries through that
			r.noteMatch(record.Mark{Index: base, Term: r.term})
		}
	}
	leaderHoldsIt := leader.Pulse.GetApplied().GetIndex() >= base
	if heartbeat.GetCommit() < base && heartbeat.GetTerm() == r.term && leaderHoldsIt && r.Writer.Idle() {
		r.deliver(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(r.id), To: heartbeat.From, Term: new(r.term), Index: new(base),
		})
	}
}

// OnLinkDown stops replication to a peer until it answers again.
func (r *Raft) OnLinkDown(id uint64) { r.node.ReportUnreachable(id) }
