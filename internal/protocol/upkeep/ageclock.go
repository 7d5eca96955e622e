package upkeep

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/storage/logstore"
)

// A crash loses the time since the clock was saved, which is at most an eighth of
// the run, and at most longestUnsaved. So an idle validator soon saves it seldom.
const (
	unsavedPart    = 8
	longestUnsaved = 10 * time.Minute
)

// AgeClock dates segments and measures their age. It runs only while the validator
// does, and by monotonic time, so it never gains on the true time whatever the clocks
// show. Nothing on a machine can tell a year of downtime from a clock a year ahead.
// Its methods take the monotonic time as now.
type AgeClock struct {
	origin  atomic.Pointer[origin]
	savedAt time.Time
}

type origin struct{ reading, at time.Time }

// LastAgeReading is where a folder's clock stopped. If it has saved no reading, that
// is the date of its last closed segment, and zero if there is none.
func LastAgeReading(savedUnixNano int64, segments []logstore.SegmentInfo, timeOfDay time.Time) (unixNano int64) {
	for _, segment := range slices.Backward(segments) {
		if savedUnixNano == 0 && !segment.Closed.IsZero() && segment.Closed.Before(timeOfDay) {
			return segment.Closed.UnixNano()
		}
	}
	return savedUnixNano
}

// Start goes on from the LastAgeReading.
func (c *AgeClock) Start(now time.Time, savedUnixNano int64, segments []logstore.SegmentInfo, timeOfDay time.Time) {
	c.origin.Store(&origin{time.Unix(0, cmp.Or(LastAgeReading(savedUnixNano, segments, timeOfDay), timeOfDay.UnixNano())), now})
}

// Read returns the far future before Start, which Ages takes as no date. Any goroutine may call it.
func (c *AgeClock) Read(now time.Time) time.Time {
	if o := c.origin.Load(); o != nil {
		return o.reading.Add(now.Sub(o.at))
	}
	return time.Unix(0, math.MaxInt64)
}

// Unsaved reports whether it is time to Save.
func (c *AgeClock) Unsaved(now time.Time) bool {
	return now.Sub(c.savedAt) >= min(now.Sub(c.origin.Load().at)/unsavedPart, longestUnsaved)
}

// Save returns the reading to store for the next Start.
func (c *AgeClock) Save(now time.Time) (unixNano int64) {
	c.savedAt = now
	return c.Read(now).UnixNano()
}
