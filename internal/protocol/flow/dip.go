package flow

import (
	"math"
	"time"
)

// dip measures the fixed delay. Under a steady load a fixed delay looks just like
// a queue, so the leader briefly lets fewer bytes at the disks, and sees how much
// of the delay goes with them. Meanwhile writes wait at the leader, and admission
// goes on as before.
type dip struct {
	limit          float64 // bytes in flight; zero between dips
	began          time.Time
	before, during sample
	// quickest is the least delay at the disks of any entry during it. Jitter adds to the mean, and is not worth a longer queue.
	quickest float64
	// drained is set once an entry that was proposed under the limit has committed.
	drained bool
	// timing is set while it lets nothing at the disks but an empty entry.
	timing bool

	// The fixed delay was last known at knownAt, when capacity was knownRate. Nearly
	// any change in a disk would change that.
	knownAt   time.Time
	knownRate float64
	// longSince is when the delay became long enough to matter, and shortSince when it stopped being so.
	longSince, shortSince time.Time
	// found is the last dip's result, and repeatSoon is set if another should follow soon.
	found      float64
	repeatSoon bool
	// trip is the round trip as the last dip ended.
	trip float64
	own  ownDisk
	// testing is set if the last dip began for the sake of that.
	testing bool
}

func (d *dip) running() bool { return d.limit > 0 }

func (d *dip) timesEmpty() bool { return d.running() && d.timing }

func (d *dip) startIfDue(now time.Time, c *capacity) {
	short := c.recent.delay() < shortWaits*c.aim()
	if short || d.longSince.IsZero() {
		d.longSince = now
	}
	if !short || d.shortSince.IsZero() {
		d.shortSince = now
	}
	if short && !d.repeatSoon && (!c.slowSyncs() || now.Sub(d.shortSince).Seconds() > dipCalm) {
		d.knownAt, d.knownRate = now, c.rate
		if c.slowSyncs() {
			// A dip is dear on such disks, and capacity is only a guess until they are busy.
			d.knownRate = 0
		}
	}
	if d.own.seemsFarQuicker(c) { // the usual wait for a steady queue would last as long as many of the slow syncs
		d.own.onDip()
		d.begin(now, c, false, true)
		return
	}
	// A dip would hold writes until they timed out. Once such syncs are over, a load that fits shows it by itself.
	dear := c.fixed > dearSync
	if dear && !c.limiting && !d.repeatSoon && c.recent.delay() < c.wait() && now.Sub(d.knownAt).Seconds() < dipRarely {
		return
	}
	// A burst or an onset would bend the line, so the delay must have lasted.
	if !c.steady && c.disks.quickest < dipSpacing*c.turnaround() || now.Sub(d.longSince).Seconds() < dipSpacing*c.turnaround() {
		return
	}
	if d.knownRate == 0 && c.slowSyncs() && !d.knownAt.IsZero() {
		d.knownRate = c.rate
	}
	changed := c.rate > dipChange*d.knownRate || d.knownRate > dipChange*c.rate
	every := dipEvery
	if c.wait() <= waitOfTarget*c.target {
		if every = dipRarely; c.disks.areQuick(c) {
			d.end(now, c)
			return
		}
	}
	if slower := d.own.callsForDip(c); d.repeatSoon || changed || slower || now.Sub(d.knownAt).Seconds() > every {
		if slower {
			d.own.onDip()
		}
		d.begin(now, c, slower, dear || dipDepth*c.recent.delay() > c.wait()+c.gap) // a shorter queue would still be long
	}
}

func (d *dip) begin(now time.Time, c *capacity, testing, timing bool) {
	d.before, d.during, d.began, d.drained = c.recent, sample{}, now, false
	d.quickest, d.testing, d.timing = math.Inf(1), testing, timing
	d.limit = max(c.recent.bytes/c.recent.busy*c.trip+dipDepth*c.recent.atDisks(c.trip), 1)
}

// learn takes commits, of which the first was proposed at a time. Once the dip has
// seen enough, it ends, or goes on to time an empty entry.
func (d *dip) learn(now, proposed time.Time, s sample, c *capacity) {
	if !d.drained {
		d.drained = !proposed.Before(d.began)
		return
	}
	if d.timing {
		return
	}
	d.during = d.during.plus(1, s)
	delay := d.during.delay()
	if d.during.busy < max(dipLength, c.trip+delay) {
		return
	}
	switch left := d.during.atDisks(c.trip) / d.before.atDisks(c.trip); {
	case delay > c.wait()+c.gap:
		// Even so short a queue passes for a long one. It is slow syncs or large writes, and only a bare sync can tell which.
		d.timing = true
	case left < 0.5:
		d.conclude(now, min((delay-left*d.before.delay())/(1-left), dipChange*d.quickest+c.gap), (dipChange-1)*delay, c)
	default: // one write is much of the queue, so the dip shows little
		d.end(now, c)
	}
}

func (d *dip) end(now time.Time, c *capacity) {
	d.limit, d.knownAt, d.knownRate, d.longSince, d.repeatSoon, d.trip = 0, now, c.rate, now, false, c.trip
}

// conclude ends a dip that has found the delay of an empty sync, to within a margin.
func (d *dip) conclude(now time.Time, empty, margin float64, c *capacity) {
	tripRose := c.trip > dipChange*d.trip+hostNoise
	if c.disks.slowestSync = c.disks.delay; !d.timing {
		c.disks.slowestSync /= syncsInReport
	}
	d.end(now, c)
	// The gap is known, and changes by itself, so it is kept out of what is learnt.
	found := max(empty-c.gap/2, 0)

	// Each dip can halve the fixed delay, and is then repeated. One that meets other work on
	// the disks finds too much, so it takes two to raise it, and only beyond their error.
	if dipChange*found < c.fixed {
		if c.fixed = max(found, c.fixed/2); d.timing { // nothing was extrapolated
			c.fixed = found
		}
		d.found, d.repeatSoon = c.fixed, found < c.fixed && c.wait() > waitOfTarget*c.target
		return
	}
	// The measure of a round trip that has jumped takes seconds to follow, and the rest looks like a fixed delay.
	if tripRose {
		d.found, d.repeatSoon = c.fixed, true
		return
	}
	if d.testing { // the disk's own word stands for the other dip
		// That word errs low, and within dipChange of the truth it would never call for another.
		c.fixed = max(c.fixed, min(dipChange*found, clamp(found, d.own.emptySync, dipChange*d.own.emptySync)))
	}
	believed := *c
	believed.fixed = max(c.fixed, found-margin)
	c.fixed = min(believed.fixed, max(d.found, c.fixed))
	d.found, d.repeatSoon = believed.fixed, believed.wait() > c.wait() && (c.fixed < dearSync || believed.fixed > dipChange*c.fixed)
}
