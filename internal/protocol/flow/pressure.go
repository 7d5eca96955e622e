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
func (p *pressure) step(step float64, c *capacity, l *load, r Report) {
	long, room := l.queue > c.queue(longWaits)+longWrites*l.heavyBytes, p.openRoom(c)
	p.burstsFor = max(p.burstsFor-step, 0)
	if !long {
		if p.wasLong && p.spike > burstSpike {
			p.burstsFor = burstMemory
		}
		p.spike = 0
	}
	p.spike, p.wasLong = max(p.spike, l.wanted/c.usable()), long

	var takes float64 // seconds, to rise by 1
	switch {
	case r.Starved > 0 && (long && l.queue > c.queue(openWaits)+room || l.fullness > targetFullness),
		long && l.waited > slowedHorizons*c.horizon() && p.spike < burstSpike: // the disks have slowed, so the room is far too large
		takes = overflowWaits * c.wait()
	case long && float64(r.Wanted-r.Starved) > c.usable()*step:
		// The steeper a spike, the likelier it is to end at once.
		takes = standingWaits * c.wait() * math.Pow(max(p.spike-1, 1), 1.5)
	case long:
		takes = drainBursts * (c.trip + laterBursts)
	default:
		if l.starved <= calmStarved*l.wanted {
			p.level = max(p.level-step/(calmWaits*c.wait()), 0)
		}
		return
	}
	if p.level >= overloaded {
		takes += c.horizon() // for each narrowing of the room to show
	}
	p.level = min(p.level+step/takes, closed)
}

func (p *pressure) openRoom(c *capacity) float64 {
	burst := firstBurst
	if p.burstsFor > 0 {
		burst = laterBursts
	}
	return max(c.usable()*burst-c.work(gradedWaits), c.work(1))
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
