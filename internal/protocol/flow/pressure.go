package flow

import "math"

// The levels of pressure that mean something.
const (
	overloaded = 1 // the queue has stood for too long to be a burst
	closed     = 2 // and so has a queue of the lightest gateways alone
)

// pressure tells a burst from overload. Beyond the usual queue lies room for a
// burst, which the disks will have emptied in a moment. The longer a queue stands
// there, the less a gateway must have written to use that room, and at last it closes.
type pressure struct {
	level float64
	// spike is the steepest demand since the queue was last short, as a multiple of capacity.
	spike float64
	// A steep spike whose queue drains has been a burst. The room is
	// larger for burstsFor seconds more, since bursts come by timers, and so come again.
	wasLong   bool
	burstsFor float64
	// overdue is set while a commit takes longer than capacity or any burst explains.
	overdue bool
}

// step takes a step of some seconds, in which the ingresses reported this demand.
func (p *pressure) step(step float64, c *capacity, l *load, r Report, limiting bool) {
	long := l.queue > c.queue(longWaits)+longWrites*l.heavyBytes
	overflows := r.Starved > 0 && (long && l.queue > c.queue(openWaits)+p.openRoom(c) || l.fullness > targetFullness)
	p.watchSpikes(step, long, l.wanted/c.usable())
	l.bursting = p.spike > burstSpike || p.burstsFor > burstMemory-lullAfterBurst
	p.overdue = l.waited > slowedHorizons*c.horizon() && p.spike < burstSpike
	slowed := long && limiting && p.overdue // so the room is far too large

	var rise float64
	switch {
	case overflows || slowed:
		rise = step / (overflowWaits * c.wait())
	case long:
		rise = p.riseOfLongQueue(step, c, float64(r.Wanted-r.Starved)/c.usable()-step)
	case l.starved <= calmStarved*l.wanted:
		rise = -step / (calmWaits * c.wait())
	}
	if p.level >= overloaded && rise > 0 {
		rise = step / (step/rise + c.horizon()) // for each narrowing of the room to show
	}
	p.level = clamp(p.level+rise, 0, closed)
}

// watchSpikes takes the demand, as a multiple of capacity.
func (p *pressure) watchSpikes(step float64, long bool, demand float64) {
	p.burstsFor = max(p.burstsFor-step, 0)
	if !long {
		if p.wasLong && p.spike > burstSpike {
			p.burstsFor = burstMemory
		}
		p.spike = 0
	}
	p.spike, p.wasLong = max(p.spike, demand), long
}

// riseOfLongQueue takes the seconds of work by which the queue has grown in a step.
// Growth is overload, but the steeper a spike, the likelier it is to end at once.
// A queue that only drains is overload too, if it takes longer than any burst.
func (p *pressure) riseOfLongQueue(step float64, c *capacity, growth float64) float64 {
	grace := standingWaits * c.wait()
	if p.level >= overloaded {
		growth = clamp(growth, 0, step)
	} else {
		grace *= math.Pow(max(p.spike-1, 1), spikePower)
		if p.burstsFor > 0 && p.spike > burstSpike {
			grace *= burstSpike
		}
	}
	return max(growth/grace, -step/(calmWaits*c.wait())) + step/(drainBursts*(c.trip+laterBursts))
}

func (p *pressure) openRoom(c *capacity) float64 {
	burst := firstBurst
	if p.burstsFor > 0 {
		burst = laterBursts
	}
	// A guess at capacity may be many times too large, so the room is earned by commits.
	return min(max(c.usable()*burst-c.work(gradedWaits), c.work(1)), c.earned)
}

// room is the bytes that may queue beyond the graded credit. Once closed, it takes a little from that.
func (p *pressure) room(c *capacity) float64 {
	open := min(closed-p.level, 1)
	return open*p.openRoom(c) - (1-open)*c.work(closedWaits)
}

// lightUse is the most that a gateway may have written lately, its present write
// included, to use that room. It narrows with the pressure. But a queue of few writes
// overflows by chance all through a rush, so there the fair rate, once set, tells who is light.
func (p *pressure) lightUse(fair float64, c *capacity, l *load) float64 {
	byPressure := l.heavyBytes * (1 + firstLightUse*math.Exp(lightUseSlope*(overloaded-p.level)))
	if fair == 0 {
		return byPressure
	}
	byShare := l.writeBytes + lightPart*fair*useMemory
	return min(byShare, max(byPressure, byShare*l.chance(c)/c.work(1)))
}
