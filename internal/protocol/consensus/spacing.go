package consensus

import (
	"math"
	"time"
)

const (
	// A sync has stalled if it takes so much longer than the last, and than its bytes account for,
	// and the last was quick or within the gap. Slow ones in a row are a slower disk.
	leastStall = 30 * time.Millisecond
	// A throttle stalls again and again. A stall with no other so shortly before it says nothing.
	stallsWithin = time.Second
	// Each such stall widens the gap by a step. Without them it halves in gapHalfLife.
	gapStep     = 10 * time.Millisecond
	widestGap   = 55 * time.Millisecond
	gapHalfLife = 4 * time.Second
	// Syncs that outlast the gap do not show that it is needless, so it then halves more slowly.
	untriedHalfLife = 30 * time.Second
	// usualMemory is how long it takes to forget most of what syncs were like.
	usualMemory = time.Second
	// Stalls that end within quotaSpan of each other show a quota, once they have done so for that long in all.
	quotaSpan = 300 * time.Millisecond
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
	gap, lasted                time.Duration

	bytes              float64
	meanRate, bestRate float64 // of late, in bytes a second
	// used is the recent mean of the seconds that a sync takes of the gap, if it does not stall.
	used float64
	// sinceStall is the bytes since the last stall. quotaBytes passed between stalls in quotaSeconds, and both fade.
	sinceStall, quotaBytes, quotaSeconds float64
	cost                                 syncCost
}

// Start takes the time and the size of a sync.
func (s *Spacing) Start(now time.Time, bytes int) { s.started, s.bytes = now, float64(bytes) }

// Finish takes the time at which it ended.
func (s *Spacing) Finish(now time.Time) {
	elapsed, lasted := now.Sub(s.finished).Seconds(), max(now.Sub(s.started), time.Microsecond)
	kept := math.Exp(-elapsed / usualMemory.Seconds())
	s.meanRate += (1 - kept) * (s.bytes/max(elapsed, lasted.Seconds()) - s.meanRate)
	// Time that its bytes account for is no sign of a throttle, which passes a large sync as quickly as a small one.
	s.bestRate = max(s.bestRate*kept, s.bytes/lasted.Seconds(), 1)
	unexplained := lasted - time.Duration(s.bytes/s.bestRate*float64(time.Second))
	hasStalled := s.lasted < max(leastStall/2, s.gap) && min(unexplained, lasted-s.lasted) >= leastStall
	s.finished, s.lasted = now, lasted
	s.cost.add(elapsed, s.bytes, lasted.Seconds())

	halfLife := gapHalfLife
	if inForce, _ := s.Gap(); lasted > s.gap {
		halfLife = untriedHalfLife
	} else if inForce < min(s.gap, 2*gapStep) { // what holds nothing back must not outlast the stalls
		halfLife = stallsWithin / 2
	}
	s.gap = time.Duration(float64(s.gap) * math.Exp2(-elapsed/halfLife.Seconds()))
	if unexplained < leastStall/2 {
		s.used += (1 - kept) * (min(lasted, s.gap).Seconds() - s.used)
	}
	if s.sinceStall += s.bytes; hasStalled {
		if span := now.Sub(s.stalled); span < quotaSpan {
			kept := math.Exp(-span.Seconds() / gapHalfLife.Seconds())
			s.quotaBytes, s.quotaSeconds = kept*s.quotaBytes+s.sinceStall, kept*s.quotaSeconds+span.Seconds()
		}
		if now.Sub(s.stalled) < stallsWithin {
			s.gap = min(s.gap+gapStep, widestGap)
		}
		s.stalled, s.sinceStall = now, 0
	}
}

// Gap is the least time from the start of one sync to that of the next, and how much of it a sync
// takes that does not stall. A write that meets no queue still waits for half the one, and then the other.
func (s *Spacing) Gap() (gap, sync time.Duration) {
	// Under a heavy load, UnspacedBytes gather sooner.
	gap = min(s.gap, time.Duration(UnspacedBytes/max(s.meanRate, 1)*float64(time.Second)))
	return gap, min(time.Duration(s.used*float64(time.Second)), gap)
}

// Quota is the bytes a second that a throttle has let through, or zero.
func (s *Spacing) Quota() float64 {
	if s.quotaSeconds < quotaSpan.Seconds() {
		return 0
	}
	return s.quotaBytes / s.quotaSeconds
}

// Quota is that of its Spacing.
func (w *Writer) Quota() float64 {
	w.handoff.mu.Lock()
	defer w.handoff.mu.Unlock()
	return w.handoff.spacing.Quota()
}

// Next is the earliest that the next sync should start.
func (s *Spacing) Next() time.Time { return s.started.Add(s.gap) }
