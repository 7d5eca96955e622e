package report

import (
	"maps"
	"math"
	"slices"
	"time"
)

// WholeWait stands among the stages for the time from a write's submission to its acknowledgement.
const WholeWait = "whole"

// Meter is what one validator's metrics said at a time, or how they grew in the second from then.
type Meter struct {
	Validator  int // from 1
	At         time.Duration
	Timings    map[string]Timing // by stage
	CPUSeconds float64
	// SyncSeconds is how long its disk was taking at the end, queue and all.
	SyncSeconds float64
}

// Since is the growth from an earlier reading.
func (m *Meter) Since(earlier *Meter) Meter {
	grown := Meter{m.Validator, earlier.At, map[string]Timing{}, m.CPUSeconds - earlier.CPUSeconds, m.SyncSeconds}
	for stage, timing := range m.Timings {
		grown.Timings[stage] = timing.plus(-1, earlier.Timings[stage])
	}
	return grown
}

// Timing is how long some writes took. Within counts them by bounds in seconds.
type Timing struct {
	Writes, Seconds float64
	Within          map[float64]float64
}

func (t Timing) plus(times float64, other Timing) Timing {
	sum := Timing{t.Writes + times*other.Writes, t.Seconds + times*other.Seconds, map[float64]float64{}}
	maps.Copy(sum.Within, t.Within)
	for bound, writes := range other.Within {
		sum.Within[bound] += times * writes
	}
	return sum
}

func (t Timing) mean() float64 { return t.Seconds / max(t.Writes, 1) }

// p99 is the least bound that holds 99% of the writes, in milliseconds, if any does.
func (t Timing) p99() *float64 {
	for _, bound := range slices.Sorted(maps.Keys(t.Within)) {
		if t.Writes > 0 && t.Within[bound] >= 0.99*t.Writes && !math.IsInf(bound, 1) {
			return new(millis(bound))
		}
	}
	return nil
}

func millis(seconds float64) float64 { return round(1000*seconds, 10) }
