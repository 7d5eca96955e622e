package report

import "time"

// availablePart of light gateways' writes must commit at the first try, for a second to count as available.
const availablePart = 0.99

// addAvailability follows addSeconds and addGaps.
func (r *Report) addAvailability(run *Run) {
	// A second's own fair share falls with its goodput, so in an outage no gateway would be light.
	shares := map[string]float64{}
	for p, tallies := range run.fold(&run.ByPhase, len(run.Phases), func(s Slot) int { return s.Phase }) {
		shares[run.Phases[p].Name] = fairShare(run.Groups, tallies)
	}
	step := run.step()
	seconds := int(step / time.Second)
	for i, tallies := range run.fold(&run.BySecond, len(r.Seconds), func(s Slot) int { return s.Second }) {
		second, all := &r.Seconds[i], sum(tallies)
		served := all.lightFirstTry(shares[second.Phase])
		if second.Unavailable = served != nil && *served < availablePart || all.Offered > 0 && all.Goodput == 0; second.Unavailable {
			r.Unavailable += seconds
		}
	}
	for i := range r.Faults {
		f := &r.Faults[i]
		// An outage that a fault has begun is its doing until it ends.
		for at, out := int(duration(f.At)/step), false; at < len(r.Seconds) && (out || time.Duration(at)*step < duration(f.Until)+faultEcho); at++ {
			if out = r.Seconds[at].Unavailable; out {
				f.Unavailable += seconds
			}
		}
	}
}

// lightFirstTry is the part of their writes that gateways under half of a fair share had committed at the first try.
func (t *Tally) lightFirstTry(fairShare float64) *float64 {
	return fraction(t.FirstTryDemand.below(fairShare/2), t.Demand.below(fairShare/2))
}
