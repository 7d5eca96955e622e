package sequencer

import (
	"bytes"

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

// check routes a write by its ID. The pending set comes first, and is entered
// before any lookup, so two attempts at one ID can never both be new.
func (s *Sequencer) check(w *write) {
	switch first := s.pending.add(w); {
	case first == nil:
		if s.Index.IsNew(w.key) {
			s.gather(w)
		} else {
			s.lookUp(w)
		}
	case first.aside && !w.setAside():
		w.refuseAsBusy()
	case first.index == 0:
		s.waiting[w.key] = append(s.waiting[w.key], w)
	default:
		w.repeats(first.position, bytes.Equal(w.payload(), first.payload()))
		if first.index <= s.commit {
			w.settle()
			return
		}
		last := s.uncommitted[len(s.uncommitted)-1]
		last.deferred = append(last.deferred, w)
	}
}

// gather takes a write whose ID has proved to be new.
func (s *Sequencer) gather(w *write) {
	if w.chain != nil {
		s.holdForOrder(w)
	} else {
		s.enqueue(w)
	}
}

func (s *Sequencer) enqueue(w *write) {
	s.gathered = append(s.gathered, w)
	s.gatheredBytes += len(w.encoded)
}

// release takes a write that will not be proposed out of the pending set.
func (s *Sequencer) release(w *write) {
	s.pending.remove(w)
	s.recheck(w.key)
}

// recheck gives the retries that waited for an ID their turn.
func (s *Sequencer) recheck(key record.Key) {
	if len(s.waiting) == 0 {
		return
	}
	retries := s.waiting[key]
	delete(s.waiting, key)
	for _, w := range retries {
		w.takeBack()
		s.check(w)
	}
}
