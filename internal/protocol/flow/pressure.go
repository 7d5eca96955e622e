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
}

// step takes a step of some seconds, in which the ingresses reported this demand.
func (p *pressure) step(step float64, c *capacity, l *load, r Report, limiting bool) {
	long, room := l.queue > c.queue(longWaits)+longWrites*l.heavyBytes, p.openRoom(c)
	p.burstsFor = max(p.burstsFor-step, 0)
	if !long {
		if p.wasLong && p.spike > burstSpike {
			p.burstsFor = burstMemory
		}
		p.spike = 0
	}
	p.spike, p.wasLong = max(p.spike, l.wanted/c.usable()), long

	if !long && !(r.Starved > 0 && l.fullness > targetFullness) {
		if l.starved <= calmStarved*l.wanted {
			p.level = max(p.level-step/(calmWaits*c.wait()), 0)
		}
		return
	}

	// A growing queue is overload, but the steeper a spike, the likelier it is to end at once.
	growth := float64(r.Wanted-r.Starved)/c.usable() - step
	grace := standingWaits * c.wait() * math.Pow(max(p.spike-1, 1), spikePower)
	if p.burstsFor > 0 && p.spike > burstSpike {
		grace *= burstSpike
	}
	if p.level >= overloaded {
		growth, grace = clamp(growth, 0, step), standingWaits*c.wait()
	}
	rise := max(growth/grace, -step/(calmWaits*c.wait())) + step/(drainBursts*(c.trip+laterBursts))
	overflows := r.Starved > 0 && (l.queue > c.queue(openWaits)+room || l.fullness > targetFullness)
	slowed := limiting && l.waited > slowedHorizons*c.horizon() && p.spike < burstSpike // so the room is far too large
	if overflows || slowed {
		rise = step / (overflowWaits * c.wait())
	}
	if p.level >= overloaded && rise > 0 {
		rise = step / (step/rise + c.horizon()) // for each narrowing of the room to show
	}
	p.level = clamp(p.level+rise, 0, closed)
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
// included, to use that room.
func (p *pressure) lightUse(fair float64, l *load) float64 {
	return min(
		l.writeBytes+lightUse*fair*useMemory,
		l.heavyBytes*(1+firstLightUse*math.Exp(lightUseSlope*(overloaded-p.level))),
	)
}
