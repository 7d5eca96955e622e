package flow

import "github.com/weirlog/weir/api"

// narrowest is the lowest limit that has been measured, and its bytes of records a second. Unlike
// capacity, it does not wait for commits to confirm the disks, so it holds before any rush.
func (c *capacity) narrowest() (limit api.Limit, rate float64) {
	limit, rate = api.LimitDisks, c.measured
	stands := api.LimitLinks
	if c.atDisks > shortWaits*c.recent.delay() {
		stands = api.LimitDisks
	}
	for _, other := range [...]struct {
		limit api.Limit
		rate  float64
	}{{api.LimitDisks, c.quota.stored / c.packed}, {stands, c.standing.rate}, {api.LimitCores, c.cores.rate}, {api.LimitLeader, c.stage.rate}} {
		if other.rate > 0 && (other.rate < rate || rate == 0) {
			limit, rate = other.limit, other.rate
		}
	}
	return limit, rate
}

// Headroom is the part of the narrowest limit that is committing, from 0 to 1, and which that is. It is empty while none is known.
func (c *Controller) Headroom() (used float64, limit api.Limit) {
	limit, rate := c.capacity.narrowest()
	if rate == 0 {
		return 0, ""
	}
	return min(c.byteRate/rate, 1), limit
}
