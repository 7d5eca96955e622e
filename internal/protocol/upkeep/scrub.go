package upkeep

import (
	"errors"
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
	// The ID index gets at most every other step: this many bytes a second, or all
	// of it in a day if that is more, with a pause between passes.
	leastIDScrubRate = 1 << 20
	idScrubPause     = 2 * time.Second
	// scrubSavings is how long it may save that allowance up.
	scrubSavings = 50 * time.Millisecond

	// A step may hold the disk for longStep. Before any has been slow, one may read firstCeiling bytes.
	longStep       = 250 * time.Millisecond
	firstCeiling   = 64 << 10
	ceilingDoubles = time.Minute
)

// ceiling limits what a step reads at once to what the disk can give.
// Steps through the page cache are quick at any size, so without it they would grow
// until the first one beyond the cache held a slow disk for seconds.
type ceiling struct {
	bytes float64
	setAt time.Time
}

func (c ceiling) at(now time.Time) int {
	return int(min(c.bytes*math.Exp2(now.Sub(c.setAt).Seconds()/ceilingDoubles.Seconds()), largestStep))
}

// scrub is the job that reads the log and the ID index, to find damage while peers can still mend it.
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

	idCursor  ids.ScrubCursor
	idSize    stepSize
	idsNextAt time.Time
	idsTurn   bool
}

// ScrubAge is the time since the scrub last finished reading the whole log, or
// since the validator started if it has not yet.
func (u *Upkeep) ScrubAge(now time.Time) time.Duration { return now.Sub(u.scrub.passedAt) }

// dropPausedLead keeps what was written during a pause from being made up for in one step.
func (u *Upkeep) dropPausedLead(now time.Time, s *Situation) {
	if c := &u.scrub; !u.calm(now) || s.Behind || c.cursor == 0 && now.Before(c.nextAt) {
		c.applied = 0
	}
}

// scrubDue takes turns with the index, whose merges could otherwise use all the spare time.
func (u *Upkeep) scrubDue(now time.Time, s *Situation) bool {
	if !u.mayReadOld(now, s) || now.Before(u.scrub.nextAt) {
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
		c.idCursor.Position = u.options.Random.Uint64N(u.index.Covered() + 1)
	}
	if c.wentLast = true; c.idsTurn && !now.Before(c.idsNextAt) {
		u.scrubIDs(now, s)
		return
	}
	rate := max(leastScrubRate, float64(log.Bytes())/scrubPass.Seconds())
	ceiling := c.ceiling.at(now)
	allowed := min(int(rate*min(now.Sub(c.steppedAt), scrubSavings).Seconds()), ceiling) + scrubLead*c.applied
	left, cursor := max(min(c.size.bytes(), allowed), leastStep), c.cursor
	c.applied, c.steppedAt, c.idsTurn = 0, now, true
	u.runScrub(now, s, "scrubbing the log", &c.size, func() (int, bool, error) {
		piece := min(left, ceiling)
		left -= piece
		err := log.Scrub(&cursor, piece)
		return piece, left > 0 && cursor != 0, err
	}, func(ended time.Time, ok bool) {
		switch c.cursor = cursor; {
		case !ok:
			c.nextAt = ended.Add(troublePause)
		case cursor == 0 && c.full:
			c.passedAt, c.nextAt = ended, ended.Add(max(ended.Sub(now), inspectEvery))
		case cursor == 0:
			c.full = true
		}
	})
}

// scrubIDs only marks what is damaged. The index rebuilds that from the log, or the validator fetches it.
func (u *Upkeep) scrubIDs(now time.Time, s *Situation) {
	c, index := &u.scrub, u.index
	rate := max(leastIDScrubRate, float64(index.Stats().Bytes)/scrubPass.Seconds())
	// The log's scrub rests between its passes, so a step may make up for such a rest.
	bytes, cursor := max(min(c.idSize.bytes(), c.ceiling.at(now), int(2*rate*inspectEvery.Seconds())), leastStep), c.idCursor
	c.idsTurn = false
	var read int
	var damage error
	u.runScrub(now, s, "scrubbing the ID index", &c.idSize, func() (_ int, _ bool, err error) {
		if read, err = index.Scrub(&cursor, bytes); errors.Is(err, ids.ErrDamaged) {
			damage, err = err, nil
		}
		return read, false, err
	}, func(ended time.Time, ok bool) {
		if damage != nil {
			u.options.Logger.Warn("found damage in the ID index, and will repair it", "error", damage)
		}
		c.idCursor, c.idsNextAt = cursor, now.Add(time.Duration(float64(read)/rate*float64(time.Second)))
		if !ok || cursor.Position == 0 {
			c.idsNextAt = ended.Add(idScrubPause)
		}
	})
}

// runScrub reads piece after piece while there are more, and stops early if the disk turns out
// slow. It fits the next steps to how long this one takes, and rests after it.
func (u *Upkeep) runScrub(now time.Time, s *Situation, what string, size *stepSize, readPiece func() (bytes int, more bool, err error), done func(ended time.Time, ok bool)) {
	c, syncDelay, writing := &u.scrub, s.SyncDelay, now.Sub(u.appliedAt) < quietAfter
	var (
		total, bytes int
		more         bool
		began        = now
		onRead       func(ok bool)
	)
	read := func() (err error) {
		bytes, more, err = readPiece()
		return err
	}
	onRead = func(ok bool) {
		ended := u.options.Now()
		if took := ended.Sub(began); took > max(longStep, 2*syncDelay) {
			c.ceiling = ceiling{max(float64(bytes)*longStep.Seconds()/took.Seconds(), leastStep), ended}
		}
		took := ended.Sub(now)
		if total, began = total+bytes, ended; ok && more && took < longStep {
			u.run(what, read, onRead)
			return
		}
		size.fit(total, took, syncDelay)
		if writing {
			u.rest(ended, took)
		} else {
			c.nextAt = ended.Add(took) // readers need the disk too
		}
		done(ended, ok)
	}
	u.run(what, read, onRead)
}
