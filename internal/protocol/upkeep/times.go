package upkeep

import (
	"errors"
	"math"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

const (
	// New records are still in memory, so a step over them is short. It must keep up with any log.
	newTimesStep = 128 << 20
	// After a longer rest they would have left it, and the step that read them back would earn a longer rest still.
	newTimesRest = 200 * time.Millisecond
	// After a power cut the index lacks its newest blocks. In a rush each read of those waits behind a sync, so a
	// long step would keep the worker from the ID index until that was full, and nothing more could be applied.
	rushTimesStep = 512 << 10
	// Every validator makes those reads at once, as a trim reaches the records. So while writes arrive, a step that gets
	// through under coldBlocks is followed by a rest of coldRest times its length. Only the deletion of files waits.
	coldBlocks, coldRest = 64, 7
	// refillAfter is the least time between two passes over the log for blocks that the index lacks.
	refillAfter = time.Minute

	notingTimes = "noting the times of trimmed records"
)

// Times is what the index of times needs of a reader.Reader.
type Times interface {
	TimeIndex() *timeindex.Index
	TrimmedTimes(through uint64, maxBytes int) (*wire.TrimmedTimes, error)
}

// timing is the jobs that keep the index of times. One follows the end of the log. Another
// goes through what came before this process in spare time, and finds most of that indexed already.
type timing struct {
	newFrom              uint64
	oldFrom, oldThrough  uint64
	newStepAt, oldStepAt time.Time
	trimmedStepAt        time.Time
	oldStep              stepSize
	passBegan            time.Time
	warned               bool
}

func (u *Upkeep) keepsTimes(s *Situation) bool {
	return u.options.Times != nil && u.index != nil && !s.Replacing
}

func trimmedThrough(s *Situation) uint64 { return min(s.TrimPoint.Position, s.Applied.Position) }

func (u *Upkeep) trimmedTimesDue(now time.Time, s *Situation) bool {
	troubled := u.trouble != nil && u.troubledJob == notingTimes // which only a step ends, though a peer may have brought the times
	return u.keepsTimes(s) && (troubled || u.options.State.TrimmedTimes().GetThrough() < trimmedThrough(s)) && !now.Before(u.timing.trimmedStepAt)
}

// timesNoted reports whether the times of the records through a position are known.
func (u *Upkeep) timesNoted(position uint64) bool {
	return u.options.Times == nil || position <= u.options.State.TrimmedTimes().GetThrough()
}

// timesSaved reports whether a restart would know them too.
func (u *Upkeep) timesSaved(position uint64) bool {
	return u.options.Times == nil || position <= u.checkpoints.saved.Checkpoint.TrimmedTimes.GetThrough()
}

// noteTrimmedTimes goes before all other jobs, so that the checkpoint which saves a trim holds its times.
// If that takes several steps, as where the index lacks the records, it leaves them most of the time.
func (u *Upkeep) noteTrimmedTimes(now time.Time, s *Situation) {
	var times *wire.TrimmedTimes
	through, before := trimmedThrough(s), u.options.State.TrimmedTimes()
	maxBytes, writing := math.MaxInt, u.takesTurns(now)
	mayLack := u.timing.oldFrom <= u.timing.oldThrough
	if (!u.calm(now) || writing && mayLack) && !s.ShortOfSpace {
		maxBytes = rushTimesStep
	}
	var unreadable error
	u.run(notingTimes, func() error {
		times, unreadable = u.options.Times.TrimmedTimes(max(through, before.GetThrough()), maxBytes)
		if _, damaged := errors.AsType[*logstore.DamageError](unreadable); damaged {
			return nil // the log lists it for repair
		}
		return unreadable
	}, func(bool) {
		if u.options.State.TrimmedTimes() == before && times.Through > before.GetThrough() { // or else a peer's checkpoint has brought its own
			u.options.State.SetTrimmedTimes(times)
		}
		if ended := u.options.Now(); unreadable != nil {
			u.timing.trimmedStepAt = ended.Add(troublePause)
		} else if times.Through < through {
			rest := ended.Sub(now)
			if writing && times.Through < before.GetThrough()+coldBlocks*u.options.Times.TimeIndex().Block() {
				rest *= coldRest
			}
			u.timing.trimmedStepAt = ended.Add(rest)
		}
	})
}

func (u *Upkeep) newTimesDue(now time.Time, s *Situation) bool {
	if !u.keepsTimes(s) || !s.Running || s.ShortOfSpace {
		return false
	}
	t, index := &u.timing, u.options.Times.TimeIndex()
	if t.newFrom == 0 || t.oldFrom > t.oldThrough && now.Sub(t.passBegan) > refillAfter && index.Lacking() {
		t.oldFrom, t.oldThrough, t.passBegan = 1, s.Applied.Position/index.Block()*index.Block(), now
		t.newFrom = t.oldThrough + 1
	}
	return t.newFrom+index.Block() <= s.Applied.Position+1 && !now.Before(t.newStepAt)
}

// indexNewTimes rests after each step, so that it never keeps the worker from the other jobs.
func (u *Upkeep) indexNewTimes(now time.Time, s *Situation) {
	u.fillTimes(&u.timing.newFrom, s.Applied.Position, newTimesStep, func() {
		ended := u.options.Now()
		took := ended.Sub(now)
		u.timing.newStepAt = ended.Add(max(min(restRatio*took, newTimesRest), took, quietAfter))
	})
}

func (u *Upkeep) oldTimesDue(now time.Time, s *Situation) bool {
	t := &u.timing
	return t.oldFrom != 0 && t.oldFrom <= t.oldThrough && !now.Before(t.oldStepAt) && s.HasLeader &&
		u.mayReadOld(now, s) && !s.ShortOfSpace && u.index.Urgency() != ids.Pressing
}

// indexOldTimes reads from the disk, so its steps are short. It leaves the other jobs half of the spare time.
func (u *Upkeep) indexOldTimes(now time.Time, s *Situation) {
	step, syncDelay, quiet := u.timing.oldStep.bytes(), s.SyncDelay, now.Sub(u.appliedAt) >= quietAfter
	u.fillTimes(&u.timing.oldFrom, u.timing.oldThrough, step, func() {
		u.timing.oldStepAt = u.afterSpareStep(now, &u.timing.oldStep, syncDelay, quiet)
	})
}

// afterSpareStep fits a job's next step to the one that has just ended, and returns when that may begin.
func (u *Upkeep) afterSpareStep(began time.Time, step *stepSize, syncDelay time.Duration, quiet bool) time.Time {
	ended := u.options.Now()
	took := ended.Sub(began)
	if step.fit(step.bytes(), took, syncDelay); !quiet {
		u.rest(ended, took)
		took *= 2*restRatio + 1
	}
	return ended.Add(took)
}

// fillTimes takes one step, and moves from on. A failure is no trouble, since reads only get slower.
func (u *Upkeep) fillTimes(from *uint64, through uint64, maxBytes int, done func()) {
	index, next := u.options.Times.TimeIndex(), *from
	trimsSoon := retains(u.options.State.Cluster())
	var err error
	u.run("indexing times", func() error {
		index.ExpectTrims(trimsSoon)
		first := u.options.Log.Base().Position + 1
		next, err = index.Fill(max(next, first), through, maxBytes)
		if err = errors.Join(err, index.Prune(first)); errors.Is(err, disk.ErrFolderSync) {
			return err
		}
		return nil
	}, func(bool) {
		if *from = next; err != nil && !u.timing.warned {
			u.timing.warned = true
			u.options.Logger.Warn("some records are missing from the index of times, and will be added later", "error", err)
		}
		done()
	})
}
