package consensus

// An election that does without a voter may not know of an earlier one that did the same, so terms say nothing of
// which epoch is the later. Nor can a validator tell whether an epoch's first entry has committed. So a log that
// holds that entry never gives it up: it neither votes for a log that lacks it, nor follows one.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// epochs is those that the log has passed through. It only grows, so a pulse never claims too many.
type epochs struct {
	// ids begins with the base epoch.
	ids []uint64
	// began is how each of the others did.
	began []*wire.Recovery
	// lossless is the index of the last entry that begins such an epoch. Those undo nothing, and are not among the others.
	lossless uint64
}

// epochDue reports whether the state asks for a lossless epoch, and no later entry begins one.
func (r *Raft) epochDue() bool { return r.epochs.lossless <= r.Applied.Index && r.Machine.EpochDue() }

func (e *epochs) add(began *wire.Recovery) {
	e.ids, e.began = append(e.ids, began.Epoch), append(e.began, began)
}

// lastEntry is the one that began the last epoch, or zero.
func (e *epochs) lastEntry() record.Mark {
	if len(e.began) == 0 {
		return record.Mark{}
	}
	return e.began[len(e.began)-1].Entry.Value()
}

// epochsOf includes those that only a peer's checkpoint has brought, since the log must come to them too.
func epochsOf(base uint64, recoveries []*wire.Recovery) epochs {
	e := epochs{ids: []uint64{base}}
	for _, began := range recoveries {
		if !began.InLog {
			e = epochs{ids: e.ids[:1]}
		} else if !began.Lossless {
			e.add(began)
		}
	}
	return e
}

// Epochs returns the base epoch, and each that an entry of the log has begun since, committed or not.
func (r *Raft) Epochs() []uint64 { return slices.Clip(r.epochs.ids) }

// LastChosen is the last of those whose date counts for writers, which a move's does not.
func (r *Raft) LastChosen() uint64 {
	for _, began := range slices.Backward(r.epochs.began) {
		if !began.Moved {
			return began.Epoch
		}
	}
	return r.epochs.ids[0]
}

func (e *epochs) lackedBy(p *wire.Pulse) bool {
	return len(e.ids) > 1 && !slices.Contains(p.Epochs, e.ids[len(e.ids)-1])
}

// undidStateOf reports whether a peer has applied or indexed an entry that one of the epochs undid. That outlasts a trim.
func (e *epochs) undidStateOf(p *wire.Pulse) bool {
	undid := func(m record.Mark) bool {
		return slices.ContainsFunc(e.began, func(b *wire.Recovery) bool {
			return m.Term < b.Entry.GetTerm() && (m.Term > b.LastTerm || m.Index >= b.Entry.Index)
		})
	}
	indexedPast := func(b *wire.Recovery) bool {
		return len(p.Epochs) > 0 && !slices.Contains(p.Epochs, b.Epoch) && p.Indexed.GetPosition() > b.LastPosition
	}
	return undid(p.Applied.Value()) || undid(p.Fetched.Value()) || undid(p.Indexed.Value()) || slices.ContainsFunc(e.began, indexedPast)
}

// partedFrom reports whether a peer's log has gone on without the last epoch, so that neither can ever lead the other.
func (e *epochs) partedFrom(p *wire.Pulse) bool {
	return len(p.Epochs) > 0 && e.lackedBy(p) && (p.LastTerm >= e.lastEntry().Term || !slices.Contains(e.ids, p.LatestEpoch()))
}

// RulesOut reports whether a peer has applied an entry that this log will never hold.
func (r *Raft) RulesOut(p *wire.Pulse) bool {
	settled := r.Applied.Index
	if began := r.epochs.lastEntry(); r.Holds(began) { // until then the disk may have a tail that this entry replaces
		settled = max(settled, began.Index)
	}
	differs := func(m record.Mark) bool { return m.Index <= settled && r.Contradicts(m) }
	return differs(p.Applied.Value()) || p.Fetched != nil && differs(p.Fetched.Value()) || r.epochs.undidStateOf(p)
}

// ForkedFrom reports whether a peer is on another branch of the log.
func (r *Raft) ForkedFrom(p *wire.Pulse) bool { return r.RulesOut(p) || r.epochs.partedFrom(p) }

// StateForkedFrom is as much of ForkedFrom as a state shows while no Raft runs.
func StateForkedFrom(c *wire.Cluster, p *wire.Pulse) bool {
	if c == nil {
		return false
	}
	e := epochsOf(c.BaseEpoch(), c.Recoveries)
	return e.undidStateOf(p) || e.partedFrom(p)
}

// endangersEpoch reports whether a message could lead to the loss of this log's last epoch.
func (r *Raft) endangersEpoch(from *peers.Peer, m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgApp, raftpb.MsgHeartbeat:
		return m.GetTerm() >= r.term && r.epochs.lackedBy(from.Pulse)
	default:
		return false
	}
}

// takeAppend notes at once an epoch that the append begins, since that must bind the very next message.
func (r *Raft) takeAppend(m *raftpb.Message) {
	begins := slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return state.EpochIn(e) != nil })
	if r.give(m); begins && r.node.HasReady() {
		r.handle(r.node.Ready())
	}
}
