package labdisk

import (
	"math"
	"time"
)

// rationSlice is the stretch of time for which Linux's block throttle hands out a quota.
const rationSlice = 100 * time.Millisecond

// ration is a cap on syncs a second, enforced as an IOPS cap is: syncs pass at
// once until the slice's quota is spent, and the next waits for a new slice.
type ration struct {
	slice time.Time // when the slice of the last sync began
	spent float64   // by then, with any part of a sync that earlier slices could not pay for
}

// take returns when a sync that is ready at a time may start, and the ration after it.
func (r ration) take(ready time.Time, perSecond float64) (time.Time, ration) {
	if perSecond <= 0 {
		return ready, ration{slice: r.slice}
	}
	quota := perSecond * rationSlice.Seconds()
	slices := max(float64(ready.Sub(r.slice)/rationSlice), math.Floor(r.spent/quota))
	slices = min(slices, float64(forever/rationSlice))
	r.slice = r.slice.Add(time.Duration(slices) * rationSlice)
	r.spent = max(r.spent-slices*quota, 0) + 1
	return later(ready, r.slice), r
}
