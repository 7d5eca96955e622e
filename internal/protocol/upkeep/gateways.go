package upkeep

import (
	"cmp"
	"errors"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// wantedFor is how long a voter goes on making files of gateways, after a search has lacked one.
const wantedFor = 7 * 24 * time.Hour

// inverting is the job that makes the files by which a search finds a gateway's blocks. A replica makes each as its part
// ends. They would take up to 2% of a voter's disk, so that makes them only in spare time, and only while searches
// want them. See journal/own-records.md.
type inverting struct {
	// recent follows the end of the log, and old goes through what came before.
	recent, old       timeindex.Inversion
	next              *timeindex.Inversion // one of those
	oldThrough        uint64
	passBegan, stepAt time.Time
	// missedAt is when a search last lacked a file, and missed says that no pass has begun since.
	missedAt time.Time
	missed   bool
	step     stepSize
	warned   bool
}

func (u *Upkeep) inversionDue(now time.Time, s *Situation) bool {
	u.inverting.next = u.nextInversion(now, s)
	return u.inverting.next != nil
}

func (u *Upkeep) nextInversion(now time.Time, s *Situation) *timeindex.Inversion {
	if !u.keepsTimes(s) || !s.Running || s.ShortOfSpace || u.timing.newFrom == 0 {
		return nil
	}
	v, index := &u.inverting, u.options.Times.TimeIndex()
	if index.Missed() {
		v.missedAt, v.missed = now, true
	}
	if !s.Replica && (v.missedAt.IsZero() || now.Sub(v.missedAt) > wantedFor) {
		return nil
	}
	if v.recent.From == 0 || v.missed && !v.old.Due(index, v.oldThrough) && now.Sub(v.passBegan) > refillAfter {
		v.recent.From = cmp.Or(v.recent.From, u.timing.newFrom)
		v.old, v.oldThrough = timeindex.Inversion{From: 1}, index.PartStart(v.recent.From)-1
		v.passBegan, v.missed = now, false
	}
	if now.Before(v.stepAt) || u.index.Urgency() == ids.Pressing {
		return nil
	}
	spare := s.HasLeader && u.mayWork(now, s) && u.calm(now) && !s.Behind
	switch {
	case (spare || s.Replica) && v.recent.Due(index, u.timing.newFrom-1):
		return &v.recent
	case spare && v.old.Due(index, v.oldThrough):
		return &v.old
	}
	return nil
}

// invert takes one step. A failure is no trouble, since searches only get slower.
func (u *Upkeep) invert(now time.Time, s *Situation) {
	v, next, index := &u.inverting, u.inverting.next, u.options.Times.TimeIndex()
	step, syncDelay, quiet := v.step.bytes(), s.SyncDelay, now.Sub(u.appliedAt) >= quietAfter
	following := s.Replica && next == &v.recent
	if following {
		step = rushTimesStep
	}
	var err error
	u.run("indexing gateways", func() error {
		if err = next.Step(index, u.options.Log.Base().Position+1, step); errors.Is(err, disk.ErrFolderSync) {
			return err
		}
		return nil
	}, func(bool) {
		if err != nil && !v.warned {
			v.warned = true
			u.options.Logger.Warn("some records are missing from the index of gateways, and will be added once a search needs them", "error", err)
		}
		if following {
			ended := u.options.Now()
			v.stepAt = ended.Add(ended.Sub(now))
		} else {
			v.stepAt = u.afterSpareStep(now, &v.step, syncDelay, quiet)
		}
	})
}
