package consensus

import (
	"math"
	"time"
)

const (
	// A sync has stalled if it follows a quick one, and takes so much longer than is usual for
	// its size. Slow ones in a row are a slower disk.
	leastStall = 30 * time.Millisecond
	// A throttle stalls again and again. A stall with no other so shortly before it says nothing.
	stallsWithin = time.Second
	// Each such stall widens the gap by a step. Without them it halves in gapHalfLife.
	gapStep     = 10 * time.Millisecond
	widestGap   = 60 * time.Millisecond
	gapHalfLife = 4 * time.Second
	// usualMemory is how long it takes to forget most of what syncs were like.
	usualMemory = time.Second
	// UnspacedBytes is enough that a sync's own cost no longer matters.
	UnspacedBytes = 1 << 20
)

// Spacing keeps syncs apart on a throttled disk, and does nothing on a steady one.
//
// A throttle passes requests at once until its quota is spent, and then stalls.
// Syncs that follow each other at once are then tiny, and spend the quota on the
// file system's journal. Evenly spaced syncs that stay within the quota never stall.
// See journal/capped-disks.md.
type Spacing struct {
	started, finished, stalled time.Time
	gap                        time.Duration
	wasQuick                   bool

	bytes    float64
	bestRate float64 // of late, in bytes a second
	// These sum over recent syncs. sum is the seconds that their bytes do not account for.
	count, sum float64
}

// Start takes the time and the size of a sync.
func (s *Spacing) Start(now time.Time, bytes int) { s.started, s.bytes = now, float64(bytes) }

// Finish takes the time at which it ended.
func (s *Spacing) Finish(now time.Time) {
	elapsed, took := now.Sub(s.finished).Seconds(), max(now.Sub(s.started), time.Microsecond).Seconds()
	kept := math.Exp(-elapsed / usualMemory.Seconds())
	// Time that its bytes account for is no sign of a throttle, which passes a large sync as quickly as a small one.
	s.bestRate = max(s.bestRate*kept, s.bytes/took, 1)
	took -= s.bytes / s.bestRate
	s.count, s.sum, s.finished = s.count*kept+1, s.sum*kept+took, now

	s.gap = time.Duration(float64(s.gap) * math.Exp2(-elapsed/gapHalfLife.Seconds()))
	if s.wasQuick && took-s.sum/s.count >= leastStall.Seconds() {
		if now.Sub(s.stalled) < stallsWithin {
			s.gap = min(s.gap+gapStep, widestGap)
		}
		s.stalled = now
	}
	s.wasQuick = now.Sub(s.started) < leastStall/2
}

// Gap is the least time from the start of one sync to that of the next.
func (s *Spacing) Gap() time.Duration { return s.gap }

// Next is the earliest that the next sync should start.
func (s *Spacing) Next() time.Time { return s.started.Add(s.gap) }
