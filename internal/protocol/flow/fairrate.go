package flow

import (
	"math"
	"time"
)

const (
	// TypicalWrite stands for the mean size of a write until that is known. The
	// laws count in writes of the mean size.
	TypicalWrite = 250.0
	minFairRate  = 0.1 * TypicalWrite

	targetFullness = 0.68 // leaves room for the top of each commit cycle
	starvedPenalty = 12
	// damping weighs the change in fullness, in horizons. Fullness is the sum of past
	// excess, so a rate that answered only to its level would swing.
	damping = 10

	// The more of the load that the rate holds back, the more a step moves it. The
	// controller takes from lightLag horizons with none held back to heavyLag with all.
	lightLag, heavyLag = 0.5, 10

	// How fast the measures follow their samples, per horizon. Heaviness falls slowly,
	// since heavy gateways that were just refused are missing from the demand.
	fullnessPace                 = 3
	heavinessRise, heavinessFall = 4, 1.0 / 3

	// Below this fullness the cluster is plainly underused.
	underused = 0.525
)

// FairRate steers the byte rate that each gateway may have, so that the window
// is nearly full but a write that is within its share always finds credit.
type FairRate struct {
	rate                   float64 // zero while nobody is limited
	fullness               float64
	wanted, starved, heavy float64
	// heaviness is the part of the load that the rate holds back, or nearly.
	heaviness float64
	capacity  float64 // at the last step
}

// NewFairRate starts from the rate that the last leader had found, or from zero.
func NewFairRate(rate float64) FairRate {
	if rate == 0 {
		return FairRate{}
	}
	return FairRate{rate: rate, fullness: targetFullness, heaviness: 1}
}

// Rate is in bytes a second for a gateway of weight 1. Zero is no limit.
func (f *FairRate) Rate() float64 { return f.rate }

// Report adds an ingress's demand, with the parts of it that found no credit
// and that came from gateways near the fair rate.
func (f *FairRate) Report(wanted, starved, heavy int64) {
	f.heavy += float64(heavy)
	f.wanted += float64(wanted)
	f.starved += float64(starved)
}

// Skip forgets the reports so far. A stall says nothing about fair shares.
func (f *FairRate) Skip() { f.wanted, f.starved, f.heavy = 0, 0, 0 }

// Steer takes one step. fullness is how full the ingresses' shares are.
func (f *FairRate) Steer(step time.Duration, window *Window, fullness, writeBytes float64) {
	horizon := window.Horizon().Seconds()
	horizons := step.Seconds() / horizon
	rise, starved := f.measure(horizons, fullness)
	capacity, lastCapacity := window.Size()/horizon, f.capacity
	f.capacity = capacity

	// Without a queue it is the window that runs out, not the cluster. Then the rate
	// keeps step with the window as it grows, and is slow to cut and quick to rise.
	queued := window.queued()
	top := 2 * capacity
	switch {
	case f.rate == 0 && starved == 0:
		return
	case f.rate == 0:
		f.rate = top
	case lastCapacity > 0:
		f.rate *= math.Pow(capacity/lastCapacity, 1-queued)
	}
	starved *= min(1, 2*queued*queued) // a small window sends in bursts, which queue a little by themselves
	excess := targetFullness/max(f.fullness, 0.1) - 1 - window.strain()*(starvedPenalty*starved+damping*queued*rise)

	// A change takes one write of each gateway to show, but an underused cluster need not wait for that.
	patience := writeBytes / f.rate * min(1, math.Pow(f.fullness/underused, 4))
	lag := max(lightLag, heavyLag*queued*f.heaviness)*horizon + patience
	if f.rate = max(f.rate*math.Exp(excess*step.Seconds()/lag), minFairRate); f.rate >= top {
		f.rate = 0
	}
}

// measure uses up the reports of a step that lasted some horizons. It returns the
// rise in fullness per horizon, and the part of the demand that found no credit.
func (f *FairRate) measure(horizons, fullness float64) (rise, starved float64) {
	rise = (fullness - f.fullness) * min(1/horizons, fullnessPace)
	f.fullness += rise * horizons
	if f.wanted > 0 {
		heaviness, pace := f.heavy/f.wanted, heavinessFall
		if heaviness > f.heaviness {
			pace = heavinessRise
		}
		f.heaviness += (heaviness - f.heaviness) * min(1, pace*horizons)
		starved = f.starved / f.wanted
	}
	f.Skip()
	return rise, starved
}
