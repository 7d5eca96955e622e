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

// fitsPart reports whether a run, with those before it, stays within one nth of
// its validator's ceiling. A write or a bundle by itself always does.
func fitsPart(before record.Amount, r *run, n int64) bool {
	after, ceiling := before.Plus(r.size()), r.session.ceiling
	return before.Writes == 0 && r.isUnit() || n*after.Writes <= ceiling.Writes && n*after.Bytes <= ceiling.Bytes
}

// setAside fails unless it leaves half of the validator's ceiling to new writes.
func (r *run) setAside() bool { return r.setAsideWithin(2) }

// setAsideForOrder also leaves room for lookups, which the write may be waiting for.
func (r *run) setAsideForOrder() bool { return r.setAsideWithin(4) }

func (r *run) setAsideWithin(part int64) bool {
	if !r.aside && fitsPart(r.session.aside, r, part) {
		r.aside, r.session.aside = true, r.session.aside.Plus(r.size())
	}
	return r.aside
}

func (r *run) takeBack() {
	if r.aside {
		r.aside, r.session.aside = false, r.session.aside.Minus(r.size())
	}
}

// pass takes writes whose IDs are new and whose turn has come.
func (s *Sequencer) pass(r *run) {
	if !r.aside && (r.chain == nil || r.chain.sequence.returning == 0) {
		s.enqueue(r)
		return
	}
	switch _, own := s.returning.ahead(r.key().Gateway); {
	case !r.isUnit() && r.sizes.bytes > s.overshoot():
		for _, w := range r.split() {
			s.pass(w)
		}
	case float64(own.Bytes) < s.credit.Figures().Window && r.setAside():
		r.stage = forCredit
		r.countReturning(1)
		s.returning.push(r, s.now)
	default:
		s.turnAway(r)
	}
}

func (r *run) countReturning(change int) {
	if r.chain != nil {
		r.chain.sequence.returning += change
	}
}

func (s *Sequencer) enqueue(r *run) {
	r.takeBack()
	r.stage = forProposal
	s.gathered, s.gatheredBytes = append(s.gathered, r), s.gatheredBytes+r.sizes.bytes
	s.gatheredDrafts = s.gatheredDrafts || r.draft != nil
}

// turnAway refuses a write that cannot have its credit back.
func (s *Sequencer) turnAway(w *run) {
	verdict := wire.Receipt_LOOKUPS_BUSY
	if w.chain != nil && w.offset() > 0 {
		verdict = wire.Receipt_OUT_OF_ORDER
	}
	w.breakOrder()
	s.drop(w, verdict)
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
		w.countReturning(-1)
		s.enqueue(w)
		queued += int64(w.sizes.bytes)
	}
	if now.Sub(r.sweptAt) >= sweepEvery {
		r.sweptAt = now
		for _, w := range r.remove(func(w *run, since time.Time) bool { return !w.session.open() || now.Sub(since) > longestWait }) {
			w.countReturning(-1)
			s.turnAway(w)
		}
	}
}
