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
	// UnspacedBytes is enough that a sync's own cost no longer matters.
	UnspacedBytes = 1 << 20
)

// Spacing keeps syncs apart on a throttled disk, and does nothing on a steady one.
//
// A throttle passes requests at once until its quota is spent, and then stalls.
// Syncs that follow each other at once are then tiny, and spend the quota on the
// file system's journal. The sign of it is that sync times are uneven, so the gap
// from one start to the next follows their variance. See journal/capped-disks.md.
type Spacing struct {
	started, finished time.Time
	bytes             float64
	bestRate          float64 // of late, in bytes a second
	// These sum over recent syncs, in seconds.
	count, sum, squares float64
}

// Start takes the time and the size of a sync.
func (s *Spacing) Start(now time.Time, bytes int) { s.started, s.bytes = now, float64(bytes) }

// Finish takes the time at which it ended.
func (s *Spacing) Finish(now time.Time) {
	took := max(now.Sub(s.started), time.Microsecond).Seconds()
	kept := math.Exp(-now.Sub(s.finished).Seconds() / spacingMemory.Seconds())
	// Time that its bytes account for is no sign of a throttle, which passes a large sync as quickly as a small one.
	s.bestRate = max(s.bestRate*kept, s.bytes/took, 1)
	took = min(took-s.bytes/s.bestRate, longestThrottle.Seconds())
	s.count, s.sum, s.squares = s.count*kept+1, s.sum*kept+took, s.squares*kept+took*took
	s.finished = now
}

// Next is the earliest that the next sync should start.
func (s *Spacing) Next() time.Time {
	// How much longer than the mean is the sync that a write arrives in.
	excess := (s.squares - s.sum*s.sum/max(s.count, 1)) / spacingMemory.Seconds()
	return s.started.Add(min(time.Duration(spacingGain*excess*float64(time.Second)), maxSpacing))
}
