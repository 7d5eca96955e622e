package ingress

import (
	"slices"
	"sync"

	"github.com/weirlog/weir/api"
)

// Request is the arguments of one Submit.
type Request struct {
	Writes  []api.Write
	Results []api.Result
	Done    func()
	// Order is nil unless the request is ordered.
	Order *api.Order
}

// group is requests that take each step together. They share nothing else.
type group struct {
	requests []scratch
	claims
}

var groups = sync.Pool{New: func() any { return new(group) }}

// Submit is SubmitRequest for an unordered request.
func (in *Ingress) Submit(writes []api.Write, results []api.Result, done func()) {
	in.SubmitRequest(Request{Writes: writes, Results: results, Done: done}, nil)
}

// SubmitGroup is service.Service's.
func (in *Ingress) SubmitGroup(requests []Request) { in.admit(requests, true, nil, nil) }

// SubmitRequest is service.Service's.
func (in *Ingress) SubmitRequest(r Request, settled []int32) []int32 {
	if results, done := r.Results, r.Done; r.Order != nil {
		r.Order, r.Done = new(*r.Order), func() { // its Forward outlives the call, and points into the order
			hideLaterCommits(results)
			done()
		}
	}
	place, before := in.sequences.enter(r.Order), len(settled)
	in.admit([]Request{r}, false, place, &settled)
	in.sequences.leave(place, settled[before:])
	return settled
}

// admit tries admission twice: before the signature check, so that a refusal is cheap,
// and after it, so that an unverified write holds no credit and charges no gateway.
func (in *Ingress) admit(requests []Request, hasTurn bool, place *place, settled *[]int32) {
	g := groups.Get().(*group)
	g.requests = slices.Grow(g.requests[:0], len(requests))[:len(requests)]
	for i, r := range requests {
		s := &g.requests[i]
		s.Request, s.order = r, r.Order
		clear(s.Results)
		in.identify(s, s.Writes, s.Results)
		s.identified = len(s.candidates)
		in.sequences.refuseBehindRefusal(place, s)
	}

	in.mu.Lock()
	screened, fullness := 0, 0.0
	for i := range g.requests {
		screened += in.beforeCheck(&g.requests[i])
	}
	if screened > 0 {
		in.mu.Unlock()
		fullness = in.verify(g, hasTurn)
		in.sequences.awaitEarlier(place)
		in.mu.Lock()
	}
	for i := range g.requests {
		in.afterCheck(&g.requests[i], place, fullness)
	}
	for i := 0; settled != nil && i < len(requests[0].Results); i++ {
		if requests[0].Results[i].Outcome != "" {
			*settled = append(*settled, int32(i))
		}
	}
	in.mu.Unlock()

	for i := range g.requests {
		s := &g.requests[i]
		if !s.waiting {
			s.Done()
		}
		clear(s.candidates[:s.identified])
		*s = scratch{candidates: s.candidates[:0], refused: s.refused[:0]}
	}
	groups.Put(g)
}

// beforeCheck returns how many of the request's writes are worth a signature check.
func (in *Ingress) beforeCheck(s *scratch) int {
	in.screenOrder(s, s.Results)
	in.screen(s, s.Results)
	s.keepPrefix(s.Results)
	s.screened = len(s.candidates)
	return s.screened
}

func (in *Ingress) afterCheck(s *scratch, place *place, fullness float64) {
	genuine := in.checks.genuinePart()
	if s.screened > 0 {
		genuine = in.onVerified(s, s.Results, s.screened, fullness)
		level := in.level() // it may rise after the next step has gone by it
		in.screenOldOutbox(s)
		in.sequences.refuseBehindRefusal(place, s)
		s.keepPrefix(s.Results)
		s.waiting = in.accept(s, s.Writes, s.Results, s.Done, level)
	}
	in.reportRefused(s, genuine)
	in.tally.countFailures(s.Results)
}
