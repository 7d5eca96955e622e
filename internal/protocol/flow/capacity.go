package flow

import (
	"cmp"
	"math"
	"time"
)

// capacity is what commits have shown of the cluster. It rests on one line,
//
//	commit delay = round trip + gap/2 + fixed delay + bytes at the disks / the disks' rate
//
// from which it takes the wait that is worth having, and the commit rate at that
// wait. So it does not depend on how much is being admitted. Times are in seconds.
type capacity struct {
	target float64
	trip   float64 // in which a majority can answer
	// leastTrip is the least of late. The rest is the noise of busy hosts.
	leastTrip float64
	fixed     float64 // what a sync takes however little it holds
	gap       float64 // between syncs, on a throttled disk
	spaced    float64 // what a sync takes of that gap, unless it stalls
	rate      float64 // bytes a second, at the wait that is worth having
	packed    float64 // the part of that rate that the disks are known to store, if nothing compresses
	// farthest is the longest round trip to an ingress in use, and writeBytes the size of the write that a typical byte is in.
	farthest, writeBytes float64
	limiting             bool
	disks                disks
	quota                quota
	standing             standing
	cores                cores
	stage                stage
	// slack is the part of the usual rate to give up, so that a validator can catch up.
	slack float64
	trial trial
	// bursting is set while a burst counts as demand. The load between bursts is thin, so only a very slow commit shows a limit.
	bursting bool
	// usual is the mean rate over the last queuedFor seconds with a queue, before any slack.
	usual, queuedFor float64
	// earned is the most burst room that commits have shown to be safe, in bytes.
	earned float64

	// proved is the highest commit rate of late that has lasted for a few turnarounds.
	proved float64

	recent, lasting sample
	// service is how long the recent commits would have taken at the wait that is worth having.
	service float64
	// steady is set while the queue is neither growing nor draining.
	steady bool
	// flooredFor is the seconds of commits for which the rate has been held at its floor.
	flooredFor float64
	// quickSince is when commits became far quicker than the slow syncs that are remembered.
	quickSince time.Time
}

// wait is the mean delay at the disks beyond which more would add little goodput.
// A longer wait spreads each sync's fixed cost over more bytes, so slow syncs are
// worth a longer one.
func (c *capacity) wait() float64 {
	// The slowest writes wait most of a gap besides, and the target is for them.
	return max(waitOfTarget*(c.target-gapOfTarget*c.gap), c.forSyncs())
}

// sync is the part of the fixed delay for which the disks are busy, and so the part that a longer queue saves.
func (c *capacity) sync() float64 { return min(c.fixed, cmp.Or(c.disks.slowestSync, c.fixed)) }

// forSyncs is the wait that the syncs call for, whatever the target.
func (c *capacity) forSyncs() float64 {
	// With no queue at all, a write waits for half a gap and then for its sync. A wait too close
	// to that would pass for a queue at any load. The writer knows at once, and a dip only later.
	least := c.gap/2 + leastSyncs*max(c.spaced, c.sync()) + 2*(c.fixed-c.sync())
	// A sync that leaves the disk free for part of the gap costs no goodput.
	worth := max(least, syncsOfWait*(c.sync()-c.gap/2-hostNoise))
	// The slowest syncs get no more than they need, since gateways stop waiting at last.
	return min(worth, slowSyncWait+2*c.fixed)
}

// aim is the wait that a rush is held to. It is shorter where little goodput is lost by that, or where distance takes
// much of the target, but never so short that noise fills it. A load that fits may have the whole wait, so a pause refuses nothing.
func (c *capacity) aim() float64 {
	if !c.limiting {
		return c.wait()
	}
	distance := c.trip + c.farthest
	short := min(max(leastAim, syncsOfAim*c.sync()), waitOfTarget*(c.target-max(distance-timerNoise, 0)))
	noise := min(c.transit(), noiseOfAim*(c.trip-c.leastTrip))
	if c.quota.rate > 0 { // the rate is steady, so a delay that comes and goes is no queue
		noise = c.transit()
	}
	return min(c.wait(), max(short+noise, c.forSyncs(), 2*c.gap, aimOfDistance*(distance-nearDistance), aimWrites*c.writeBytes/c.usable()))
}

