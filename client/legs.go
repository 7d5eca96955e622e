package client

import (
	"cmp"

	"github.com/weirlog/weir/api"
)

// legs returns those that are sent.
func (e *Entry) legs() [][]byte {
	if e.Void {
		return nil
	}
	return e.Legs
}

func writesIn(group []outgoing) (writes int) {
	for i := range group {
		writes += 1 + len(group[i].legs())
	}
	return writes
}

// perEntry turns the results of a request's writes into those of its entries.
func (r request) perEntry(results []api.Result) []api.Result {
	if r.writes == len(r.group) {
		return results
	}
	joined := make([]api.Result, len(r.group))
	for i := range r.group {
		n := 1 + len(r.group[i].legs())
		joined[i], results = joinResults(results[:n]), results[n:]
	}
	return joined
}

// recall keeps the commits of legs from one attempt to the next, since no one attempt may get all of many looked up.
func (r request) recall(results []api.Result) {
	for i := 0; r.writes > len(r.group) && i < len(r.group); i++ {
		held := r.group[i].kept.held
		for leg := range held {
			if result := &results[leg]; result.Outcome == api.Committed {
				held[leg].Store(result.Position)
			} else if at := held[leg].Load(); at != 0 && result.Reason == api.LookupsBusy {
				*result = api.Result{Outcome: api.Committed, Position: at, Duplicate: true, Bundles: true}
			}
		}
		results = results[max(len(held), 1):]
	}
}

// joinResults returns the weightiest of the results of an entry's legs, with the position of the first.
func joinResults(results []api.Result) api.Result {
	weightiest := &results[0]
	for i := range results {
		if weightOf(&results[i]) > weightOf(weightiest) {
			weightiest = &results[i]
		}
	}
	joined := *weightiest
	if joined.Reason == api.Conflict {
		joined.Position, joined.Void = cmp.Or(results[0].Position, joined.Position), results[0].Void
	}
	return joined
}

func weightOf(r *api.Result) int {
	switch {
	case r.Outcome == api.Committed:
		return 0
	case r.Reason == api.OutOfOrder:
		return 1
	case r.Reason == api.Unbundle:
		return 2
	case r.Outcome == api.Refused:
		return 3
	case r.Outcome == api.Unknown:
		return 4
	}
	return 5
}

// neverWhole is the end of an entry that must go in a bundle, for its legs or a signed order, and has twice been refused as
// api.Unbundle. Once is not enough, since another sender's copy of it may have been committing just then.
func neverWhole(refusal api.Result, hasLegs bool) api.Result {
	field := "order"
	if hasLegs {
		field = "legs"
	}
	return api.Result{Outcome: api.Invalid, Reason: api.Unbundle, Field: field, Message: cmp.Or(refusal.Message,
		"they need a bundle, which this gateway is not allowed, or which is more than a validator may hold")}
}
