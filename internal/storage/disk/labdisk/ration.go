package labdisk

import (
	"math"
	"time"
)

// rationSlice is the stretch of time for which a throttle hands out a quota.
const rationSlice = 100 * time.Millisecond

// ration is a cap on syncs or bytes a second, enforced as a virtual machine's
// is: requests pass at once until the slice's quota is spent, and the next waits
// for the slice that pays for the last of it.
type ration struct {
	slice time.Time // when the slice of the last request began
	spent float64   // of its quota
}

// take returns when a request that is ready at a time may pass, and the ration after it.
func (r ration) take(ready time.Time, amount, perSecond float64) (time.Time, ration) {
	if perSecond <= 0 || amount == 0 {
		return ready, r
	}
	if idle := ready.Sub(r.slice); idle >= rationSlice {
		r = ration{slice: r.slice.Add(idle.Truncate(rationSlice))}
	}
	quota := perSecond * rationSlice.Seconds()
	slices := math.Ceil((r.spent+amount)/quota) - 1
	r.slice = r.slice.Add(time.Duration(min(slices, float64(forever/rationSlice))) * rationSlice)
	r.spent += amount - slices*quota
	return later(ready, r.slice), r
}
