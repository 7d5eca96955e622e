package flow

import (
	"math"

	"github.com/weirlog/weir/internal/network/wire"
)

// load is what the leader has heard of late, and how much of it fits.
type load struct {
	// reported is the demand since the last step.
	reported Demand
	// taken is the bytes a second that were accepted, and newlyTaken those since the last step.
	taken, newlyTaken float64
	// wanted is the demand in bytes a second, with bursts spread out. starved is what was refused of it.
	wanted, starved float64
	// heard also counts what idle disks took from gateways beyond their share.
	heard float64
	// offered also counts what was refused as over a share.
	offered float64
	// paused is the demand as gateways were last refused, which fades as they have time to return.
	paused float64
	// Writes have been refused for starvedFor seconds, with no break of over two turnarounds. The last was sinceStarved ago.
	starvedFor, sinceStarved float64
	// following is the part of it that follows the fair rate.
	following float64
	byRank    histogram
	burst     burst

	// queue is the bytes that wait for the disks, and waits its length without what a burst or a stall explains.
	queue, waits float64
	// standing is the mean of that length over a few turnarounds, in which one stall counts for little.
	standing float64
	// fullness is that of the ingresses' ceilings or signature checks, from 0 to 1.
	fullness float64
	// writeBytes is the mean size of a write, and heavyBytes the same weighted by their bytes.
	writeBytes, heavyBytes float64
	// recentBytes is those of the last thousand writes or so, and recentCharges what their gateways were charged.
	recentBytes, recentCharges float64
	// recentLogs is those bytes times the logarithms of their gateways' weights.
	recentLogs float64
}

// weight is that of the gateways that are writing. It turns bytes into what gateways are charged.
func (l *load) weight() float64 { return l.recentBytes / l.recentCharges }

// usualWeight is the geometric mean, which a few writes of an extreme weight hardly move.
func (l *load) usualWeight() float64 { return math.Exp(l.recentLogs / l.recentBytes) }

func (l *load) onReport(f *wire.Forward) {
	l.reported.Wanted += f.WantedBytes
	l.reported.Starved += f.StarvedBytes
	l.reported.OverShare += f.OverShareBytes
	l.reported.Following += f.FollowingBytes
	l.reported.RefusedRequests += f.RefusedRequests
	l.byRank.add(f.WantedByRank, f.WantedBelow)
}

// measure takes the reports of some seconds.
func (l *load) measure(elapsed float64, c *capacity, usages []*Usage) {
	// Fullness is averaged over the demand, so idle ingresses do not count.
	var demand, fullness, coreWait float64
	l.queue = 0
	for _, usage := range usages {
		l.queue += float64(usage.Held)
		demand, fullness = demand+usage.demand, fullness+usage.demand*usage.fullness
		// Squares let the busiest validator count most. One that is far weaker than the rest reads
		// little, and refuses by itself, so it does not set their pace. Swamped cores may read nothing.
		coreWait += (usage.demand + 1) * math.Pow(min(usage.coreWait, slowedTurnarounds*c.turnaround()), 2)
		transit := clamp(usage.stageWait-hostNoise, 0, stageWaits*waitOfTarget*c.target)
		if c.stage.full {
			transit = 0
		}
		usage.transit = toward(usage.transit, transit, elapsed, c.turnaround())
		usage.demand *= kept(elapsed, c.wait())
	}
	c.farthest, c.writeBytes = 0, l.heavyBytes
	for _, usage := range usages {
		if usage.demand > leastPart*demand {
			c.farthest = max(c.farthest, usage.RoundTrip.Seconds())
		}
	}
	// A rate needs enough writes to be more than chance.
	quick := c.quick()
	memory := clamp(sampleWrites*l.heavyBytes/c.rate, quick, c.turnaround())

	r := l.reported
	l.reported = Demand{}
	wanted, starved := float64(r.Wanted)/elapsed, float64(r.Starved)/elapsed
	refusals := refusalWork * float64(r.RefusedRequests) * l.writeBytes / elapsed
	c.cores.learn(elapsed, wanted-starved+refusals, math.Sqrt(coreWait/max(demand+float64(len(usages)), 1)), c)
	l.burst.watch(elapsed, memory, c, wanted, wanted-starved)
	l.wanted = toward(l.wanted, l.burst.spread(elapsed, c, wanted, l.wanted, l.queue), elapsed, memory)
	l.offered = toward(l.offered, float64(r.Wanted+r.OverShare)/elapsed, elapsed, standingMemory*c.turnaround())
	l.taken, l.newlyTaken = toward(l.taken, l.newlyTaken/elapsed, elapsed, max(memory, c.wait())), 0
	l.starved = toward(l.starved, starved, elapsed, memory)
	if l.paused *= kept(elapsed, standingMemory*c.turnaround()); r.Starved > 0 {
		l.paused = min(max(l.paused, l.wanted), pacedLoad*c.usable())
	}
	if l.starvedFor, l.sinceStarved = l.starvedFor+elapsed, l.sinceStarved+elapsed; l.starved > leastStarved*l.offered {
		l.sinceStarved = 0
	} else if l.sinceStarved > slowedTurnarounds*c.turnaround() {
		l.starvedFor = 0
	}
	if r.Wanted > 0 {
		l.following = toward(l.following, float64(r.Following)/float64(r.Wanted), elapsed, memory)
	}
	l.byRank.fade(kept(elapsed, memory))
	l.heard = max(l.wanted, l.byRank.total()/memory)
	l.fullness = toward(l.fullness, fullness/max(demand, 1), elapsed, quick)
	// One write is no queue, however large it is.
	l.waits = toward(l.waits, max(l.burst.excuse(c, l.queue)-c.queue(0)-l.heavyBytes, 0)/c.work(1)+c.stage.queue()/c.aim(), elapsed, quick)
	l.standing = toward(l.standing, min(l.waits, longestWaits), elapsed, standingMemory*c.turnaround())
	if c.cores.nearlyFull() {
		// Cores have hardly a queue until they are full, so a short one is no sign of room.
		l.waits = max(l.waits, c.cores.waits, 1)
	}
}

