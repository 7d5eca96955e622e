package flow

import (
	"cmp"
	"math"
)

const (
	// stageWaits is the wait, as a part of the usual one at the disks, from which a stage is taken to be working as fast as it can.
	stageWaits = 0.4
	// strayAims is the part of the aim that a rush may add to the wait elsewhere. It is under 1, since that wait varies far more.
	strayAims = 0.4
	// usualGrowth is how many times the usual wait there it may add too. On busy hosts a far lower rate would still miss the target.
	usualGrowth = 1.5
	// Under shortExcess of all that, there is room to spare.
	shortExcess = 0.5
	// The rate moves e times in stageProbeTime seconds, while the wait is that much too long or too short.
	stageProbeTime = 4.0
	// It falls no further than mostAhead of what is committing, since gateways take a while to follow it.
	mostAhead = 0.85
	// A wait is not the load's doing if it is still sameStray of its worst at eased of the best rate, or too long at mostEased.
	// That is forgotten in about retestTime seconds.
	sameStray, eased, mostEased, retestTime = 0.85, 0.8, 0.7, 45.0
)

// stage holds a rush to the rate at which writes wait little outside the disks, whatever they wait for: packing, a link, the leader's
// loop, workers or applier, or crowded cores. Those have no rate to measure, and most have no knee. See journal/one-law-for-the-wait.md.
type stage struct {
	// These are bytes a second. rate is zero unless it has been a limit lately, and best is the highest mean since.
	rate, best      float64
	committed, mean float64 // over a wait, and over a few turnarounds
	// full is set if a queue before the proposal has stood, and so has shown the rate.
	full bool
	// The rest are seconds. wait is the present one before the proposal, and stray the mean of all that distance and the disks do not explain.
	wait, stray float64
	// usual is stray outside a rush, over calmFor, and unmoved what more a lower rate did not shorten.
	usual, calmFor, unmoved float64
	// worst is the longest stray since it was last short enough, and age is the term's.
	worst, stoodFor, longFor, shortFor, inVainFor, age float64
}

// queue is the wait before the proposal, if it is a limit. A pause of some process makes one too, but that does not last.
func (s *stage) queue() float64 {
	if !s.full {
		return 0
	}
	return s.wait
}

// excess measures stray, and returns it as a part of what a rush may add. Busy hosts add some at any load, and more in any rush.
func (s *stage) excess(step float64, c *capacity) float64 {
	room := strayAims*max(c.aim(), waitOfTarget*(c.target-distanceCost*(c.trip+c.farthest))) + usualGrowth*s.usual + c.fixed + c.gap/2
	s.unmoved *= kept(step, retestTime)
	s.unmoved = min(s.unmoved, toward(s.unmoved, max(s.stray-s.usual, 0), step, burstPeriod))
	anyway := s.usual + s.unmoved
	s.stray = toward(s.stray, min(s.wait+c.recent.delay()-c.atDisks, anyway+standingMemory*room), step, 2*c.turnaround())
	switch {
	case c.limiting || s.rate > 0: // and a short lull is part of the rush
		s.calmFor = -useMemory
	case s.committed < leastDiskRate:
	case s.calmFor <= 0:
		s.calmFor += step
	default:
		s.calmFor = min(s.calmFor+step, usualMemory/2)
		s.usual = toward(s.usual, clamp(s.stray, 0, 2*s.usual+c.pauses+hostNoise), step, s.calmFor) // an onset must not pass for it
	}
	if s.age += step; s.age < burstPeriod && c.limiting { // a leader that begins in a rush knows no usual
		s.unmoved = max(s.stray-s.usual, 0)
	}
	if s.shortFor += step; s.stray-s.usual > shortExcess*room {
		s.shortFor = 0
	}
	return (s.stray - anyway) / room
}

// learn takes the bytes that committed in some seconds, and the wait before the proposal.
func (s *stage) learn(elapsed, bytes, wait float64, c *capacity) {
	s.committed, s.wait = toward(s.committed, bytes/elapsed, elapsed, c.wait()), wait
	s.mean = toward(s.mean, bytes/elapsed, elapsed, standingMemory*c.turnaround())
	step := min(elapsed, 2*stepEvery.Seconds())
	excess := s.excess(step, c)
	if s.stoodFor += step; wait < stageWaits*waitOfTarget*c.target {
		s.stoodFor = 0
	}
	if s.longFor += step; excess < 1 || !c.limiting || c.standing.stoodFor > c.turnaround() {
		s.longFor, s.worst = 0, 0
	}
	s.best, s.worst = max(s.best*kept(step, retestTime), s.mean), max(s.worst, s.stray)
	if s.inVainFor += step; s.longFor == 0 || s.mean > eased*s.best || s.mean > mostEased*s.best && s.stray < sameStray*s.worst {
		s.inVainFor = 0
	}
	switch {
	case s.stoodFor > c.turnaround()+c.unsure():
		s.rate = max(toward(cmp.Or(s.rate, s.committed), s.committed, step, c.turnaround()), leastRate)
		s.best, s.full = s.rate, true
	case s.rate == 0:
		if s.longFor > standingMemory*c.turnaround() {
			s.rate, s.best = max(s.mean, c.proved, leastRate), max(s.mean, c.proved)
		}
	case s.isNoLimit(c):
		s.rate, s.full = 0, false
	case s.full && excess < shortExcess: // it may have become far quicker
		s.rate = max(s.rate, min(s.committed, mostHeadroom*s.rate)) * math.Exp(step/stageProbeTime)
	case s.inVainFor > burstPeriod/2:
		s.unmoved = s.stray - s.usual
	case excess < 1 || s.rate > mostAhead*s.mean:
		s.rate = min(s.rate*math.Exp(step*max(1-excess, -2)/stageProbeTime), max(s.rate, sameRate*s.best))
	}
}

// isNoLimit is false while the wait is long, even if in vain. Without the rate, capacity would be several times too high, and hide any queue.
func (s *stage) isNoLimit(c *capacity) bool {
	if s.full {
		return s.rate > min(c.rate, mostHeadroom*s.committed)
	}
	return !c.limiting || s.rate > c.rate || s.shortFor > burstPeriod/2
}

// commonWait is the longest that over half of the demand meets. So one ingress's slow link does not set the pace of the others.
func commonWait(usages []*Usage) (wait float64) {
	for _, usage := range usages {
		var balance float64
		for _, other := range usages {
			balance += math.Copysign(other.demand, other.stageWait-usage.stageWait)
		}
		if balance > 0 {
			wait = max(wait, usage.stageWait)
		}
	}
	return wait
}
