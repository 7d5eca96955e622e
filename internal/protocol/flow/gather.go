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

// GatherEntry is how long writes gather for one entry, which costs messages to every validator and a frame on every disk.
func GatherEntry(commitDelay time.Duration) time.Duration {
	const cost, shortest, longest = 250 * time.Microsecond, 500 * time.Microsecond, 8 * time.Millisecond
	// Where syncs are long, this many entries in a commit's time keep every one of them full.
	const parts = 8
	return min(max(Gather(cost, commitDelay), commitDelay/parts, shortest), longest)
}