// measureSizes keeps the sizes of the last thousand writes or so, and of the last second's bytes.
func (l *load) measureSizes(e Commit, c *capacity) {
	bytes := float64(e.Bytes)
	l.writeBytes += (bytes - float64(e.Writes)*l.writeBytes) / float64(e.Writes+1000)
	part := 1000 / float64(e.Writes+1000)
	if e.Bytes > 0 {
		l.recentBytes, l.recentCharges = part*l.recentBytes+bytes, part*l.recentCharges+e.Charges
		l.recentLogs = part*l.recentLogs + e.WeightLogs
	}
	l.heavyBytes += (e.SquaredBytes - bytes*l.heavyBytes) / (bytes + c.rate)
}

// fits is the part of the demand that the cluster can take with a queue of so many waits: what
// commits, and more or less so as to mend the queue. It is over 1 if there is room for more.
func (l *load) fits(c *capacity, waits float64) float64 {
	fits := c.usable() * max(1+queueGain*(1-waits), leastTaken) / max(l.wanted, 1)
	if steady := c.steadyRate(); steady > 0 { // a short queue is then no sign of room
		fits = min(fits, steady/max(l.taken, 1))
	}
	if l.burst.bytes > 0 && c.gap > timerNoise { // a throttle's rate is known only roughly, and the burst must be gone before the next
		fits *= burstMargin
	}
	if l.fullness > targetFullness/2 { // a ceiling or the checks may be the tighter limit
		taken := max(1-l.starved/max(l.wanted, 1), 0)
		fits = min(fits, taken*targetFullness/l.fullness)
	}
	return fits
}

// obedience is 1 while the pace holds the load to about what commits, and falls to 0 in a flood.
func (l *load) obedience(c *capacity) float64 {
	return clamp((floodLoad-l.offered/c.usable())/(floodLoad-pacedLoad), 0, 1)
}

// cut is the rank from which writes must be refused for the rest to fit. Mending a queue is
// no reason to refuse a gateway with half the use of those that the load alone would cut off.
func (l *load) cut(c *capacity) float64 {
	light := l.byRank.cut(lightFits*min(l.fits(c, 1), 1)) - ranksToDouble
	return max(l.byRank.cut(l.fits(c, l.waits)), light)
}

// rateAt is how fast the heaviest gateways in a part of the demand have been writing.
func (l *load) rateAt(part float64) float64 { return useAt(l.byRank.cut(part)) / useMemory }
