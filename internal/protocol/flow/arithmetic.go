package flow

import (
	"math"
	"time"
)

func clamp(x, lo, hi float64) float64 { return max(lo, min(x, hi)) }

// kept is the part of something that is left after it has faded for a time.
func kept(elapsed, memory float64) float64 { return math.Exp(-elapsed / memory) }

// toward moves an average toward a sample that lasted for a time.
func toward(average, sample, elapsed, memory float64) float64 {
	return sample + (average-sample)*kept(elapsed, memory)
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
