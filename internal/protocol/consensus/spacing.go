package consensus

import (
	"math"
	"time"
)

const (
	// spacingGain is the gap for each unit of the time that uneven syncs cost.
	spacingGain = 2
	// spacingMemory is how long it takes to forget most of a stall.
	spacingMemory = time.Second
	// A throttle stalls for up to longestThrottle. More says nothing about one.
	longestThrottle = 100 * time.Millisecond
	maxSpacing      = 50 * time.Millisecond
	// unspacedBytes is enough that a sync's own cost no longer matters.
	unspacedBytes = 1 << 20
)

// spacing keeps syncs apart on a throttled disk, and does nothing on a steady one.
//
// A throttle passes requests at once until its quota is spent, and then stalls.
// Syncs that follow each other at once are then tiny, and spend the quota on the
// file system's journal. The sign of it is that sync times are uneven, so the gap
// from one start to the next follows their variance. See journal/capped-disks.md.
type spacing struct {
	started, finished time.Time
	// These sum over recent syncs, in seconds.
	count, sum, squares float64
}

func (s *spacing) start(now time.Time) { s.started = now }

func (s *spacing) finish(now time.Time) {
	took := min(now.Sub(s.started), longestThrottle).Seconds()
	kept := math.Exp(-now.Sub(s.finished).Seconds() / spacingMemory.Seconds())
	s.count, s.sum, s.squares = s.count*kept+1, s.sum*kept+took, s.squares*kept+took*took
	s.finished = now
}

// next is the earliest that the next sync should start.
func (s *spacing) next() time.Time {
	// How much longer than the mean is the sync that a write arrives in.
	excess := (s.squares - s.sum*s.sum/max(s.count, 1)) / spacingMemory.Seconds()
	return s.started.Add(min(time.Duration(spacingGain*excess*float64(time.Second)), maxSpacing))
}
