package main

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
)

func (t try) String() string {
	return fmt.Sprintf("%v (%v) got %+v", t.key, t.req.call, t.result)
}

// checkDurable looks for each acknowledged write in the final reading, or in any reading if it has since been trimmed.
func checkDurable(f *facts, v *verdict) {
	final, earlier := map[uint64]digest{}, map[uint64]digest{}
	for _, r := range f.Reads {
		into := earlier
		if r.Kind == readAudit {
			into = final
		}
		for _, e := range r.Entries {
			into[e.Position] = e.Digest
		}
	}
	first := f.trimmed.before(f.at(stageDone))
	for _, t := range f.tries {
		if t.Outcome != committed {
			continue
		}
		found, ok := final[t.Position]
		if !ok && t.Position < first {
			if found, ok = earlier[t.Position]; !ok {
				continue
			}
		}
		v.expect(ok && found == t.Digest, func() string { return fmt.Sprintf("%v, which the log does not hold there", t) })
	}
}

func checkMajority(f *facts, v *verdict) {
	for _, fault := range f.Faults {
		checkBlocked(f, v, fault)
	}
}

func checkBlocked(f *facts, v *verdict, fault fault) {
	for _, t := range f.tries {
		blocked := slices.Contains(fault.Blocked, t.req.Node) || len(fault.Blocked) == len(f.Header.Endpoints) // then the proxies are too
		if !fault.holds(t.req.Start) || !blocked || t.Outcome == unsent {
			continue
		}
		if sent := f.firstSent(t); fault.holds(sent) {
			early := t.Outcome == committed && t.req.End < min(sent+fault.Floor, fault.End)
			v.expect(!early, func() string { return fmt.Sprintf("%v during %q", t, fault.Name) })
		}
	}
}

func checkAvailable(f *facts, v *verdict) {
	for _, fault := range f.Faults {
		if !fault.Tolerable {
			continue
		}
		// A write from the fault's last second shows that service came back and stayed.
		late := span{fault.End - lastPart, fault.End}
		served := slices.ContainsFunc(f.tries, func(t try) bool {
			return t.Outcome == committed && late.holds(t.req.End) && fault.holds(f.firstSent(t))
		})
		v.expect(served, func() string {
			return fmt.Sprintf("nothing new committed in the %v before %s, during %q of %v", lastPart, clock(fault.End), fault.Name, fault.Nodes)
		})
	}
}

func checkRealTime(f *facts, v *verdict) {
	for k, s := range f.placed {
		floor := f.frontier.before(f.byKey[k][0].req.Start)
		v.expect(s.Position > floor, func() string {
			return fmt.Sprintf("%v is at %d, but %d had committed before it was sent", k, s.Position, floor)
		})
	}
}

// checkOnce counts as evidence only the IDs that had more than one chance to commit.
func checkOnce(f *facts, v *verdict) {
	second := map[key]uint64{}
	for s := range f.sightings() {
		if k, ok := f.keyOf(s.Digest); ok && f.placed[k].Position != s.Position {
			second[k] = s.Position
		}
	}
	for k, s := range f.placed {
		chances, originals := 0, 0
		for _, t := range f.byKey[k] {
			if t.live() {
				chances++
			}
			if t.Outcome == committed && !t.Duplicate {
				originals++
			}
		}
		if other, twice := second[k]; twice || chances > 1 {
			v.expect(!twice && originals <= 1, func() string {
				return fmt.Sprintf("%v is at %d and %d, and was acknowledged as new %d times", k, s.Position, other, originals)
			})
		}
	}
}

// rightRepeat reports whether t is the right final answer for an ID that was already at s.
func rightRepeat(t try, s sighting) bool {
	if t.Digest == s.Digest {
		return t.Outcome == committed && t.Duplicate && t.Position == s.Position
	}
	return t.Reason == "conflict" && t.Position == s.Position
}

// checkRepeats judges the chosen attempts whose IDs were known to be in the log before they were sent.
func checkRepeats(f *facts, v *verdict, chosen func(try, sighting) bool) {
	for _, t := range f.tries {
		if s, ok := f.knownBefore(t.key, t.req.Start); ok && t.Flaw == "" && t.final() && t.Reason != tooOld && chosen(t, s) {
			v.expect(rightRepeat(t, s), func() string { return fmt.Sprintf("%v, but its ID was at %d", t, s.Position) })
		}
	}
}

func checkResends(f *facts, v *verdict) {
	checkRepeats(f, v, func(t try, s sighting) bool { return t.Digest == s.Digest })
}

