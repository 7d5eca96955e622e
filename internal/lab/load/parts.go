package load

import (
	"slices"

	"github.com/weirlog/weir/api"
)

// told stands for a result that has left with its write.
const told api.Outcome = "told"

// takePart reports whether the part has finished the request.
func (r *request) takePart(part *api.Part) (finished bool) {
	if len(r.gathered) == 0 {
		r.gathered = slices.Grow(r.gathered, len(r.writes))[:len(r.writes)]
		clear(r.gathered)
	}
	switch {
	case part.Fill(r.gathered) != nil || !part.Last && !slices.ContainsFunc(r.gathered, has("")):
		r.finishAll(proxyError)
	case part.Last:
		r.finish(slices.DeleteFunc(r.gathered, has(told)))
	case len(part.Runs) == 0:
		return false
	case r.ordered():
		r.halt(int(part.Runs[0].First))
		return false
	default:
		r.finishKnown()
		return false
	}
	return true
}

func has(outcome api.Outcome) func(api.Result) bool {
	return func(r api.Result) bool { return r.Outcome == outcome }
}

// halt tells an ordered request's sender that its writes from one on have failed.
func (r *request) halt(from int) {
	s := r.owner
	r.link.failedFrom, r.link.failedAt = from, s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	r.writes[0].sender.order.halt(r)
}

// finishKnown moves the writes that have their results to a request of their own, and finishes that.
func (r *request) finishKnown() {
	s := r.owner
	s.mu.Lock()
	known := s.newRequest(r.writes[0].sender)
	r.lane.inFlight++
	s.mu.Unlock()
	known.lane, known.signed, known.endpoint, known.ready, known.sent = r.lane, r.signed, r.endpoint, r.ready, r.sent
	left, next := 0, 0
	for i := range r.gathered {
		switch result := &r.gathered[i]; result.Outcome {
		case told:
			continue
		case "":
			r.writes[left] = r.writes[next]
			left++
		default:
			known.writes, known.results = append(known.writes, r.writes[next]), append(known.results, *result)
			result.Outcome = told
		}
		next++
	}
	r.writes = r.writes[:left]
	known.finish(known.results)
}