// transit is the delay elsewhere that is not taken for a queue. Refusing writes would hardly shorten it.
func (c *capacity) transit() float64 {
	return clamp(c.disks.elsewhere, 0, stageWaits*waitOfTarget*c.target)
}

// distant reports whether round trips take much of the target.
func (c *capacity) distant() bool { return c.trip+c.farthest > roomyDistance*c.target }

// pauses is the part of the recent delay, beyond the transit, that comes and goes and is not the disks'.
// Between regions an entry passes through several hosts, and waits out the pauses of each at any load.
func (c *capacity) pauses() float64 {
	if !c.distant() || c.disks.delay == 0 || c.standing.longFor > 0 {
		return 0
	}
	return clamp(c.recent.delay()-max(c.standing.delay(), c.disks.delay)-c.transit(), 0, c.disks.elsewhere)
}

// capped reports whether the disks are quick and then stall, under a load so heavy that it closes the gap between syncs.
func (c *capacity) capped() bool {
	return c.gap > timerNoise && c.gap < c.quick() && c.gap*c.proved > cappedSync
}

// fast reports whether syncs cost so little that less than a wait keeps the disks busy.
func (c *capacity) fast() bool { return c.gap < hostNoise && syncsOfAim*c.sync() < c.wait() }

func (c *capacity) slowSyncs() bool { return c.wait() > 2*waitOfTarget*c.target }

// turnaround is about the longest that a commit takes in a rush.
func (c *capacity) turnaround() float64 { return c.trip + longestWaits*c.wait() }

// quick is the shortest time over which anything is averaged.
func (c *capacity) quick() float64 { return quickWaits * c.wait() }

// holdsBack reports whether commits are being kept under the usual rate.
func (c *capacity) holdsBack() bool { return c.slack > 0 && !c.trial.running }

// usable is the rate, or less if the cores, another stage, a quota or slack allow no more. Slack is a part of the usual
// rate, since the catch-up that it is for has slowed the cluster already.
func (c *capacity) usable() float64 {
	rate := min(c.rate, cmp.Or(c.cores.rate, c.rate), cmp.Or(c.stage.rate, c.rate), cmp.Or(c.quota.rate, c.rate))
	if c.holdsBack() {
		return min(rate, (1-c.slack)*cmp.Or(c.known(), c.rate))
	}
	return rate
}

// known is the rate that the cluster is known to manage, while the leader holds commits under it. Otherwise it is zero.
func (c *capacity) known() float64 {
	if c.holdsBack() {
		return cmp.Or(c.quota.rate, c.usual)
	}
	return c.quota.rate
}

// work is the bytes that commit in so many waits.
func (c *capacity) work(waits float64) float64 { return c.usable() * waits * c.aim() }

// queue is the bytes in flight when that much is at the disks.
func (c *capacity) queue(waits float64) float64 { return c.usable()*c.trip + c.work(waits) }

// used is the part of the disks' rate that is in use at a delay. It errs high, so
// that capacity errs low.
func (c *capacity) used(delay float64) float64 {
	return max(1-(c.fixed+timerNoise)/max(delay, timerNoise), 1/mostHeadroom)
}

// forgetSlowSyncs takes every commit. Averages that suit very slow syncs would outlast them by many seconds.
func (c *capacity) forgetSlowSyncs(now time.Time, delay float64) {
	// Until a dip has found them, they show only in how much time the recent commits span.
	switch slow := max(c.fixed, c.recent.busy/commitMemory-c.wait()); {
	case slow < slowSyncWait || delay > slow/leastSyncs:
		c.quickSince = time.Time{}
	case c.quickSince.IsZero():
		c.quickSince = now
	case now.Sub(c.quickSince).Seconds() > lullAfter:
		c.fixed, c.recent, c.service, c.steady = min(c.fixed, delay), sample{}, 0, false
	}
}

