package flow

import (
	"cmp"
	"math"
)

const (
	// stageWaits is the wait, as a part of the usual one at the disks, from which a stage is taken to be working as fast as it can.
	stageWaits = 0.4
	// stageProbeTime is the seconds with no queue in which its rate is tried e times higher.
	stageProbeTime = 4.0
)

// stage is the slowest step of an accepted write apart from the disks: packing, the link to the
// leader, or the leader's loop, workers or applier. While its queue stands, commits show its rate.
type stage struct {
	// rate is in bytes a second. It is zero unless a queue has shown it lately.
	rate      float64
	committed float64 // bytes a second
	// In seconds.
	wait, stoodFor float64
}

// queue is its wait, if it is a limit. A pause of some process makes one too, but that does not last.
func (s *stage) queue() float64 {
	if s.rate == 0 {
		return 0
	}
	return s.wait
}

// learn takes the bytes that committed in some seconds, and the wait.
func (s *stage) learn(elapsed, bytes, wait float64, c *capacity) {
	s.committed, s.wait = toward(s.committed, bytes/elapsed, elapsed, c.wait()), wait
	step := min(elapsed, 2*stepEvery.Seconds())
	if s.stoodFor += step; wait < stageWaits*waitOfTarget*c.target {
		s.stoodFor = 0
	}
	switch {
	case s.stoodFor > c.turnaround():
		s.rate = max(toward(cmp.Or(s.rate, s.committed), s.committed, step, c.turnaround()), leastRate)
	case s.rate > min(c.rate, mostHeadroom*s.committed):
		s.rate = 0
	case s.stoodFor == 0:
		s.rate = max(s.rate, min(s.committed, mostHeadroom*s.rate)) * math.Exp(step/stageProbeTime)
	}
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
