package ingress

import (
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/record"
)

// Request is the arguments of one Submit.
type Request struct {
	Writes  []api.Write
	Results []api.Result
	Done    func()
	// Order is nil unless the request is ordered.
	Order *api.Order
	// OnPart, unless nil, gets the indexes of writes that have their results while others still wait. It must
	// not block. It comes before Done, one call at a time, and never for an ordered request.
	OnPart func(known []int32)
	// OnWait, unless nil, is called before SubmitRequest waits for the leader.
	OnWait func()
	// Starts is empty unless an edge has made the request of several.
	Starts Starts
	// Doubted has the rest of the writes refused unchecked, once many have proved forged.
	Doubted bool
}

// group is requests that take each step together. They share nothing else.
type group struct {
	requests []scratch
	verifications
	keys  []record.Head
	isNew []bool

	admission admission
}

var groups = sync.Pool{New: func() any { return new(group) }}

// Submit is SubmitRequest for an unordered request.
func (in *Ingress) Submit(writes []api.Write, results []api.Result, done func()) {
	in.SubmitRequest(Request{Writes: writes, Results: results, Done: done}, nil)
}

// SubmitGroup is service.Service's.
func (in *Ingress) SubmitGroup(requests []Request) { in.admit(requests, true, nil) }

// SubmitRequest is service.Service's.
func (in *Ingress) SubmitRequest(r Request, settled []int32) []int32 {
	if results, done := r.Results, r.Done; r.Order != nil {
		r.Order, r.Done = new(*r.Order), func() { // its Forward outlives the call, and points into the order
			hideLaterCommits(results)
			shortenHint(results)
			done()
		}
	}
	return in.admit([]Request{r}, false, settled)
}

// admit tries admission twice: before the signature check, so that a refusal is cheap,
// and after it, so that an unverified write holds no credit and charges no gateway.
func (in *Ingress) admit(requests []Request, hasTurn bool, settled []int32) []int32 {
	g, began := groups.Get().(*group), in.Now()
	g.requests = slices.Grow(g.requests[:0], len(requests))[:len(requests)]
	for i, r := range requests {
		s := &g.requests[i]
		s.Request = r
		if !in.find(s, false) {
			if !hasTurn && s.mayGoInHalves() {
				in.submitInHalves(r)
				g.recycle()
				return settled
			}
			in.findAfresh(s)
		}
		s.screenSignedOrder()
		s.screenOrder()
		in.flagRepeats(g, s, began)
		if !hasTurn { // it is alone, and may wait
			s.place = in.sequences.enter(r.Order) // only now, so that nothing waits for its refresh
		}
	}

	if in.beforeCheck(g) {
		in.verify(g, hasTurn)
		for i := range g.requests {
			s := &g.requests[i]
			in.screenLate(g, s)                                               // like forgeries, these must not lower the fair rate
			if s.genuine = s.amount().Writes; s.genuine < s.screened.Writes { // its new write may have been forged
				in.flagRepeats(g, s, began)
			}
			in.flagMaybeKnown(g, s)
			in.prepare(s)
			in.concludeRuledOut(s) // before its answer may go
		}
		in.sequences.awaitEarlier(g.requests[0].place)
		in.afterCheck(g)
	}

	if !hasTurn {
		settled = g.requests[0].appendSettled(settled)
	}
	for i := range g.requests {
		s := &g.requests[i]
		in.concludeRuledOut(s)
		in.sequences.leave(s)
		in.Timings.Note(host.Checking, g.admission.now.Sub(began), s.accepted)
		if len(s.samples) > 0 {
			in.checkSamples(g, s)
		}
		if s.accepted == 0 {
			s.Done()
		}
	}
	g.recycle()
	return settled
}

func (g *group) recycle() {
	for i := range g.requests {
		g.requests[i].reset()
	}
	groups.Put(g)
}

// beforeCheck reports whether any candidate is worth a signature check. If none is, it has concluded the requests.
func (in *Ingress) beforeCheck(g *group) bool {
	a := &g.admission
	in.takeCharges(false)
	a.now = in.Now()
	in.step(func() {
		in.gate.Advance(a.now)
		for i := 0; in.session != nil && i < len(g.requests); i++ {
			if s := &g.requests[i]; len(s.candidates) > 0 {
				in.session.considerRequest(len(s.Writes))
			}
		}
		in.fork(a)
	})
	var screened record.Amount
	for i := range g.requests {
		in.screen(a, &g.requests[i])
		screened = screened.Plus(g.requests[i].screened)
	}
	a.gate.LetGo()
	in.step(func() {
		in.gate.Join(&a.fork)
		in.checks.bytes += screened.Bytes
		for i := 0; screened.Writes == 0 && i < len(g.requests); i++ {
			in.conclude(&g.requests[i], a.now)
		}
	})
	return screened.Writes > 0
}

// afterCheck accepts or refuses the verified candidates, and concludes the requests.
func (in *Ingress) afterCheck(g *group) {
	a := &g.admission
	in.takeCharges(false)
	a.now = in.Now()
	in.step(func() {
		for i := range g.requests {
			in.screenOldOutbox(&g.requests[i])
		}
		in.fork(a)
	})
	for i := range g.requests {
		in.takeShares(a, &g.requests[i])
	}
	a.gate.LetGo()
	in.step(func() {
		in.gate.Join(&a.fork)
		in.look(a)
		for i := range g.requests {
			s := &g.requests[i]
			in.attempts.keepHeld(s)
			in.accept(a, s)
			in.conclude(s, a.now)
		}
	})
}

// conclude is the end of a request's last step.
func (in *Ingress) conclude(s *scratch, now time.Time) {
	genuine := in.checks.genuinePart()
	if screened := s.screened.Writes; screened > 0 {
		genuine = float64(s.genuine) / float64(screened)
		in.checks.note(now, int(screened), int(s.genuine))
		in.checks.bytes -= s.screened.Bytes
	}
	for i := range s.unheld {
		c := &s.unheld[i]
		accountOf(in.gate, c.novelty).Release(c.gateway, c.charge)
	}
	in.noteBreak(s)
	in.countRefused(s, genuine)
	if s.accepted > 0 {
		in.concludeRuledOut(s) // those refused since the check, which are few
	}
}