func (c *capacity) learn(s sample) {
	c.disks.onCommits(s, c)
	wait := c.aim()
	c.earned += earnedRoom * s.bytes
	c.lasting = c.lasting.plus(kept(s.busy, commitMemory*c.turnaround()), s)
	c.proved = max(c.proved*kept(s.busy, usualMemory), c.lasting.bytes/max(c.lasting.busy, commitMemory*c.turnaround()))
	memory := commitMemory * max(min(max(c.recent.delay(), s.delay()), wait), s.busy)
	part := kept(s.busy, max(memory, c.quick()))
	c.recent = c.recent.plus(part, s)
	c.service = part*c.service + s.busy*c.used(s.delay())/c.used(wait)
	if c.service == 0 {
		return
	}
	delay := c.recent.delay()
	if c.recent.busy > c.quick()/2 {
		c.fixed = min(c.fixed, delay)
	}

	// While the queue grows, commits lag what the disks have done, and Little's law
	// errs the other way. The rate moves only as far as they agree.
	byCommits := c.recent.bytes / c.service
	byLittle := c.recent.byteSeconds / max(c.trip+delay, timerNoise/10) / c.service
	least, most := min(byCommits, byLittle), max(byCommits, byLittle)
	if c.flooredFor += s.busy; c.rate > dipChange*leastRate || least > leastRate {
		c.flooredFor = 0
	}
	// A rate that stays at its floor has settled too, and only a dip can show that slow syncs put it there.
	// One at once would hide a leader's thin link, by emptying it, just as its followers are judging it.
	c.steady = max(most, c.rate) < dipChange*min(least, c.rate) || c.flooredFor > useMemory && most < dipChange*c.rate
	packed := min(c.recent.stored/c.recent.bytes, 1)
	if least > c.rate {
		c.packed = min(c.packed, packed)
	}
	c.packed = max(c.packed, packed*min(least/c.rate, 1))
	if !c.holdsBack() {
		c.queuedFor = clamp(c.queuedFor+math.Copysign(s.busy, delay-shortWaits*wait), timerNoise, usualMemory)
		c.usual = toward(cmp.Or(c.usual, c.rate), c.usable(), s.busy, c.queuedFor)
	}
	pauses := c.pauses()
	c.follow(s, delay-pauses, s.delay()-pauses, least, most)
}

// follow moves the rate toward what commits show, which is from least to most. The delays are the recent one and the latest.
func (c *capacity) follow(s sample, delay, latest, least, most float64) {
	wait, known := c.aim(), c.known()
	if c.transit() > hostNoise && (c.gap < c.quick()/2 || c.capped()) && max(latest, delay) < wait {
		// A delay elsewhere says nothing of how much more would commit, so more must be tried.
		least *= math.Pow(min(wait/delay, mostHeadroom), probeGain*min(c.transit()/delay, 1))
		most = max(most, least)
	}
	switch {
	case delay < wait && (c.holdsBack() || known > 0 && (least < c.rate || c.rate < known)):
		// It is the leader that holds commits back, so they cannot show that a fall, as from a checkpoint, is over.
		c.rate = max(c.rate, toward(c.rate, beyondProved*known, s.busy, c.turnaround()+max(c.disks.waryFor, 0)))
	case least > c.rate:
		if c.limiting && (c.capped() || c.disks.waryFor > 0) || c.quota.rate > 0 { // a cap or a link is quick until it is full
			least = clamp(beyondProved*c.proved, c.rate, least)
		}
		c.rate = toward(c.rate, least, s.busy, delay+timerNoise)
	case c.limiting && delay < wait && c.disks.delay > 0 && 2*c.disks.delay < delay: // a short delay, mostly elsewhere, is no queue
	case most < c.rate && delay > 2*c.fixed+c.gap+timerNoise && (!c.bursting || c.capped() || delay > slowedTurnarounds*c.turnaround()):
		// Only a queue shows a limit, and the longer the queue the more surely.
		evidence := math.Pow(min(delay/wait, 2), 1.5)
		c.rate = max(toward(c.rate, most, evidence*s.busy, wait), leastRate)
	}
}
