package sequencer

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// A write that waits for anything but the disks is set aside: it gives up its credit,
// so that other writes keep the disks busy. It still counts against its validator's
// ceiling. session.aside is the one account of such writes, and there are two ways out
// of it: a write is settled, or it takes credit again in advanceReturning.

// returning is the writes that have proved to be new while they were set aside.
type returning struct {
	turns
	sweptAt time.Time
}

// fitsPart reports whether a write, with those before it, stays within one nth of
// its validator's ceiling. The first always does.
func fitsPart(before record.Amount, w *write, n int64) bool {
	after, ceiling := before.Plus(w.size()), w.session.ceiling
	return before.Writes == 0 || n*after.Writes <= ceiling.Writes && n*after.Bytes <= ceiling.Bytes
}

// setAside fails unless it leaves half of the validator's ceiling to new writes.
func (w *write) setAside() bool { return w.setAsideWithin(2) }

// setAsideForOrder also leaves room for lookups, which the write may be waiting for.
func (w *write) setAsideForOrder() bool { return w.setAsideWithin(4) }

func (w *write) setAsideWithin(part int64) bool {
	if !w.aside && fitsPart(w.session.aside, w, part) {
		w.aside, w.session.aside = true, w.session.aside.Plus(w.size())
	}
	return w.aside
}

func (w *write) takeBack() {
	if w.aside {
		w.aside, w.session.aside = false, w.session.aside.Minus(w.size())
	}
}

// pass takes a write whose ID is new and whose turn has come.
func (s *Sequencer) pass(w *write) {
	_, own := s.returning.ahead(w.key.Gateway)
	switch {
	case !w.aside && (w.chain == nil || own.Writes == 0):
		s.enqueue(w)
	case float64(own.Bytes) < s.credit.Figures().Window && w.setAside():
		w.stage = forCredit
		s.returning.push(w, s.now)
	default:
		s.turnAway(w)
	}
}

func (s *Sequencer) enqueue(w *write) {
	w.takeBack()
	w.stage = forProposal
	s.gathered, s.gatheredBytes = append(s.gathered, w), s.gatheredBytes+len(w.encoded)
}

// turnAway refuses a write that cannot have its credit back.
func (s *Sequencer) turnAway(w *write) {
	verdict := wire.Receipt_LOOKUPS_BUSY
	if w.chain != nil && w.offset() > 0 {
		verdict = wire.Receipt_OUT_OF_ORDER
	}
	s.drop(w, w.keepOrder(verdict))
}

// advanceReturning gives credit back. A gateway's writes get it if all of them fit in the
// window. Otherwise they only keep the queue half full, and so crowd out nobody.
func (s *Sequencer) advanceReturning(now time.Time) {
	r := &s.returning
	if r.count == 0 {
		return
	}
	window, queued := int64(s.credit.Figures().Window), int64(0)
	for _, a := range s.accounts {
		if queued += a.held.Bytes; a.session != nil {
			queued -= a.session.aside.Bytes
		}
	}
	for skipped := 0; skipped < len(r.order) && queued < window; {
		if queued+min(r.next().size.Bytes, window/2) > window {
			r.skip()
			skipped++
			continue
		}
		w := r.pop()
		s.enqueue(w)
		queued += int64(len(w.encoded))
	}
	if now.Sub(r.sweptAt) >= sweepEvery {
		r.sweptAt = now
		for _, w := range r.remove(func(w *write, since time.Time) bool { return !w.session.open() || now.Sub(since) > longestWait }) {
			s.turnAway(w)
		}
	}
}
