package upkeep

import (
	"errors"
	"time"

	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/ids"
)

const (
	// In a rush the index gets small steps, and each record earns it bytes that would
	// pay off what it owes over a span of records. That keeps its load even: trims
	// come in lumps, on every validator at once.
	indexStep   = 192 << 10
	largestStep = 4 << 20
	slowestStep = time.Second
	// largestFastRead bounds what a step reads back of a fast log, as records and not as they are stored.
	largestFastRead = 16 << 20
	// On a fast disk a step is what the log takes in stepTime, or it would be all sync and no bytes.
	// One that is late may be larger.
	stepTime, longestStepTime = 8 * time.Millisecond, 80 * time.Millisecond
	// On top of that, each record earns this many bytes. Its 6 in a flush are then written in
	// a third of the time to the next, which keeps restarts short.
	flushingPace = 20
	// Records are read for sealing this much faster than they arrive.
	readLead = 2

	// In spare time a step is about as large as one of the log's own syncs, so that a write
	// that lands behind it hardly notices, and no larger than this. It grows if merging falls behind.
	calmStep           = 32 << 10
	runsForALargerStep = 256

	// longestPause is how long the log waits for a full index.
	longestPause = 20 * time.Second
)

// indexing is the job that writes the ID index.
type indexing struct {
	payoff, perRecord   float64 // bytes earned by each record: for what is owed, and on top of that
	earned              float64 // bytes, since the last step
	recordBytes         int     // applied since the last step
	readBack            bool    // the last step read old records
	readSize, writeSize stepSize
	hurriedSize         stepSize
	steppedAt           time.Time
	runs                int

	// trimmedAt is when the trim point was first seen at the index trimPoint.
	trimPoint uint64
	trimmedAt time.Time

	roomAt time.Time
	rate   logRate
}

// logRate is what the log takes in a second.
type logRate struct {
	bytes, records       float64
	steadyBytes          float64 // over about the last minute
	newBytes, newRecords int     // since measuredAt
	measuredAt           time.Time
}

func (r *logRate) measure(now time.Time) {
	if seconds := now.Sub(r.measuredAt).Seconds(); seconds >= 0.5 {
		steady := r.steadyBytes + (float64(r.newBytes)/seconds-r.steadyBytes)*min(seconds/60, 1)
		*r = logRate{steadyBytes: steady, bytes: float64(r.newBytes) / seconds, records: float64(r.newRecords) / seconds, measuredAt: now}
	}
}

func (x *indexing) step(s *Situation) float64 {
	return s.outOfStep(min(max(indexStep, x.rate.bytes*stepTime.Seconds()), largestStep/2))
}

// IndexFullFor is how long the ID index has had no room for more keys.
func (u *Upkeep) IndexFullFor(now time.Time) time.Duration {
	if !u.index.Full() {
		return 0
	}
	return now.Sub(u.indexing.roomAt)
}

// IndexNeedsTheDisk reports whether the log should pause for the index. Nothing is applied while
// that is full, and each of its syncs would wait behind one of a catch-up, which takes seconds.
func (u *Upkeep) IndexNeedsTheDisk(now time.Time) bool {
	return u.index != nil && u.index.Full() && u.trouble == nil && u.IndexFullFor(now) < longestPause
}

func (u *Upkeep) indexDue(now time.Time, s *Situation) bool {
	if !u.mayWork(now, s) {
		return false
	}
	x, urgency, calm := &u.indexing, u.index.Urgency(), u.calm(now)
	switch {
	case urgency == ids.Idle || urgency == ids.Spare && (!calm || u.overrunsTurn(now, s) && !u.hurries):
		return false
	case urgency == ids.Pressing || calm || u.hurries:
		return true
	}
	return urgency == ids.Due && (x.writeDue(now, s) || x.readDue())
}

func (x *indexing) writeDue(now time.Time, s *Situation) bool {
	return x.earned >= x.step(s) || now.Sub(x.steppedAt) >= slowestStep
}

