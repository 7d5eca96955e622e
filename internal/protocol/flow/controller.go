// Package flow holds the laws of flow control. The leader's Controller takes
// commits and reports of demand, and gives out credit and the fair rate. Each
// ingress's Gate applies those to gateways. All of it is pure logic, counted in the
// records' own bytes, and knows nothing of disks or of a configured capacity.
package flow

import (
	"cmp"
	"math"
	"time"
)

const (
	// stepEvery is how often the Controller steers.
	stepEvery = 10 * time.Millisecond
	// statusMemory smooths the commit rate on the status page, in seconds.
	statusMemory = 0.5
)

// Controller is driven by the leader, for one term. From commits it learns the
// cluster's capacity, and so how long a queue is worth having. Credit holds the queue
// to that at once, and the fair rate then brings demand down to what commits.
type Controller struct {
	pipeline pipeline
	capacity capacity
	dip      dip
	load     load
	pressure pressure
	fair     fairRate
	// usualFair is the fair rate over the time that gateways' use is remembered.
	usualFair float64
	claims    []*Claim

	// paced is the bytes that may be proposed while the cluster gives slack.
	paced float64
	// stalledAt ended the last stall. A long gap that begins before slowUntil is no stall.
	stalledAt, slowUntil time.Time

	lastDelay time.Duration
	writeRate float64

	steppedAt time.Time
	// Since that step.
	reported Report
	writes   int
}

// Figures is what a Controller has found. Every grant carries them, so the next leader can start from them.
type Figures struct {
	// Window is the bytes that commit in a Horizon, which is about the longest wait in a rush.
	Window  float64
	Horizon time.Duration
	// Fixed is the part of the commit delay that syncs take however little they hold.
	Fixed time.Duration
	// FairRate is in bytes a second, for a gateway of weight 1. Zero is no limit.
	FairRate   float64
	WriteBytes float64
}

// New starts from the last leader's figures, if any, and from the time that this
// leader's first, empty entry spent at the disks.
func New(now time.Time, target, firstSync time.Duration, last Figures) *Controller {
	c := &Controller{
		capacity: capacity{target: target.Seconds(), fixed: cmp.Or(last.Fixed, firstSync).Seconds(), rate: startRate},
		fair:     fairRate(last.FairRate), usualFair: last.FairRate, steppedAt: now,
	}
	c.load.writeBytes = cmp.Or(last.WriteBytes, TypicalWrite)
	c.load.heavyBytes = c.load.writeBytes
	// Slow syncs lengthen the queue in time, and must not multiply a guess in bytes.
	c.capacity.rate *= min(1, startWait/c.capacity.wait())
	if last.Window > 0 && last.Horizon > 0 {
		c.capacity.rate = last.Window / last.Horizon.Seconds()
		c.capacity.earned, c.dip.knownAt, c.dip.knownRate = math.Inf(1), now, c.capacity.rate
	}
	if c.fair > 0 {
		c.load.wanted, c.load.following = c.capacity.rate, 1
	}
	return c
}

// Figures returns the present ones.
func (c *Controller) Figures() Figures {
	return Figures{
		Window: c.capacity.usable() * c.capacity.horizon(), Horizon: duration(c.capacity.horizon()), Fixed: duration(c.capacity.fixed),
		FairRate: float64(c.fair), WriteBytes: c.load.writeBytes,
	}
}

// Delay is the recent mean time from proposal to commit.
func (c *Controller) Delay() time.Duration {
	return duration(c.capacity.trip + c.capacity.recent.delay())
}

// Room is how many more bytes may be proposed now. The rest wait at the leader.
func (c *Controller) Room() int {
	switch {
	case c.dip.running():
		return int(c.dip.limit) - c.pipeline.bytes
	case c.capacity.slack:
		return int(c.paced)
	}
	return math.MaxInt
}

// OnPropose takes an entry with so many bytes of records.
func (c *Controller) OnPropose(now time.Time, bytes int) {
	c.pipeline.change(now, 1, bytes)
	c.paced = max(c.paced-float64(bytes), -c.capacity.work(1))
}

// Commit is one committed entry.
type Commit struct {
	Writes, Bytes int
	// SquaredBytes is the sum of the squares of its writes' sizes.
	SquaredBytes float64
	ProposedAt   time.Time
}

