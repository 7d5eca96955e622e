package cpu

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// checksPerMillisecond is for Ed25519, on one core.
	checksPerMillisecond = 16
	// waitingMilliseconds bounds the checks that wait, as work for every core.
	waitingMilliseconds = 25
)

// Checks runs signature checks in turns, and refuses those that would wait long.
type Checks struct {
	turns   *Turns
	cores   int
	waiting atomic.Int64
}

// NewChecks returns Checks for all the process's cores.
func NewChecks() (*Checks, error) {
	turns, err := NewTurns(checksPerMillisecond)
	return &Checks{turns: turns, cores: runtime.GOMAXPROCS(0)}, err
}

// Run calls check for each number below count, on several cores if there are
// many, and waits for them. If too many checks are waiting it calls none, and
// returns false.
func (c *Checks) Run(count int, check func(i int)) bool {
	if ahead := c.waiting.Add(int64(count)) - int64(count); ahead >= int64(c.cores*waitingMilliseconds*checksPerMillisecond) {
		c.waiting.Add(-int64(count))
		return false
	}
	var taken atomic.Int64
	work := func() {
		for i := int(taken.Add(1)) - 1; i < count; i = int(taken.Add(1)) - 1 {
			c.turns.Take()
			check(i)
			c.waiting.Add(-1)
		}
	}
	var others sync.WaitGroup
	for range min(c.cores, count/checksPerMillisecond) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	return true
}

// Close lets every waiting check run.
func (c *Checks) Close() { c.turns.Close() }