// readDue keeps reads of old records, which may be cold, as small as the writes.
func (x *indexing) readDue() bool {
	return x.recordBytes >= largestStep/2 || x.readBack && readLead*x.recordBytes >= indexStep
}

// dropIdleSavings leaves merges to go at the pace of spare time.
func (u *Upkeep) dropIdleSavings(now time.Time, s *Situation) {
	if u.index.Urgency() <= ids.Spare {
		u.indexing.recordBytes = 0
		u.indexing.forgoSavings(u.calm(now), s)
	}
}

// forgoSavings keeps bytes that were earned with nothing to write from being
// spent in one step, which would stall the disk.
func (x *indexing) forgoSavings(calm bool, s *Situation) {
	if x.earned = min(x.earned, x.step(s)); calm {
		x.earned = min(x.earned, leastStep)
	}
}

func (u *Upkeep) stepIndex(now time.Time, s *Situation) {
	x, index := &u.indexing, u.index
	calm := u.calm(now)
	budget := ids.Budget{Write: min(int(max(x.step(s), x.earned)), largestStep), Spare: calm}
	budget.ReadNew = max(indexStep, readLead*x.recordBytes)
	budget.Read = min(budget.ReadNew, max(indexStep, x.readSize.bytes()))
	if x.rate.bytes > fastLogRate { // a throttled disk may allow only a few steps a second
		budget.Write = int(min(max(x.step(s), x.earned), max(largestStep, x.rate.bytes*longestStepTime.Seconds())))
		budget.Read = max(budget.Read, min(x.recordBytes/2, largestFastRead))
	}
	// Steps are gentle while writes could notice them and nothing is falling behind.
	hurried := u.hurries
	gentle := calm && now.Sub(u.appliedAt) < quietAfter && index.Urgency() != ids.Pressing && !hurried
	switch {
	case hurried:
		budget.Read, budget.Write = max(x.hurriedSize.bytes(), indexStep), max(budget.Write, x.hurriedSize.bytes())
	case gentle:
		least := min(min(x.writeSize.bytes(), calmStep)*(1+x.runs/runsForALargerStep), indexStep)
		budget.Write, budget.Read = min(max(least, int(x.earned)), largestStep), x.readSize.bytes()
	case x.recordBytes == 0:
		budget.Read = max(budget.Read, x.readSize.bytes())
	case !calm && !x.writeDue(now, s) && index.Urgency() != ids.Pressing:
		budget.Write = 0
	}
	x.recordBytes, u.scrub.wentLast, u.checkpoints.wentLast = 0, false, false
	syncDelay, pastLog, early := s.SyncDelay, s.IndexPastLog, false
	var spent ids.Spent
	u.run("writing the ID index", func() (err error) {
		spent, err = index.Step(budget)
		if early = pastLog && errors.Is(err, batches.ErrNotApplied); early {
			return nil // nothing is wrong, and the records will come
		}
		return err
	}, func(ok bool) {
		ended := u.options.Now()
		took := ended.Sub(now)
		if spent.Written > 0 {
			syncDelay *= 2 // it waited for a sync of its own too
		}
		if hurried && spent.Read >= budget.Read {
			x.hurriedSize.fit(budget.Read, took, hurriedStep)
		} else if spent.Read >= budget.Read {
			x.readSize.fit(budget.Read, took, syncDelay)
		} else if gentle && spent.Written == budget.Write {
			x.writeSize.fit(budget.Write, took, syncDelay)
		}
		switch {
		case !ok || early:
			u.restUntil = ended.Add(troublePause)
		case gentle && spent != ids.Spent{}:
			u.rest(ended, took)
		}
		if x.readBack = spent.Read > 0; spent.Written == 0 {
			x.forgoSavings(calm, s)
		} else {
			x.earned, x.steppedAt = max(x.earned-float64(spent.Written), 0), ended
		}
	})
}