// OnCommits takes the entries that have just committed together.
func (c *Controller) OnCommits(now time.Time, commits []Commit) {
	var s sample
	for _, e := range commits {
		c.pipeline.change(now, -1, -e.Bytes)
		c.load.measureSizes(e, &c.capacity)
		c.lastDelay, c.writes = now.Sub(e.ProposedAt), c.writes+e.Writes
		s.bytes += float64(e.Bytes)
		s.byteDelay += float64(e.Bytes) * max(c.lastDelay.Seconds()-c.capacity.trip, 0)
	}
	s.busy, s.byteSeconds = c.pipeline.busy, c.pipeline.byteSeconds
	c.pipeline.busy, c.pipeline.byteSeconds = 0, 0
	// One long gap is a stall, and what it held up says nothing of capacity. Another soon after is a slower disk.
	if s.busy > slowedHorizons*c.capacity.horizon() {
		c.stalledAt = time.Time{}
		if now.Add(-duration(s.busy)).After(c.slowUntil) {
			c.stalledAt, c.dip.limit = now, 0
		}
		if until := now.Add(duration(stallSpacing * s.busy)); until.After(c.slowUntil) {
			c.slowUntil = until
		}
	}
	switch {
	case s.bytes == 0 || commits[0].ProposedAt.Before(c.stalledAt):
	case c.dip.running():
		c.dip.learn(now, commits[0].ProposedAt, s, &c.capacity)
	default:
		if c.dip.found == 0 { // the first entry may have met a disk that was busy with other work
			c.capacity.fixed = min(c.capacity.fixed, s.delay())
		}
		c.capacity.learn(s)
		c.dip.startIfDue(now, &c.capacity)
	}
}

// OnReport takes an ingress's report.
func (c *Controller) OnReport(from *Claim, r Report) {
	from.demand, from.fullness = from.demand+float64(r.Wanted), r.Fullness
	c.reported.Wanted += r.Wanted
	c.reported.Starved += r.Starved
	c.reported.Heavy += r.Heavy
}

// Situation is what the leader knows beyond commits and reports.
type Situation struct {
	// Claims are those of the open sessions. Credit reads them until the next call.
	Claims []*Claim
	// RoundTrip is the time in which a majority can answer.
	RoundTrip time.Duration
	// SyncGap is how far apart the validators keep their syncs.
	SyncGap time.Duration
	// Oldest is how long the oldest uncommitted entry has waited.
	Oldest time.Duration
	// Stopped is set while no credit is given at all, and Slack while a validator needs room to catch up.
	Stopped, Slack bool
}

// Advance takes the situation, and a step if one is due. It reports whether it took one.
func (c *Controller) Advance(now time.Time, s Situation) (stepped bool) {
	c.claims, c.capacity.slack, c.capacity.trip = s.Claims, s.Slack, s.RoundTrip.Seconds()
	c.capacity.gap = s.SyncGap.Seconds()
	if now.Sub(c.steppedAt) < stepEvery {
		return false
	}
	elapsed, reported := now.Sub(c.steppedAt).Seconds(), c.reported
	c.writeRate = toward(c.writeRate, float64(c.writes)/elapsed, elapsed, statusMemory)
	c.steppedAt, c.reported, c.writes = now, Report{}, 0
	c.paced = min(c.paced+c.capacity.usable()*elapsed, 2*c.capacity.usable()*stepEvery.Seconds())
	c.load.measure(elapsed, &c.capacity, reported, c.claims)
	c.load.waited = s.Oldest.Seconds()
	if !s.Stopped {
		c.steer(elapsed, reported)
	}
	return true
}

// steer takes the reports of some seconds.
func (c *Controller) steer(elapsed float64, reported Report) {
	step := min(elapsed, 2*stepEvery.Seconds())
	if c.dip.running() {
		return // the queue is the leader's own doing
	}
	c.pressure.step(step, &c.capacity, &c.load, reported, c.fair > 0)
	standing := c.pressure.level >= overloaded
	switch {
	case c.fair > 0:
		c.usualFair = math.Exp(toward(math.Log(c.usualFair), math.Log(float64(c.fair)), step, useMemory))
		// A burst or a stall says nothing of shares.
		if (standing || c.pressure.spike < burstSpike) && c.load.waited < slowedHorizons*c.capacity.horizon() {
			c.fair.steer(step, &c.capacity, &c.load, float64(reported.Starved)/elapsed, c.pressure.level)
		}
	case standing && (max(c.load.waited, c.lastDelay.Seconds()) > c.capacity.trip+c.capacity.wait()/2 || c.load.fullness > targetFullness):
		c.usualFair = firstFairRate * c.capacity.rate
		c.fair = fairRate(c.usualFair)
	default:
		// Where commits are quick, a long queue only shows that capacity is more than was thought.
		c.pressure.level = min(c.pressure.level, overloaded)
	}
}
