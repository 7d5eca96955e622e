package host

import "time"

// Stage is a part of a write's way that is timed.
type Stage uint8

// The stages.
const (
	// At the ingress.
	Checking  Stage = iota // from a request's submission until its writes are accepted
	Gathering              // from a Forward's first write until it is closed
	Packing                // from then until it is given to the loop
	Handing                // from then until the loop sends it
	Awaiting               // from when it is given to the loop until its writes' receipts
	// At the leader.
	Ordering   // from a Forward's arrival until its writes are proposed
	Committing // from then until a majority has them

	// Stages is how many there are.
	Stages
)

func (s Stage) String() string {
	return [Stages]string{"checking", "gathering", "packing", "handing", "awaiting", "ordering", "committing"}[s]
}

// Timings takes how long a stage took for so many writes. Any goroutine may call it, and it must not block.
type Timings func(stage Stage, took time.Duration, writes int)

// Note calls t, unless it is nil or there are no writes.
func (t Timings) Note(stage Stage, took time.Duration, writes int) {
	if t != nil && writes > 0 {
		t(stage, took, writes)
	}
}
