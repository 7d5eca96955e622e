// Package cpu keeps signature checks and new requests from starving the rest of a validator.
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
	// piece is the most checks that one turn covers.
	piece = 8
)

// Checks runs signature checks in turns, and refuses those that would wait long.
type Checks struct {
	limit int
	// Requests of one piece have their own queue, so that no number of batches
	// shuts out a single write.
	small, large queue
}

type queue struct {
	turns   *turns
	waiting atomic.Int64
}

// NewChecks returns Checks for all the process's cores.
func NewChecks() (*Checks, error) {
	cores := runtime.GOMAXPROCS(0)
	c := &Checks{limit: cores * waitingMilliseconds * checksPerMillisecond}
	// Rounds follow one another, so on many cores each must be longer.
	round := checksPerMillisecond * max(1, cores/2)
	var err error
	if c.small.turns, err = newTurns(round); err != nil {
		return nil, err
	}
	if c.large.turns, err = newTurns(round); err != nil {
		c.small.turns.close()
		return nil, err
	}
	return c, nil
}

// Run calls check for each number below count, on several cores if there are
// many, and waits for them. It reports how full their queue was. At 1 or more
// it calls none.
func (c *Checks) Run(count int, check func(i int)) (fullness float64) {
	q := &c.small
	if count > piece {
		q = &c.large
	}
	ahead := q.waiting.Add(int64(count)) - int64(count)
	switch fullness = float64(ahead) / float64(c.limit); {
	case fullness >= 1:
		q.waiting.Add(-int64(count))
	case count <= piece:
		q.run(0, count, check)
	default:
		// All the pieces queue at once. One at a time, each would go to the back.
		var pieces sync.WaitGroup
		for from := 0; from < count; from += piece {
			pieces.Go(func() { q.run(from, min(from+piece, count), check) })
		}
		pieces.Wait()
	}
	return fullness
}

func (q *queue) run(from, to int, check func(i int)) {
	q.turns.take(int64(to - from))
	for i := from; i < to; i++ {
		check(i)
	}
	q.waiting.Add(int64(from - to))
}

// Close lets every check run without a turn.
func (c *Checks) Close() {
	c.small.turns.close()
	c.large.turns.close()
}
