package main

import (
	"fmt"
	"net/http"
	"slices"
)

// checkOut takes the last second of each fault that left some validators unable to serve.
func checkOut(f *facts, v *verdict) {
	for _, fault := range f.Faults {
		late := span{fault.End - lastPart, fault.End}
		for _, ready := range fault.Out {
			v.expect(ready.HTTP == http.StatusServiceUnavailable, func() string { return fmt.Sprintf("/readyz (%v) during %q", ready, fault.Name) })
			for _, t := range f.tries {
				if t.req.Node == ready.Node && late.holds(t.req.Start) && t.Flaw == "" && t.req.HTTP != 0 && !t.needNotNameOutage() {
					turnedAway := t.Outcome == refused || f.turnedAwayInDoubt(t)
					v.expect(turnedAway && t.Scope == "validator", func() string { return fmt.Sprintf("%v during %q", t, fault.Name) })
				}
			}
		}
	}
}

// turnedAwayInDoubt reports an unknown outcome that stands for a refusal. It comes at once, from
// a validator that may still hold an earlier attempt at the same write.
func (f *facts) turnedAwayInDoubt(t try) bool {
	atOnce := t.req.length() <= promptProbe || !f.prompt(t.req.call)
	return t.Outcome == unknown && t.Reason == "timed_out" && atOnce && slices.ContainsFunc(f.byKey[t.key], func(earlier try) bool {
		return earlier.req.Start < t.req.Start && earlier.live() && (earlier.req.Node == t.req.Node || f.proxied(earlier.req.call))
	})
}

// checkStrays allows another reason from a validator that has no log yet, and so no epoch.
// A request that names the right log must never be called a stray.
func checkStrays(f *facts, v *verdict) {
	strays := map[digest]bool{}
	for _, s := range f.Strays {
		strays[s.Write] = true
		if held := s.HTTP == http.StatusServiceUnavailable && s.Epoch == ""; s.Reason == "wrong_log" || s.HTTP != 0 && !held {
			v.expect(held, func() string { return fmt.Sprintf("%v: %q, with the epoch %q", s.call, s.Reason, s.Epoch) })
		}
	}
	for position, s := range f.log {
		if strays[s.Digest] {
			v.expect(false, func() string { return fmt.Sprintf("position %d holds a write that named another log", position) })
		}
	}
	for _, t := range f.tries {
		if t.Reason == "wrong_log" {
			v.expect(false, t.String)
		}
	}
	for _, s := range f.Searches {
		if s.Reason == "wrong_log" {
			v.expect(false, s.String)
		}
	}
}

// checkReplays skips a listing whose validator may have restarted since it was shown to be current.
func checkReplays(f *facts, v *verdict) {
	for _, r := range f.Replays {
		describe := func() string {
			return fmt.Sprintf("first (%v) %q, again (%v) %q, held back (%v) %q, and then the weight was %v",
				r.First.call, r.First.Message, r.Repeat.call, r.Repeat.Message, r.Held.call, r.Held.Message, r.Weight)
		}
		switch r.Repeat.HTTP {
		case http.StatusOK, http.StatusConflict, http.StatusPreconditionRequired:
			v.expect(r.Repeat.HTTP == http.StatusOK && r.Repeat.Message == r.First.Message, describe)
		}
		if r.Held.HTTP == http.StatusOK || r.Held.HTTP == http.StatusConflict {
			v.expect(r.Held.HTTP == http.StatusConflict, describe)
		}
		if r.Listing.HTTP == http.StatusOK && f.prompt(r.Listing) {
			v.expect(r.Weight == lastWeight, describe)
		}
	}
}

// checkProxies takes the last second of each fault. While a majority works, each proxy must get new writes
// committed, and keep nine in ten from the validators that are out. On full disks it must pass on the refusal.
func checkProxies(f *facts, v *verdict) {
	var names []string
	for _, kind := range proxyKinds[:f.Header.Proxies] {
		names = append(names, kind.command[0])
	}
	if f.Header.Edges > 0 { // the other has faults of its own
		names = append(names, "the first edge")
	}
	for _, fault := range f.Faults {
		late := span{fault.End - lastPart, fault.End}
		for proxy, name := range names {
			var sent, failed, served, noSpace int
			for _, t := range f.tries {
				if t.req.Node != len(f.Header.Endpoints)+proxy || !late.holds(t.req.End) {
					continue
				}
				sent++
				switch {
				case t.Scope == "validator" || t.Outcome == unanswered || t.Outcome == unsent:
					failed++
				case t.Outcome == committed && fault.holds(f.firstSent(t)):
					served++
				case t.Reason == "no_space":
					noSpace++
				}
			}
			describe := func() string {
				return fmt.Sprintf("%s in the %v before %s, during %q: of %d, %d committed, %d met a validator that was out and %d got no_space",
					name, lastPart, clock(fault.End), fault.Name, sent, served, failed, noSpace)
			}
			if fault.Full != nil {
				v.expect(noSpace > 0, describe)
			} else if fault.Tolerable {
				v.expect(served > 0 && (len(fault.Out) == 0 || 10*failed <= sent), describe)
			}
		}
	}
}

// checkOutboxes holds the outboxes to the drill's three promises. It leaves out
// the transfers whose records were trimmed before anybody had read them.
func checkOutboxes(f *facts, v *verdict) {
	d, seen := &drill{}, map[held]bool{}
	for _, h := range f.Transfers {
		if !seen[h] {
			seen[h], d.Log = true, append(d.Log, h)
		}
	}
	first := f.trimmed.before(f.at(stageDone))
	for _, l := range f.Ledgers {
		positions := d.positions(l)
		l.Transfers = slices.DeleteFunc(slices.Clone(l.Transfers), func(t transfer) bool {
			_, read := f.times[t.Final.Position]
			return 0 < t.Final.Position && t.Final.Position < first && !read && positions[t.Reference] == nil
		})
		d.Ledgers = append(d.Ledgers, l)
	}
	checkTransfers(d, v)
	checkTransferOrder(d, v)
	checkCancelled(d, v)
}
