package upkeep

import (
	"math"
	"time"

	"github.com/weirlog/weir/internal/storage/ids"
)

const (
	// The scrub reads no more than it needs: this many bytes a second, or the log
	// in a day if that is more, and on top of that twice what the log takes in.
	leastScrubRate = 8 << 20
	scrubPass      = 24 * time.Hour
	scrubLead      = 2
	// scrubSavings is how long it may save that allowance up.
	scrubSavings = 50 * time.Millisecond

	// A step may hold the disk for longStep. Before any has been slow, one may read firstCeiling bytes.
	longStep       = 250 * time.Millisecond
	firstCeiling   = 64 << 10
	ceilingDoubles = time.Minute
)

// ceiling limits what a step reads, beyond its lead over the writes, to what the disk can give.
// Steps through the page cache are quick at any size, so without it they would grow
// until the first one beyond the cache held a slow disk for seconds.
type ceiling struct {
	bytes float64
	setAt time.Time
}

func (c ceiling) at(now time.Time) int {
	return int(min(c.bytes*math.Exp2(now.Sub(c.setAt).Seconds()/ceilingDoubles.Seconds()), largestStep))
}

// scrub is the job that reads the log to find damage before anyone needs the entry.
type scrub struct {
	cursor uint64
	// begun is false until the first pass. That starts anywhere, or frequent restarts
	// would keep the oldest entries from being read. So it is not a full one.
	begun, full bool
	passedAt    time.Time // when the last full pass ended, or the validator started

	applied           int // bytes, since the last step
	steppedAt, nextAt time.Time
	size              stepSize
	ceiling           ceiling
	// wentLast is set if no step of the index has come since the scrub's last.
	wentLast bool
}

// ScrubAge is the time since the scrub last finished reading the whole log, or
// since the validator started if it has not yet.
func (u *Upkeep) ScrubAge(now time.Time) time.Duration { return now.Sub(u.scrub.passedAt) }

// scrubDue takes turns with the index, whose merges could otherwise use all the spare time.
func (u *Upkeep) scrubDue(now time.Time, s *Situation) bool {
	if !u.mayWork(now, s) || !u.calm(now) || s.Behind || now.Before(u.scrub.nextAt) {
		return false
	}
	urgency := u.index.Urgency()
	return urgency == ids.Idle || urgency != ids.Pressing && !u.scrub.wentLast
}

func (u *Upkeep) stepScrub(now time.Time, s *Situation) {
	c, log := &u.scrub, u.options.Log
	if !c.begun {
		base := log.Base().Index
		c.begun, c.cursor = true, base+u.options.Random.Uint64N(log.Last().Index-base+1)
		c.ceiling = ceiling{firstCeiling, now}
	}
	rate := max(leastScrubRate, float64(log.Bytes())/scrubPass.Seconds())
	allowed := min(int(rate*min(now.Sub(c.steppedAt), scrubSavings).Seconds()), c.ceiling.at(now)) + scrubLead*c.applied
	bytes, cursor, writing := max(min(c.size.bytes(), allowed), leastStep), c.cursor, now.Sub(u.appliedAt) < quietAfter
	c.applied, c.steppedAt, c.wentLast = 0, now, true
	syncDelay := s.SyncDelay
	u.run("scrubbing the log", func() error { return log.Scrub(&cursor, bytes) }, func(ok bool) {
		ended := u.options.Now()
		took := ended.Sub(now)
		c.size.fit(bytes, took, syncDelay)
		if took > max(longStep, 2*syncDelay) {
			c.ceiling = ceiling{max(float64(bytes)*longStep.Seconds()/took.Seconds(), leastStep), ended}
		}
		if writing {
			u.rest(ended, took)
		} else {
			c.nextAt = ended.Add(took) // readers need the disk too
		}
		switch c.cursor = cursor; {
		case !ok:
			c.nextAt = ended.Add(troublePause)
		case cursor == 0 && c.full:
			c.passedAt, c.nextAt = ended, ended.Add(max(took, inspectEvery))
		case cursor == 0:
			c.full = true
		}
	})
}
