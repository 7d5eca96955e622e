package consensus

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// saveEveryMillisecond runs a Writer for 6 s on a disk that says when each sync
// ends. For the last second, it returns the mean wait and how long syncs were held back.
func saveEveryMillisecond(t *testing.T, syncEnds func(start time.Duration) time.Duration) (wait, held time.Duration) {
	t.Helper()
	const length, measured = 6 * time.Second, time.Second
	var waited, saves time.Duration
	r := newRig(t, syncEnds)
	for ; r.now < length; r.now += ms {
		r.work()
		asked := r.now
		r.Save(1, 0, 0, func() {
			if r.now >= length-measured {
				waited, saves = waited+r.now-asked, saves+1
			}
		})
		due := r.Advance(false)
		if r.work(); r.now >= length-measured && !due.IsZero() && r.syncing == nil {
			held += ms
		}
	}
	return waited / saves, held
}

func TestSyncsAreSpacedOnAThrottledDisk(t *testing.T) {
	const period, quota = 100 * ms, 4
	var slice time.Duration
	spent := 0
	wait, _ := saveEveryMillisecond(t, func(start time.Duration) time.Duration {
		if start >= slice+period {
			slice, spent = start.Truncate(period), 0
		}
		if spent == quota {
			slice, spent = slice+period, 0
		}
		spent++
		return max(start, slice) + ms
	})
	// Syncs that follow each other at once spend the quota in 4 ms, and the mean wait is 49 ms.
	if wait > 30*ms {
		t.Errorf("the mean wait is %v", wait)
	}
}

func TestSyncsAreNotSpacedOnOtherDisks(t *testing.T) {
	for name, syncTime := range map[string]func(start time.Duration) time.Duration{
		"fast":    func(time.Duration) time.Duration { return ms },
		"slow":    func(time.Duration) time.Duration { return 50 * ms },
		"varying": func(start time.Duration) time.Duration { return 10*ms + start%(17*ms) },
		"hung once": func(start time.Duration) time.Duration {
			if start == 500*ms {
				return time.Second
			}
			return ms
		},
	} {
		if _, held := saveEveryMillisecond(t, func(start time.Duration) time.Duration { return start + syncTime(start) }); held > 0 {
			t.Errorf("%s: syncs were held back for %v of a second", name, held)
		}
	}
}

func TestSyncsThatAreUnevenOnlyInSizeAreNotSpaced(t *testing.T) {
	var s Gauge
	now := time.Unix(1e9, 0)
	for i := range 100 {
		bytes := 1000 + i%4*i%7*100_000
		s.Start(now, bytes)
		now = now.Add(2*ms + time.Duration(bytes)*100*time.Nanosecond)
		if s.Finish(now); s.Next().After(now) {
			t.Fatalf("after sync %d, of %d bytes, the next is held for %v", i, bytes, s.Next().Sub(now))
		}
	}
}

func TestAThrottleShowsItsQuotaAndOnlyTheGapThatHoldsSyncsBack(t *testing.T) {
	for bytes, want := range map[int][2]time.Duration{10 << 10: {40 * ms, widestGap}, UnspacedBytes: {ms, 12 * ms}} {
		var s Gauge
		now := time.Unix(1e9, 0)
		for i := range 1000 {
			if s.Start(now, bytes); i%10 == 9 {
				now = now.Add(80 * ms)
			}
			now = now.Add(2 * ms)
			s.Finish(now)
		}
		if gap := s.Gap(); gap < want[0] || gap > want[1] {
			t.Errorf("with syncs of %d bytes the gap is %v, want %v", bytes, gap, want)
		}
		if got := s.Cap(now) / float64(100*bytes); got < 0.99 || got > 1.01 {
			t.Errorf("the quota is %.2f times the truth", got)
		}
	}
}
