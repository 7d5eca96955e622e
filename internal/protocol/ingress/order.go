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
func (s *scratch) screenOrder() {
	if s.Order == nil || len(s.candidates) == 0 {
		return
	}
	if gateway := s.candidates[0].gateway; len(s.numbers) > 1 {
		s.keep(func(c *candidate) bool {
			if c.gateway != gateway {
				s.ruleOut(c, new(invalid(api.Malformed, "gateway", "must be the same for every write of an ordered request")))
			}
			return c.gateway == gateway
		})
	}
	if s.Order.Offset > 0 && s.Order.Sequence == uuid.Nil {
		s.ruleOutFrom(0, invalid(api.Malformed, "order.sequence", "is needed with an offset"))
	}
}

// maxBreaks bounds those of one Forward. Without its Break, a request only waits longer for its refusal.
const maxBreaks = 16

// noteBreak tells the leader where a sequence of batches has ended, unless an earlier request has done so.
func (in *Ingress) noteBreak(s *scratch) {
	if s.Order == nil || s.accepted == len(s.Writes) || len(s.Writes) == 1 || s.Order.Sequence == uuid.Nil || s.behindRefusal {
		return
	}
	if session := in.session; session != nil && len(session.breaks) < maxBreaks {
		session.breaks = append(session.breaks, &wire.Break{Gateway: s.numbers[0], Sequence: s.Order.Sequence[:], Offset: uint64(s.Order.Offset) + uint64(s.accepted)})
	}
}

// keepPrefix refuses the candidates of an ordered request that follow a write
// which has been ruled out.
func (s *scratch) keepPrefix() {
	if s.Order == nil {
		return
	}
	whole, next := 0, int32(0)
	for ; whole < len(s.candidates) && s.candidates[whole].at == next; whole++ {
		next = s.candidates[whole].end()
	}
	s.ruleOutFrom(whole, outOfOrder)
}

// keepInOrder is keep, but tests no candidate of an ordered request after one has failed.
func (s *scratch) keepInOrder(passes func(*candidate) bool) {
	broken := false
	s.keep(func(c *candidate) bool {
		if broken {
			s.ruleOut(c, &outOfOrder)
			return false
		}
		passed := passes(c)
		broken = !passed && s.Order != nil
		return passed
	})
}

var outOfOrder = flow.Refusal(api.OutOfOrder)

// chain marks the writes that are about to join a Forward. A request that spans Forwards is a chain in each, joined by its sequence.
func (in *Ingress) chain(f *forward, order *api.Order, writes places) {
	if order.Sequence == uuid.Nil {
		for i := range order.Sequence {
			order.Sequence[i] = byte(in.Random.Uint32())
		}
	}
	f.chains = append(f.chains, &wire.Chain{
		At: uint32(len(f.slots)), Count: uint32(writes.count), Sequence: order.Sequence[:], Offset: uint64(order.Offset) + uint64(writes.at),
	})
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
			results[i] = outOfOrder
			results[i].Pace = pace
		} else if failed {
			results[i] = api.Result{Outcome: api.Unknown, Reason: api.TimedOut, Pace: results[i].Pace, Message: "another copy of this request overtook it"}
		}
	}
}

// shortenHint is for a request that has filled its gateway's room for lookups by itself. That room is free again by now.
func shortenHint(results []api.Result) {
	failed := slices.IndexFunc(results, func(r api.Result) bool { return r.Outcome != api.Committed })
	if failed > 0 && results[failed].Reason == api.LookupsBusy {
		results[failed].RetryAfterMS = outOfOrder.RetryAfterMS
	}
}
