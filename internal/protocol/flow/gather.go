package flow

import (
	"math"
	"time"
)

// Gather is how long to collect writes for one message, which is taken to be worth a wait
// of cost. Twice the time halves the messages and doubles the share of the commit delay
// that it adds, so the two weigh the same at this mean. See journal/wake-ups.md.
func Gather(cost, commitDelay time.Duration) time.Duration {
	return time.Duration(math.Sqrt(float64(cost) * float64(commitDelay)))
}
