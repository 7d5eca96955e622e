package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

// readContextBytes is the length of the context in Raft's own heartbeats.
const readContextBytes = 8

// step takes a Raft message from a trusted peer. Raft checks little of what it
// is given, and panics at some of it.
func (r *Raft) step(now time.Time, from *peers.Peer, m *raftpb.Message) {
	if !r.takes(from, m) || r.ProvesLoss(from, m) {
		return
	}
	if kind := m.GetType(); (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && r.shuns(now, m.GetTerm()) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		r.hearLeader(now, m)
		if r.storage.unappliedBytes() > MaxUnappliedBytes && len(r.toApply) > 0 {
			return
		}
	case raftpb.MsgHeartbeat:
		r.hearLeader(now, m)
		defer r.announceBase(from, m)
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if r.tooOldToElect(now, m.GetLogTerm(), m.GetIndex()) {
			return
		}
		r.candidates[from.Name] = record.Mark{Index: m.GetIndex(), Term: m.GetLogTerm()}
		r.hearCandidate(now, from, m)
	case raftpb.MsgPreVoteResp:
		if !m.GetReject() && r.standsAside(now) {
			return
		}
	case raftpb.MsgVoteResp:
		r.hearVote(m)
	case raftpb.MsgAppResp:
		if r.Leading() && !m.GetReject() {
			r.spread.Acknowledged(from.Name, m.GetIndex())
		}
	case raftpb.MsgTimeoutNow:
		if r.candidacy.Abstaining {
			return
		}
	case raftpb.MsgReadIndex:
		if !r.Established() {
			return // Raft would queue it without bound; the sender asks again
		}
	default:
	}
	r.give(m)
}

// ProvesLoss reports whether a message shows that the leader has seen this Raft ID
// acknowledge more than it holds. Raft would panic at it.
func (r *Raft) ProvesLoss(from *peers.Peer, m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgHeartbeat && r.takes(from, m) && m.GetTerm() >= r.term && m.GetCommit() > r.last.Index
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
