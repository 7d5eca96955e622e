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

	targetFullness = 0.7 // leaves room for the top of each commit cycle
	starvedPenalty = 14
	// patience slows the controller when gateways write rarely, since a change
	// then takes several of their writes to show. Halving it makes the rate swing.
	patience = 4
	// The more of the load that the rate holds back, the more a step moves it. With
	// all of it held back, the controller takes this many horizons, not two.
	heavyLag = 20
	// Below this fullness the cluster is plainly underused, and patience fades.
	underused = 0.75 * targetFullness
	idle      = 0.2
)

// FairRate steers the byte rate that each gateway may have, so that the window
// is nearly full but a write that is within its share always finds credit.
type FairRate struct {
	rate                   float64 // zero while nobody is limited
	fullness               float64
	wanted, starved, heavy float64
	// heaviness is the part of the load that the rate holds back, or nearly.
	heaviness float64
	idleFor   time.Duration
}

// NewFairRate starts from the rate that the last leader had found, or from zero.
func NewFairRate(rate float64) FairRate {
	if rate == 0 {
		return FairRate{}
	}
	return FairRate{rate: rate, fullness: targetFullness}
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

// Hurry lets the next step be a full one. It is for a cluster with no queue, where
// a long round trip alone keeps the window in use.
func (f *FairRate) Hurry() { f.heaviness = 0 }

// Steer takes one step. fullness is how full the ingresses' shares are, and
// capacity is the byte rate that the window stands for.
func (f *FairRate) Steer(step, horizon time.Duration, fullness, capacity, writeBytes float64) {
	f.fullness += (fullness - f.fullness) * min(1, float64(step)/float64(horizon))
	if f.wanted > 0 {
		f.heaviness += (f.heavy/f.wanted - f.heaviness) * min(1, float64(step)/float64(2*horizon))
	}
	excess := targetFullness/max(f.fullness, 0.1) - 1 - starvedPenalty*f.starved/max(f.wanted, 1)
	f.Skip()

	top := 2 * capacity
	rate := f.rate
	if rate == 0 {
		rate = top
	}
	if f.idleFor += step; f.fullness > idle {
		f.idleFor = 0
	}
	if f.idleFor > 3*horizon {
		f.heaviness = 0 // this is no dip in a cycle: the load has gone
	}
	lag := max(2, heavyLag*f.heaviness)*horizon.Seconds() + patience*writeBytes/rate*min(1, math.Pow(f.fullness/underused, 4))
	if f.rate = max(rate*math.Exp(excess*step.Seconds()/lag), minFairRate); f.rate >= top {
		f.rate = 0
	}
}
