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
}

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

// noteEpochs includes those that only a peer's checkpoint has brought, since the log must come to them too.
func (r *Raft) noteEpochs(recoveries []*wire.Recovery) {
	base := epochs{ids: []uint64{r.Peers.Self.Epoch}}
	r.epochs = base
	for _, began := range recoveries {
		if began.InLog {
			r.epochs.add(began)
		} else {
			r.epochs = base
		}
	}
}

// Epochs returns the base epoch, and each that an entry of the log has begun since, committed or not.
func (r *Raft) Epochs() []uint64 { return slices.Clip(r.epochs.ids) }

func (r *Raft) lacksEpoch(p *peers.Peer) bool {
	own := r.epochs.ids
	return len(own) > 1 && !slices.Contains(p.Pulse.Epochs, own[len(own)-1])
}

// PartedFrom reports whether a peer's log has gone on without this one's last epoch, so that neither can ever lead the other.
func (r *Raft) PartedFrom(p *peers.Peer) bool {
	theirs := p.Pulse.Epochs
	return len(theirs) > 0 && r.lacksEpoch(p) &&
		(p.Pulse.LastTerm >= r.epochs.lastEntry().Term || !slices.Contains(r.epochs.ids, theirs[len(theirs)-1]))
}

// RulesOut reports whether this log will never hold an entry. What its epochs say of that outlasts a trim.
func (r *Raft) RulesOut(m record.Mark) bool {
	return m.Index <= max(r.Applied.Index, r.epochs.lastEntry().Index) && r.Contradicts(m) ||
		slices.ContainsFunc(r.epochs.began, func(b *wire.Recovery) bool {
			return m.Term < b.Entry.GetTerm() && (m.Term > b.LastTerm || m.Index >= b.Entry.Index)
		})
}

// endangersEpoch reports whether a message could lead to the loss of this log's last epoch.
func (r *Raft) endangersEpoch(from *peers.Peer, m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgApp, raftpb.MsgHeartbeat:
		return m.GetTerm() >= r.term && r.lacksEpoch(from)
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
