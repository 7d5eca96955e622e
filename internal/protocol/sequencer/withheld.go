package sequencer

import (
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
)

// A leader that has been replaced does not know of the keys that were revoked since. So a receipt that tells of
// an earlier record waits until a majority has confirmed the leader after the write came. A later write's commit does that too.

// withheld is a session's receipts that wait. Its ingress still holds their writes, so its ceiling bounds them.
type withheld struct {
	receipts []withheldReceipt
	bytes    int64 // of their writes, which hold no credit
	// The leader was confirmed after the writes before one number had come, and has asked after those before the other.
	confirmed, asked uint64
	asking           bool
	// released is what was confirmed when the receipts were last gone through.
	released uint64
}

type withheldReceipt struct {
	*wire.Receipt
	bytes int64
}

// queueReceipt takes writes that have been settled.
func (s *session) queueReceipt(r *run) {
	w := &s.withheld
	if r.verdict == wire.Receipt_COMMITTED {
		w.confirmed = max(w.confirmed, r.message.First+uint64(r.batch.Count))
	}
	if w.applies(r) {
		w.add(r)
	} else if n := len(s.receipts); n == 0 || !r.extend(s.receipts[n-1]) {
		s.receipts = append(s.receipts, r.receipt())
	}
}

func (r *run) receipt() *wire.Receipt {
	return &wire.Receipt{First: r.number(), Count: uint32(r.count()), Verdict: r.verdict, Position: r.position}
}

// extend adds the writes to a receipt, if they continue it.
func (r *run) extend(last *wire.Receipt) (continues bool) {
	count := uint64(last.Count)
	if continues = last.Verdict == r.verdict && last.First+count == r.number() && last.Position+count == r.position; continues {
		last.Count += uint32(r.count())
	}
	return continues
}

func (w *withheld) applies(r *run) bool {
	if r.number() < w.confirmed {
		return false
	}
	switch r.verdict {
	case wire.Receipt_DUPLICATE, wire.Receipt_CONFLICT, wire.Receipt_VOIDED, wire.Receipt_TOO_OLD, wire.Receipt_UNBUNDLE, wire.Receipt_LATE:
		return true
	default: // a broken order may betray a conflict
		return r.verdict == wire.Receipt_OUT_OF_ORDER && len(w.receipts) > 0
	}
}

func (w *withheld) add(r *run) {
	// One that kept growing would never be confirmed whole.
	if n := len(w.receipts); n == 0 || w.receipts[n-1].First < w.asked && r.number() >= w.asked || !r.extend(w.receipts[n-1].Receipt) {
		w.receipts = append(w.receipts, withheldReceipt{Receipt: r.receipt()})
	}
	w.receipts[len(w.receipts)-1].bytes += int64(r.sizes.bytes)
	w.bytes += int64(r.sizes.bytes)
}

func (s *Sequencer) advanceWithheld() {
	for _, a := range s.accounts {
		if a.session != nil && len(a.session.withheld.receipts) > 0 {
			s.confirm(a.session)
			a.session.releaseConfirmed()
		}
	}
}

func (s *Sequencer) confirm(session *session) {
	if w := &session.withheld; !w.asking {
		w.asking, w.asked = true, session.next
		s.ConfirmLeader(func(leads bool) {
			if w.asking = false; leads {
				w.confirmed = max(w.confirmed, w.asked)
			}
		})
	}
}

func (s *session) releaseConfirmed() {
	w, released := &s.withheld, []*wire.Receipt(nil)
	if w.released == w.confirmed {
		return
	}
	w.released = w.confirmed
	w.receipts = slices.DeleteFunc(w.receipts, func(r withheldReceipt) bool {
		confirmed := r.First+uint64(r.Count) <= w.confirmed
		if confirmed {
			released, w.bytes = append(released, r.Receipt), w.bytes-r.bytes
		}
		return confirmed
	})
	s.receipts = slices.Insert(s.receipts, 0, released...)
}
