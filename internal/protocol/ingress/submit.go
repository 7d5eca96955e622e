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

	in          *Ingress
	screened    int
	concludedAt time.Time
	// If lists is set, settled gets the indexes of the first request's results that are known at once.
	lists   bool
	settled []int32
	// These are its steps, bound once because binding allocates.
	screenFunc, concludeFunc func()
}

var groups = sync.Pool{New: func() any {
	g := new(group)
	g.screenFunc, g.concludeFunc = g.screen, g.conclude
	return g
}}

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
		in.flagRepeats(g, s, began)
		if !hasTurn { // it is alone, and may wait
			s.place = in.sequences.enter(r.Order) // only now, so that nothing waits for its refresh
		}
	}

	g.in, g.lists, g.settled = in, !hasTurn, settled
	if in.steps.DoLast(g.screenFunc); g.screened > 0 {
		in.verify(g, hasTurn)
		for i := range g.requests {
			if s := &g.requests[i]; len(s.candidates) < s.screened { // its new write may have been forged
				in.flagRepeats(g, s, began)
			}
		}
		in.flagMaybeKnown(g)
		in.sequences.awaitEarlier(g.requests[0].place)
		in.steps.Do(g.concludeFunc)
	}

	for i := range g.requests {
		s := &g.requests[i]
		in.sequences.leave(s)
		in.Timings.Note(host.Checking, g.concludedAt.Sub(began), s.accepted)
		if len(s.samples) > 0 {
			in.checkSamples(g, s)
		}
		if s.accepted == 0 {
			s.Done()
		}
	}
	settled = g.settled
	g.recycle()
	return settled
}

func (g *group) recycle() {
	for i := range g.requests {
		s := &g.requests[i]
		clear(s.names)
		*s = scratch{names: s.names, numbers: s.numbers, candidates: s.candidates[:0], refused: s.refused[:0], samples: s.samples[:0]}
	}
	g.settled, g.in = nil, nil
	groups.Put(g)
}

func (g *group) screen() {
	now := g.in.Now()
	g.in.gate.Advance(now)
	g.screened = 0
	for i := range g.requests {
		g.screened += g.in.beforeCheck(&g.requests[i], now)
	}
	if g.screened == 0 {
		g.conclude()
	}
}

func (g *group) conclude() {
	g.concludedAt = g.in.Now()
	for i := range g.requests {
		g.in.afterCheck(&g.requests[i], g.concludedAt)
	}
	for i := 0; g.lists && i < len(g.requests[0].Results); i++ {
		if g.requests[0].Results[i].Outcome != "" {
			g.settled = append(g.settled, int32(i))
		}
	}
}

// beforeCheck returns how many of the request's writes are worth a signature check.
func (in *Ingress) beforeCheck(s *scratch, now time.Time) int {
	s.screenOrder()
	in.screen(s, now)
	s.keepPrefix()
	s.screened = len(s.candidates)
	for i := range s.candidates {
		s.screenedBytes += int64(s.candidates[i].size)
	}
	in.checks.bytes += s.screenedBytes
	return s.screened
}

func (in *Ingress) afterCheck(s *scratch, now time.Time) {
	genuine := in.checks.genuinePart()
	if s.screened > 0 {
		genuine = float64(len(s.candidates)) / float64(s.screened)
		in.checks.note(now, s.screened, len(s.candidates))
		in.checks.bytes -= s.screenedBytes
		level := in.level() // it may rise after the next step has gone by it
		in.screenOldOutbox(s)
		in.screenService(s)
		in.sequences.refuseBehindRefusal(s)
		if s.keepPrefix(); len(s.candidates) > 0 {
			in.accept(s, level, now)
		}
	}
	in.noteBreak(s)
	in.reportRefused(s, genuine)
	in.tally.countFailures(s.Results)
	in.attempts.keepInDoubt(s)
}
