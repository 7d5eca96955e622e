package upkeep

import (
	"cmp"
	"errors"
	"time"
)

const (
	inspectEvery = 250 * time.Millisecond
	// leastHold is how much trimmed log a validator keeps for a peer that is
	// catching up, unless the retention is larger.
	leastHold = 1 << 30
)

// inspections is the job that removes what the disk need no longer hold.
type inspections struct {
	endedAt  time.Time
	logBytes int64
	// unsealedBytes is the size of the trimmed files whose IDs are not yet sealed.
	unsealedBytes int64
	// damagedAt is when the log was first found to hold entries that await repair, or zero if it holds none.
	damagedAt time.Time
	// asideDropped is set once the files that the log store set aside are gone.
	asideDropped bool
	// wantsTrim is an index that waits for a checkpoint and sealed IDs, or zero.
	wantsTrim uint64
	// wantsTimes is a position whose file waits for a checkpoint with the times of its records, or zero.
	wantsTimes      uint64
	rotatedAt       time.Time
	rotatedPosition uint64
}

// LogDamaged reports whether the last inspection left entries that await repair.
func (u *Upkeep) LogDamaged() bool { return !u.inspections.damagedAt.IsZero() }

// LogDamagedFor is how long that has been so.
func (u *Upkeep) LogDamagedFor(now time.Time) time.Duration {
	return now.Sub(cmp.Or(u.inspections.damagedAt, now))
}

func (u *Upkeep) inspectionDue(now time.Time, _ *Situation) bool {
	return now.Sub(u.inspections.endedAt) >= inspectEvery
}

// inspect trims what it may and refills the reserve.
// It goes ahead of all other upkeep, so the wait for the next starts at its end,
// and its failure delays nothing else.
func (u *Upkeep) inspect(now time.Time, s *Situation) {
	i, log := &u.inspections, u.options.Log
	dropAside := s.MayDropAside && !i.asideDropped
	trimThrough := u.trimmable(now, s)
	onPeersWord := trimThrough != 0 && trimThrough > u.SavedTrim()
	if u.index != nil {
		stats := u.index.Stats()
		u.indexing.payoff, u.indexing.runs = float64(stats.BytesOwed)/float64(u.index.Span()), stats.Runs
	}
	u.run("inspecting the log", func() (err error) {
		switch {
		case onPeersWord:
			err = log.TrimAndNote(trimThrough)
		case trimThrough != 0:
			err = log.TrimThrough(trimThrough)
		default:
			err = log.FinishTrim()
		}
		if err == nil && dropAside {
			err = log.DropAside()
		}
		return errors.Join(err, u.options.Reserve.Refill())
	}, func(ok bool) {
		i.endedAt, i.logBytes = u.options.Now(), log.Bytes()
		if i.damagedAt = cmp.Or(i.damagedAt, i.endedAt); len(log.Damaged()) == 0 {
			i.damagedAt = time.Time{}
		}
		i.asideDropped = i.asideDropped || ok && dropAside
		u.options.Trimmed()
	})
	u.rotateForAge(now, s)
}

// rotateForAge closes the active segment now and then, since only a closed one
// can expire.
func (u *Upkeep) rotateForAge(now time.Time, s *Situation) {
	i, seconds := &u.inspections, u.options.State.Cluster().GetRetainSeconds()
	if seconds == 0 || now.Sub(i.rotatedAt).Seconds() < max(float64(seconds)/8, 1) || s.Applied.Position == i.rotatedPosition {
		return
	}
	if s.Running && !s.Stalled && !s.ShortOfSpace {
		i.rotatedAt, i.rotatedPosition = now, s.Applied.Position
		u.options.Rotate()
	}
}

// trimmable returns the index through which the local log may go now, or zero.
// Segments go only once the IDs in them are sealed and a checkpoint is past them.
// It must hold the trim and their times too, or a restart could take them for lost. Only a disk that may
// have no room for the trim's entry acts on a peer's word, and keeps a note of that.
func (u *Upkeep) trimmable(now time.Time, s *Situation) (through uint64) {
	limit := min(s.TrimPoint.Index, s.Applied.Index)
	if u.inspections.wantsTrim, u.inspections.wantsTimes, u.inspections.unsealedBytes = 0, 0, 0; !s.Running || limit <= u.options.Log.Base().Index {
		return 0
	}
	sealed, segments := u.index.Sealed(), u.options.Log.Segments()
	var past int64 // bytes below the trim point
	for i, segment := range segments {
		if segment.Closed.IsZero() || segment.Last.Index > limit {
			segments = segments[:i]
			break
		}
		if past += segment.Bytes; segment.Last.Position > sealed {
			u.inspections.unsealedBytes += segment.Bytes
		}
	}
	u.index.Seal(u.sealAtOnceThrough(now, s))
	for _, segment := range segments {
		last := segment.Last
		held := last.Index > s.NeededByPeers && past <= max(u.options.State.Cluster().RetainBytes, leastHold) && !s.ShortOfSpace
		past -= segment.Bytes
		switch {
		case last.Position > sealed || last.Index > u.Checkpointed():
			u.inspections.wantsTrim = last.Index
		case held || last.Index > u.SavedTrim() && !s.ShortOfSpace || !u.timesNoted(last.Position):
		case u.timesSaved(last.Position):
			through = last.Index
		default:
			if u.inspections.wantsTimes = last.Position; s.ShortOfSpace && u.checkpoints.failed { // only the deletion can make room
				through = last.Index
			}
		}
	}
	return through
}
