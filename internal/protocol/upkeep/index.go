package upkeep

import (
	"time"

	"github.com/weirlog/weir/internal/storage/ids"
)

const (
	// In a rush the index gets small steps, and a part of the log's bytes that would
	// pay off what it owes over payoffBytes of log. That keeps its load even: trims
	// come in lumps, on every validator at once.
	indexStep   = 192 << 10
	payoffBytes = 256 << 20
	leastShare  = 0.02 // flushes a table before the next is full
	largestStep = 4 << 20
	slowestStep = time.Second
)

// indexing is the job that writes the ID index.
type indexing struct {
	share     float64
	earned    float64 // bytes, since the last step
	steppedAt time.Time
	roomAt    time.Time
}

// IndexFullFor is how long the ID index has had no room for more keys.
func (u *Upkeep) IndexFullFor(now time.Time) time.Duration {
	if !u.index.Full() {
		return 0
	}
	return now.Sub(u.indexing.roomAt)
}

func (u *Upkeep) indexDue(now time.Time, s *Situation) bool {
	if !u.mayWork(now, s) {
		return false
	}
	x, urgency := &u.indexing, u.index.Urgency()
	switch {
	case urgency == ids.Idle || urgency == ids.Spare && s.Rush:
		// Bytes saved up meanwhile would be spent in one step, and stall the disk.
		x.earned = min(x.earned, indexStep)
		return false
	case urgency == ids.Pressing || !s.Rush:
		return true
	}
	return urgency == ids.Due && (x.earned >= indexStep || now.Sub(x.steppedAt) >= slowestStep)
}

func (u *Upkeep) stepIndex(now time.Time, s *Situation) {
	x, index := &u.indexing, u.index
	spare, pressing := !s.Rush, index.Urgency() == ids.Pressing
	// On a fast disk a step of the usual size would be all sync and no bytes.
	step := min(max(indexStep, int(x.earned)), largestStep)
	u.scrub.wentLast = false
	var written int
	u.run("writing the ID index", func() (err error) {
		written, err = index.Work(step, spare)
		return err
	}, func(ok bool) {
		ended := u.options.Now()
		switch {
		case !ok:
			u.restUntil = ended.Add(troublePause)
		case written == 0:
			return
		case spare && !pressing && x.earned > 0:
			u.rest(ended, ended.Sub(now))
		}
		x.earned, x.steppedAt = max(x.earned-float64(written), 0), ended
	})
}
