package limits

import (
	"context"
	"sync/atomic"
	"time"
)

// shortestRest keeps rests long enough for a timer to honour.
const shortestRest = time.Millisecond

// Lane bounds how many readers use a core at once. They take turns in the
// order of their arrival, and Budget.Readers bounds how many wait.
type Lane struct {
	// slots holds, for each free slot, the rest that it is owed.
	slots   chan time.Duration
	rests   bool
	waiting atomic.Int32
}

// newLane returns a lane of n slots. If it rests, then while readers compete
// for it each slot idles for as long as it works. Readers also spend CPU
// outside the lane, on their sockets, so a crowd of them would otherwise take
// about twice the cores that a lone reader can.
func newLane(n int, rests bool) *Lane {
	l := &Lane{slots: make(chan time.Duration, n), rests: rests}
	for range n {
		l.slots <- 0
	}
	return l
}

// Run waits for a turn and calls work, unless ctx ends first.
func (l *Lane) Run(ctx context.Context, work func()) error {
	var owed time.Duration
	l.waiting.Add(1)
	select {
	case owed = <-l.slots:
		l.waiting.Add(-1)
	case <-ctx.Done():
		l.waiting.Add(-1)
		return ctx.Err()
	}

	start := time.Now()
	work()
	if l.rests && l.waiting.Load() > 0 {
		owed += time.Since(start)
	}
	if owed < shortestRest {
		l.slots <- owed
	} else {
		time.AfterFunc(owed, func() { l.slots <- 0 })
	}
	return nil
}
