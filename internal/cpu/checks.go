// Package cpu keeps signature checks from starving the rest of a validator.
//
// Go has no priorities. Once checks fill the run queues, every message from a
// peer waits behind them, commits slow down, and flow control takes that for a
// slow disk. So checks wait here instead, and are let through about a
// millisecond's work at a time, whenever a core has nothing else to run.
package cpu

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// checksPerMillisecond is about what one core does of Ed25519.
	checksPerMillisecond = 16
	// waitingMilliseconds bounds each queue, as work for all the cores.
	waitingMilliseconds = 40
)

// Checks runs signature checks in turns, and refuses those that would wait long.
type Checks struct {
	turns *turns
	cores int
	// The checks that wait, by the size of their requests. They count apart, so
	// that no number of batches shuts out a single write.
	small, large atomic.Int64
}

// NewChecks returns Checks for all the process's cores.
func NewChecks() (*Checks, error) {
	cores := runtime.GOMAXPROCS(0)
	// Rounds follow one another, so on many cores each must be longer.
	turns, err := newTurns(checksPerMillisecond * max(1, cores/4))
	return &Checks{turns: turns, cores: cores}, err
}

// Run calls check for each number below count, on several cores if there are
// many, and waits for them. It reports how full their queue was. At 1 or more
// it calls none.
func (c *Checks) Run(count int, check func(i int)) (fullness float64) {
	waiting, workers := &c.small, 1
	if count > checksPerMillisecond {
		waiting, workers = &c.large, min(c.cores, count/checksPerMillisecond)
	}
	ahead := waiting.Add(int64(count)) - int64(count)
	if fullness = float64(ahead) / float64(c.cores*waitingMilliseconds*checksPerMillisecond); fullness >= 1 {
		waiting.Add(-int64(count))
		return fullness
	}
	var taken atomic.Int64
	work := func() {
		for i := int(taken.Add(1)) - 1; i < count; i = int(taken.Add(1)) - 1 {
			c.turns.take()
			check(i)
			waiting.Add(-1)
		}
	}
	var others sync.WaitGroup
	for range workers - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	return fullness
}

// Close lets every check run without a turn.
func (c *Checks) Close() { c.turns.close() }
