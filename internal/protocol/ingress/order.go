package ingress

import (
	"slices"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
)

// SubmitOrdered is SubmitRequest for an ordered request. The ingress accepts only a prefix of the
// request, and marks it as a chain for the leader, which does the rest.
func (in *Ingress) SubmitOrdered(order api.Order, writes []api.Write, results []api.Result, done func()) {
	in.SubmitRequest(Request{Writes: writes, Results: results, Done: done, Order: &order}, nil)
}

// screenOrder rules out the candidates that could not keep their order here.
func (in *Ingress) screenOrder(s *scratch, results []api.Result) {
	if s.order == nil || len(s.candidates) == 0 {
		return
	}
	var whole api.Result
	if s.order.Offset > 0 && s.order.Sequence == uuid.Nil {
		whole = invalid(api.Malformed, "order.sequence", "is needed with an offset")
	}
	gateway := s.candidates[0].gateway.Number
	s.candidates = slices.DeleteFunc(s.candidates, func(c candidate) bool {
		if results[c.at] = whole; c.gateway.Number != gateway {
			results[c.at] = invalid(api.Malformed, "gateway", "must be the same for every write of an ordered request")
		}
		return results[c.at].Outcome != ""
	})
}

// keepPrefix refuses the candidates of an ordered request that follow a write
// which has been ruled out.
func (s *scratch) keepPrefix(results []api.Result) {
	if s.order == nil {
		return
	}
	whole := 0
	for whole < len(s.candidates) && s.candidates[whole].at == whole {
		whole++
	}
	refuseOutOfOrder(s.candidates[whole:], results)
	s.candidates = s.candidates[:whole]
}

func refuseOutOfOrder(candidates []candidate, results []api.Result) {
	for i := range candidates {
		results[candidates[i].at] = flow.Refusal(api.OutOfOrder)
	}
}

// chain adds the write that the session has just taken to the chain of its
// request. A request that spans Forwards is a chain in each, joined by its sequence.
func (in *Ingress) chain(order *api.Order, at int) {
	if order.Sequence == uuid.Nil {
		for i := range order.Sequence {
			order.Sequence[i] = byte(in.Random.Uint32())
		}
	}
	open := &in.session.unsent[len(in.session.unsent)-1]
	if at == 0 || open.count == 1 {
		open.chains = append(open.chains, &wire.Chain{
			At: uint32(open.count - 1), Sequence: order.Sequence[:], Offset: uint64(order.Offset) + uint64(at),
		})
	}
	open.chains[len(open.chains)-1].Count++
}

// hideLaterCommits makes the committed results a prefix. One that follows a failure is usually
// a duplicate, which this attempt did not commit. Otherwise another copy of the request has
// committed the writes before it, and it must not be called refused.
func hideLaterCommits(results []api.Result) {
	failed := false
	for i := range results {
		if results[i].Outcome != api.Committed {
			failed = true
		} else if failed && results[i].Duplicate {
			pace := results[i].Pace
			results[i] = flow.Refusal(api.OutOfOrder)
			results[i].Pace = pace
		} else if failed {
			results[i] = api.Result{Outcome: api.Unknown, Reason: api.TimedOut, Pace: results[i].Pace, Message: "another copy of this request overtook it"}
		}
	}
}
