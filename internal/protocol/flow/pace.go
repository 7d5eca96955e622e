package flow

import "math"

// pace steers the fair rate, which is advice: it tells obedient gateways how fast to send, so that
// few need refusing. If it is too high, the cut still keeps the queue short and the shares even.
type pace struct {
	// rate is in bytes a second, for a gateway of weight 1. Zero is no limit.
	rate float64
	// following is the part of the load that follows the rate. It falls slowly, since
	// gateways that were just refused are missing from the demand.
	following float64
	// heaviest is the most that gateways have been writing lately, over the age seconds of limiting.
	heaviest, age float64
	// heavy is the same for those that make up the heaviest quarter of the demand.
	heavy float64
	// idleFor is the seconds since the cluster was last busy.
	idleFor float64
	hold    hold
}

// lull reports whether the rate is kept only in case the rush resumes.
func (p *pace) lull() bool { return p.idleFor > lullAfter }

// limiting reports whether gateways are held to the rate.
func (p *pace) limiting() bool { return p.rate > 0 && !p.lull() }

// dominated reports whether a few gateways make up much of the load.
func (p *pace) dominated(c *capacity, l *load) bool {
	return p.limiting() && p.heavy*l.weight() > dominantPart*max(c.usable(), c.usual)
}

// start begins a rush, or resumes one. The cut says roughly where the rate should be.
func (p *pace) start(c *capacity, l *load) {
	waits := l.waits
	if c.steady {
		waits = 1 // the queue has crept up, so the load nearly fits
	}
	rate := min(max(startAbove*l.rateAt(l.fits(c, waits)), l.rateAt(min(l.fits(c, 1), nearlyAll))), c.usable()/min(l.weight(), 1))
	if p.rate > 0 {
		// Gateways may still be draining their outboxes at the rate that was kept, and would all follow a higher one.
		rate = min(max(rate, p.inUse()), p.rate)
	}
	*p = pace{rate: rate, following: p.following}
}

// inUse is the highest rate that gateways are near. Beyond it the rate would tell them nothing, and
// one that came back from a pause would send its whole outbox at once. Use takes time to build up.
func (p *pace) inUse() float64 {
	return mostFairRate * p.heaviest / (1 - kept(max(p.age, timerNoise), useMemory))
}

// steer takes a step of some seconds, toward the rate at which gateways ask for just what fits.
// All the gateways together have a weight.
func (p *pace) steer(step float64, c *capacity, l *load, weight float64) {
	p.following = max(l.following, toward(p.following, l.following, step, useMemory))
	// A gateway learns of a new rate as its next write commits, and shows it with the one after.
	// Disks with hardly a queue need not wait for that. The queue is surer than capacity, which errs low.
	fits, care := l.fits(c, l.waits), math.Pow(min(l.waits/shortWaits, 1), 2)
	if p.dominated(c, l) {
		// A few gateways follow a rise all at once, and the pause of one leaves a hole that is no room.
		gentle := l.fits(c, 1+gentleMending*(l.waits-1)) * max(l.wanted, 1) / max(l.wanted, l.paused, 1)
		fits = math.Pow(gentle, quickFollowing*l.obedience(c)) * math.Pow(fits, 1-l.obedience(c))
	}
	lag := lagRounds * (c.turnaround() + c.unsure() + care*l.heavyBytes/min(l.usualWeight(), max(l.weight(), 1))/p.rate)
	if c.cores.rate > 0 && fits > 1 {
		p.following = 1 // the gentlest rise, since refusals cost the cores their goodput
	}
	// No fair share is under an even share among all gateways, however slowly their buckets fill.
	least, highest := min(max(fits*l.wanted, leastRate), c.usable())/max(weight, l.weight()), mostFairRate*c.usable()/min(l.weight(), 1)
	most := highest
	if !p.lull() {
		p.heaviest, p.age = max(p.heaviest*kept(step, useMemory), l.rateAt(nearlyAll)), p.age+step
		p.heavy = max(p.heavy*kept(step, useMemory), min(l.rateAt(1-leastFollowing), p.rate))
		most = clamp(p.inUse(), least, most)
	}
	if l.obedience(c) == 0 && fits < 1 && !p.dominated(c, l) {
		// Flooders feel a rate only once their buckets are full, and by then it would be far under the share that the cut has found.
		least = clamp(min(p.rate, l.rateAt(fits)/mostFairRate), least, most)
	}
	if fits < 1 && p.rate > mostFairRate*p.heaviest && p.dominated(c, l) { // it is not yet slowing anybody
		lag = c.turnaround()
	}
	p.rate *= math.Exp(clamp(math.Log(fits), -1, 1) * step / lag / max(p.following, leastFollowing))
	p.rate = clamp(p.rate, least, most)

	// Writes over their share are no demand, so room to spare is no lull while the rate holds gateways back.
	// A few gateways that follow a rise show it in the demand long before it shows in their use.
	held := (p.rate < heldBack*most || p.dominated(c, l) && l.wanted > max(risingLoad*l.offered, c.usable()/2)) && !p.hold.holding
	busy := fits < 1 || (held || l.waits > shortWaits) && l.burst.bytes == 0
	if p.idleFor += step; busy && !p.lull() {
		p.idleFor = 0
	}
	p.rate = p.hold.limit(step, p.rate, l.heard, c.usable())
	if p.rate == highest && p.lull() {
		*p = pace{}
	}
}

// hold keeps a lull from lifting the fair rate. Gateways fall silent when their proxies fail or
// their writes time out, and they come back with more waiting than before. It goes by the
// demand alone, so it needs no reports of outboxes.
type hold struct {
	// rate and demand are the rush's, from before any fall in the demand.
	rate, demand float64
	// left is the seconds for which the rate would be held. A short rush earns a short hold.
	left    float64
	holding bool
}

// limit takes a step of some seconds, and returns the rate to use.
func (h *hold) limit(step, rate, demand, capacity float64) float64 {
	switch {
	case demand >= min(h.demand, capacity)*backLoad:
		// A demand that fell with the disks is no silence when they return.
		h.demand = clamp(toward(h.demand, demand, step, useMemory), min(demand, capacity), capacity/silentLoad/2)
		h.rate, h.left, h.holding = rate, min(h.left+step, longestHold), false
	case demand < h.demand*silentLoad:
		h.holding = true
	case !h.holding:
		h.demand = toward(h.demand, demand, step, useMemory)
	}
	if !h.holding || h.left <= 0 {
		return rate
	}
	// The hold delays only those that write, so it lasts longer while nobody does.
	if demand < 1 {
		step *= silentPart
	}
	h.left -= step
	return min(rate, h.rate)
}
