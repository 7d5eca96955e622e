package sequencer

import (
	"github.com/weirlog/weir/internal/network/wire"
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

	// aside is set while it waits for a lookup or its turn, and so holds no credit.
	aside bool
	// isNew is set once the ID of a chain's write has passed its check.
	isNew bool
	// verdict is COMMITTED, the zero value, until something keeps the write out of the log.
	// It is final only when the write is settled.
	verdict  wire.Receipt_Verdict
	position uint64
	index    uint64 // of the entry that holds it, once that is proposed
}

// keptOutOfLog reports whether it has proved to be a retry, or has been turned away.
func (w *write) keptOutOfLog() bool { return w.verdict != wire.Receipt_COMMITTED }

func (w *write) size() record.Amount { return record.OneWrite(len(w.encoded)) }

func (w *write) payload() []byte { return w.encoded[len(w.encoded)-int(w.payloadBytes):] }

// repeats makes w a retry of the write at a position.
func (w *write) repeats(position uint64, samePayload bool) {
	w.position, w.verdict = position, wire.Receipt_CONFLICT
	if samePayload {
		w.verdict = wire.Receipt_DUPLICATE
	}
}

// fitsPart reports whether a write, with those before it, stays within one nth of
// its validator's ceiling. The first always does.
func fitsPart(before record.Amount, w *write, n int64) bool {
	after, ceiling := before.Plus(w.size()), w.session.ceiling
	return before.Writes == 0 || n*after.Writes <= ceiling.Writes && n*after.Bytes <= ceiling.Bytes
}

// setAside stops counting a write against credit, if that leaves half of its
// validator's ceiling to new writes.
func (w *write) setAside() bool {
	if w.aside = fitsPart(w.session.aside, w, 2); w.aside {
		w.session.aside = w.session.aside.Plus(w.size())
	}
	return w.aside
}

// takeBack undoes setAside, if that was done.
func (w *write) takeBack() {
	if w.aside {
		w.aside, w.session.aside = false, w.session.aside.Minus(w.size())
	}
}

// settle frees a write's credit, and queues its receipt if its session lives.
func (w *write) settle() {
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
