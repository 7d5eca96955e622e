package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// The limits. Where the manual gives a word and not a number, the word is quoted.
const (
	answerLimit  = 6 * time.Second        // "within about 5 seconds"
	refusalLimit = 50 * time.Millisecond  // "at once": the 99th percentile, beyond that of /healthz
	lastPart     = time.Second            // of a minority's fault, by when commits must have resumed
	lightServed  = 0.98                   // acknowledged at the first attempt
	evenShare    = 0.5                    // "share the rest": the least served against the most
	satisfied    = 0.9                    // a flooder that commits this part of its attempts asks for less than a share
	outputLimit  = 100 << 10              // bytes a minute from one validator
	freshSample  = 500 * time.Millisecond // how long a status stands for its validator
)

func percentile99(times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)*99/100].Round(100 * time.Microsecond)
}

func checkRefusalTime(f *facts, v *verdict) {
	var refusals, probes []time.Duration
	for _, t := range f.tries {
		// A batch is answered only when the writes that were accepted have committed.
		if !t.req.Batch && (t.Reason == "over_capacity" || t.Reason == "over_share") && f.prompt(t.req.call) {
			refusals = append(refusals, t.req.length())
		}
	}
	for _, p := range f.Probes {
		if f.prompt(p.call) {
			probes = append(probes, p.length())
		}
	}
	if len(refusals) > 0 {
		took, floor := percentile99(refusals), percentile99(probes)
		v.measure(took <= floor+refusalLimit, len(refusals), "p99 %v, against %v for /healthz", took, floor)
	}
}

func checkAnswerTime(f *facts, v *verdict) {
	for _, req := range f.Requests {
		if f.prompt(req.call) {
			v.expect(req.length() <= answerLimit, try{&req.Attempts[0], &req}.String)
		}
	}
}

// steady returns the attempts of the overload before the faults, and of that after them.
// It leaves out a spell in which nothing was refused.
func (f *facts) steady() (spells [][]try) {
	windows := []span{{f.at(stageSteady), f.at(stageFaults)}}
	for _, fault := range f.Faults {
		if fault.Name == noFault {
			windows = append(windows, span{fault.End - steadyTime, fault.End})
		}
	}
	for _, window := range windows {
		tries := slices.DeleteFunc(slices.Clone(f.tries), func(t try) bool { return !window.holds(t.req.Start) })
		if slices.ContainsFunc(tries, func(t try) bool { return t.Outcome == refused }) {
			spells = append(spells, tries)
		}
	}
	return spells
}

func checkLight(f *facts, v *verdict) {
	for _, spell := range f.steady() {
		f.judgeLight(spell, v)
	}
}

func (f *facts) judgeLight(spell []try, v *verdict) {
	sent, served := 0, 0
	for _, t := range spell {
		if t.req.Class == classLight && t.req.Start == f.firstSent(t) {
			sent++
			if t.Outcome == committed {
				served++
			}
		}
	}
	if sent > 0 {
		v.measure(float64(served) >= lightServed*float64(sent), sent, "%d of %d at the first attempt", served, sent)
	}
}

func checkShares(f *facts, v *verdict) {
	for _, spell := range f.steady() {
		judgeShares(spell, v)
	}
}

// judgeShares does not take a flooder for the least served if it got what it asked for. Only a
// flooder's attempts show what it asks for, since the others pause when they are refused.
func judgeShares(spell []try, v *verdict) {
	served, flooded := map[string]int{}, map[string]int{}
	for _, t := range spell {
		if t.req.Class != classHeavy && t.req.Class != classFlood {
			continue
		}
		count := served[t.Gateway]
		if t.Outcome == committed && !t.Duplicate {
			count++
		}
		served[t.Gateway] = count
		if t.req.Class == classFlood {
			flooded[t.Gateway]++
		}
	}
	if counts := slices.Sorted(maps.Values(served)); len(counts) > 1 {
		most := counts[len(counts)-1]
		least := most
		for gateway, count := range served {
			if asked := flooded[gateway]; asked == 0 || float64(count) < satisfied*float64(asked) {
				least = min(least, count)
			}
		}
		v.measure(least > 0 && float64(least) >= evenShare*float64(most), len(counts), "%d against %d; commits by gateway, flooders included: %v", least, most, counts)
	}
}

// tally is what the validators that answered lately count, as of one instant.
type tally struct {
	backlog
	at    instant
	ready int
}

func (f *facts) tallies() []tally {
	latest := make([]sample, len(f.Header.Endpoints))
	var tallies []tally
	for _, s := range f.Samples {
		latest[s.Node] = s
		sum := tally{at: s.End}
		for _, l := range latest {
			if s.End-l.Start > freshSample {
				continue
			}
			sum.Writes += l.Status.Ingress.Writes + l.Status.Ingress.Unresolved
			sum.Bytes += l.Status.Ingress.Bytes
			sum.Peak = max(sum.Peak, l.Status.Ingress.Peak, l.Status.Flow.Writes)
			if l.Status.Ready {
				sum.ready++
			}
		}
		tallies = append(tallies, sum)
	}
	return tallies
}

func checkBound(f *facts, v *verdict) {
	var writes, bytes int64
	for _, t := range f.tallies() {
		writes, bytes = max(writes, t.Writes, t.Peak), max(bytes, t.Bytes)
	}
	if bound := f.Header.Initial.Bound; writes > 0 {
		v.measure(writes <= bound.Writes && bytes <= bound.Bytes, len(f.Samples), "at most %d of %d writes, and %d bytes", writes, bound.Writes, bytes)
	}
}

// checkHeld trusts no counter. A write that a prompt validator answered as new or unknown was held
// there from soon after it was sent until soon before the answer.
func checkHeld(f *facts, v *verdict) {
	type step struct {
		at instant
		by int64
	}
	var steps []step
	for _, t := range f.tries {
		accepted := t.Outcome == unknown || t.Outcome == committed && !t.Duplicate
		if accepted && t.req.length() > 2*promptProbe && f.prompt(t.req.call) {
			steps = append(steps, step{t.req.Start + promptProbe, 1}, step{t.req.End - promptProbe, -1})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	var held int64
	var peak step
	for _, s := range steps {
		if held += s.by; held > peak.by {
			peak = step{s.at, held}
		}
	}
	if bound := f.Header.Initial.Bound.Writes; len(steps) > 0 {
		v.measure(peak.by <= bound, len(steps)/2, "at most %d of %d writes, at %s", peak.by, bound, clock(peak.at))
	}
}

// checkDrain needs a moment at which a majority is ready and no validator counts anything.
func checkDrain(f *facts, v *verdict) {
	calm := f.at(stageCalm)
	for _, t := range f.tallies() {
		if t.at > calm+freshSample && t.Writes == 0 && t.ready > len(f.Header.Endpoints)/2 {
			v.measure(t.at-calm <= drainLimit, 1, "zero after %v, with %v of light load", (t.at - calm).Round(100*time.Millisecond), calmTime)
			return
		}
	}
	v.measure(false, 1, "never zero")
}

func checkProcesses(f *facts, v *verdict) {
	for _, p := range f.Processes {
		v.expect(p.Crash == "" && float64(p.LogBytes) <= outputLimit*max(p.length().Minutes(), 1), func() string {
			return fmt.Sprintf("endpoint %d wrote %d bytes from %s to %s %s", p.Node, p.LogBytes, clock(p.Start), clock(p.End), p.Crash)
		})
	}
}