func checkConflicts(f *facts, v *verdict) {
	checkRepeats(f, v, func(t try, s sighting) bool { return t.Digest != s.Digest })
	for _, t := range f.tries {
		if s, seen := f.log[t.Position]; seen && t.Reason == "conflict" {
			holder, _ := f.keyOf(s.Digest)
			v.expect(holder == t.key && s.Digest != t.Digest, func() string { return fmt.Sprintf("%v, but no rival is there", t) })
		}
	}
}

func checkTrimmedIDs(f *facts, v *verdict) {
	checkRepeats(f, v, func(t try, s sighting) bool { return s.Position < f.trimmed.before(t.req.Start) })
}

func checkProvenance(f *facts, v *verdict) {
	for position, s := range f.log {
		if position > f.Header.Initial.Last && !s.Foreign {
			tries := f.byDigest[s.Digest]
			v.expect(len(tries) > 0 && tries[0].Flaw == "" && tries[0].req.Start < s.by.End, func() string {
				return fmt.Sprintf("position %d (%v) holds no valid write that had been sent", position, s.by)
			})
		}
	}
}

// checkRefusals needs some other attempt to account for each refused write that is in the log.
func checkRefusals(f *facts, v *verdict) {
	for _, t := range f.tries {
		if t.Outcome != refused {
			continue
		}
		s, inLog := f.placed[t.key]
		explained := !inLog || s.Digest != t.Digest || slices.ContainsFunc(f.byDigest[t.Digest], func(other try) bool {
			return other.live() && (!other.Duplicate || other.req.Resent) && other.req.Start < s.by.End
		})
		v.expect(explained, func() string {
			return fmt.Sprintf("%v, and only a refused attempt can have put it at %d", t, s.Position)
		})
	}
}

// checkValidity counts as evidence only flawed writes and invalid answers.
func checkValidity(f *facts, v *verdict) {
	for _, t := range f.tries {
		if t.Flaw != "" && t.final() || t.Outcome == invalid && t.Reason != "conflict" && t.Reason != tooOld {
			v.expect(t.Outcome == invalid && t.Reason == t.Flaw, func() string { return fmt.Sprintf("%v, and its flaw was %q", t, t.Flaw) })
		}
	}
}

// documented is the table of outcomes in docs/api.md.
var documented = map[outcome]map[string]int{
	committed: {"": 200},
	refused:   {"over_capacity": 429, "over_share": 429, "lookups_busy": 429, "no_leader": 503, "no_space": 503, "catching_up": 503},
	unknown:   {"leader_lost": 504, "timed_out": 504},
	invalid: {
		"malformed": 400, "unknown_gateway": 401, "unknown_key": 401, "retired_key": 401, "bad_signature": 401,
		"conflict": 409, tooOld: 410, "too_large": 413,
	},
}

func checkAnswers(f *facts, v *verdict) {
	for _, t := range f.tries {
		proxied := f.proxied(t.req.call)
		if t.req.HTTP == 0 || proxied && t.Outcome == unanswered && t.req.HTTP >= http.StatusBadGateway {
			continue
		}
		code, ok := documented[t.Outcome][t.Reason]
		if proxied && code == http.StatusServiceUnavailable && t.req.HTTP == http.StatusTooManyRequests {
			code = t.req.HTTP // so that nginx tries no other validator
		}
		if t.Outcome == refused {
			ok = ok && t.RetryAfterMS > 0
		}
		ok = (ok || t.refusedForOrder()) && (t.Outcome != refused || !t.req.Resent)
		if !t.req.Batch || t.req.HTTP != http.StatusOK {
			seconds := strconv.FormatInt(max((t.RetryAfterMS+999)/1000, 1), 10)
			ok = ok && t.req.HTTP == code && (t.final() || t.req.RetryAfter == seconds)
		}
		v.expect(ok, func() string { return fmt.Sprintf("%v, with Retry-After %q", t, t.req.RetryAfter) })
	}
}

// checkEpoch allows an answer with no epoch, since a wiped validator has no log at first.
func checkEpoch(f *facts, v *verdict) {
	want := strconv.FormatInt(f.Header.Initial.Epoch, 10)
	for _, req := range f.Requests {
		acknowledged := slices.ContainsFunc(req.Attempts, func(a attempt) bool { return a.Outcome == committed })
		if acknowledged || req.Epoch != "" {
			v.expect(req.Epoch == want, func() string { return fmt.Sprintf("%v: epoch %q", req.call, req.Epoch) })
		}
	}
}
