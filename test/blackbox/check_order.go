package main

import (
	"fmt"
	"net/http"
	"slices"
)

// refusedForOrder reports whether the attempt got one of the refusals that docs/ordered.md adds, with
// a hint. No write is before the first of a sequence. checkOrderEpoch judges whether an epoch was wrong.
func (t try) refusedForOrder() bool {
	if t.req.Order == nil || t.req.HTTP != http.StatusOK || t.Outcome != refused || t.RetryAfterMS <= 0 {
		return false
	}
	return t.Reason == "wrong_epoch" || t.Reason == "out_of_order" && (t.req.Order.Offset > 0 || !t.leadsRequest())
}

// needNotNameOutage reports whether a validator that takes no writes may give the attempt an
// ordered refusal. A client acts on a request's first result, so that must say what is wrong.
func (t try) needNotNameOutage() bool {
	return t.refusedForOrder() && (t.Reason == "wrong_epoch" || !t.leadsRequest())
}

func (t try) leadsRequest() bool { return t.attempt == &t.req.Attempts[0] }

// checkOrder finds, for each ordered write in the log, the one that it follows.
func checkOrder(f *facts, v *verdict) {
	for k, s := range f.placed {
		if t := f.byKey[k][0]; t.After != 0 {
			previous, _ := f.keyOf(t.After)
			before, inLog := f.placed[previous]
			v.expect(inLog && before.Position < s.Position, func() string {
				return fmt.Sprintf("%v is at %d, and the write that it follows at %d (0 is nowhere)", k, s.Position, before.Position)
			})
		}
	}
}

// checkPrefixes judges the answers. In a request, no write is committed after one that is not.
// In a sequence, nothing new is committed after a write that was refused or invalid.
func checkPrefixes(f *facts, v *verdict) {
	broken := map[string]int{} // for each sequence, the least offset at which it failed
	for _, req := range f.Requests {
		i := slices.IndexFunc(req.Attempts, func(a attempt) bool { return a.Outcome == refused || a.Outcome == invalid })
		if o := req.Order; o != nil && o.Sequence != "" && i >= 0 {
			if least, ok := broken[o.Sequence]; !ok || o.Offset+i < least {
				broken[o.Sequence] = o.Offset + i
			}
		}
	}
	joined := 0
	for _, req := range f.Requests {
		if req.Order == nil || req.HTTP == 0 {
			continue
		}
		least, failed := broken[req.Order.Sequence]
		prefix := true
		for i, a := range req.Attempts {
			isNew := a.Outcome == committed && !a.Duplicate
			late := failed && req.Order.Offset+i > least
			v.expect((prefix || a.Outcome != committed) && (!late || !isNew), func() string {
				return fmt.Sprintf("%v, as write %d of %+v, after an earlier one had failed", try{&a, &req}, i, *req.Order)
			})
			prefix = prefix && a.Outcome == committed
			if isNew && req.Order.Offset > 0 {
				joined++
			}
		}
	}
	if v.evidence > 0 {
		v.measure(joined > 0, 1, "%d writes committed behind another request of their sequence", joined)
	}
}

// checkOrderEpoch counts as evidence the requests that name another epoch, and the answers that say so.
func checkOrderEpoch(f *facts, v *verdict) {
	for _, t := range f.tries {
		wrong := t.req.Order != nil && t.req.Order.Epoch != 0 && t.req.Order.Epoch != f.Header.Initial.Epoch
		if wrong || t.Reason == "wrong_epoch" {
			_, inLog := f.placed[t.key]
			v.expect(wrong && !inLog, t.String)
		}
	}
}
