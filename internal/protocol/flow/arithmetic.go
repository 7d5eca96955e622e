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

// Duration converts seconds.
func Duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// Meter measures bytes a second, over about the last Memory.
type Meter struct {
	Memory time.Duration
	rate   float64
	last   time.Time
}

// At is the rate at a time.
func (m *Meter) At(now time.Time) float64 {
	return m.rate * kept(max(now.Sub(m.last), 0).Seconds(), m.Memory.Seconds())
}

// Add counts bytes.
func (m *Meter) Add(now time.Time, bytes int) {
	m.rate, m.last = m.At(now)+float64(bytes)/m.Memory.Seconds(), now
}
