package sequencer

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// write is a forwarded write that is not yet both settled and indexed.
type write struct {
	session      *session
	chain        *chain // nil unless it is ordered
	number       uint64
	encoded      []byte
	key          record.Key
	hash         uint32 // of key, in the pending set
	keyVersion   uint32
	payloadBytes uint32
	weight       float32 // its gateway's, once it has been judged

	// acceptedAt is the level by which its ingress judged it.
	acceptedAt record.Level

	void  bool
	stage stage
	// aside is set while it holds no credit. See aside.go.
	aside bool
	// verdict is COMMITTED, the zero value, until something keeps the write out of the log.
	// It is final only when the write is settled.
	verdict  wire.Receipt_Verdict
	position uint64
	index    uint64 // of the entry that holds it, once that is proposed
}

// stage is what a write waits for. It only ever moves down this list, but for a
// retry, which is checked again once the attempt before it is out of the way.
type stage uint8

const (
	forEarlierChains stage = iota // in sequence.early, with its ID not yet checked
	forTwin                       // in retries, behind another attempt at its ID
	forLookup                     // in lookups, or in tooOld
	forOrder                      // in its chain, with an ID that has proved to be new
	forCredit                     // in returning
	forProposal                   // in gathered or packing
	forCommit                     // in an entry, or deferred behind one
	settled
)

// keptOutOfLog reports whether it has proved to be a retry, or has been turned away.
func (w *write) keptOutOfLog() bool { return w.verdict != wire.Receipt_COMMITTED }

func (w *write) size() record.Amount { return record.OneWrite(len(w.encoded)) }

func (w *write) payload() []byte { return w.encoded[len(w.encoded)-int(w.payloadBytes):] }

// repeats makes w a retry of the write that holds its ID.
func (w *write) repeats(holder ids.Match) {
	switch w.position = holder.Position; {
	case holder.SamePayload:
		w.verdict = wire.Receipt_DUPLICATE
	case holder.Void:
		w.verdict = wire.Receipt_VOIDED
	default:
		w.verdict = wire.Receipt_CONFLICT
	}
}

// refuse settles a write that stays out of the log.
func (w *write) refuse(verdict wire.Receipt_Verdict) {
	w.verdict = verdict
	w.settle()
}

// settle frees a write's credit, and queues its receipt if its session lives.
func (w *write) settle() {
	w.takeBack()
	w.stage = settled
	session, size := w.session, w.size()
	session.held, session.account.held = session.held.Minus(size), session.account.held.Minus(size)
	if !session.open() {
		return
	}
	if n := len(session.receipts); n > 0 {
		last := session.receipts[n-1]
		run := uint64(last.Count)
		if last.Verdict == w.verdict && last.First+run == w.number && last.Position+run == w.position {
			last.Count++
			return
		}
	}
	session.receipts = append(session.receipts,
		&wire.Receipt{First: w.number, Count: 1, Verdict: w.verdict, Position: w.position})
}
