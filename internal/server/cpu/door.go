package cpu

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// requestsPerMillisecond is about what one core reads, judges and answers.
	requestsPerMillisecond = 64
	// waitMemory is how long a request's wait says something of the cores.
	waitMemory = 50 * time.Millisecond
)

// Door gives new requests the time that the protocol and accepted writes leave.
// Each connection has one request at a time, so the limit on connections bounds
// its queue.
type Door struct {
	turns  *turns
	opened time.Time
	// waited is the latest request's wait, which ended at passedAfter.
	waited, passedAfter atomic.Int64
}

// NewDoor returns a Door for all the process's cores.
func NewDoor() (*Door, error) {
	turns, err := newTurns(requestsPerMillisecond * max(1, runtime.GOMAXPROCS(0)/2))
	return &Door{turns: turns, opened: time.Now()}, err
}

// Enter waits for a request's turn.
func (d *Door) Enter() {
	arrived := time.Since(d.opened)
	d.turns.take(1)
	passed := time.Since(d.opened)
	d.waited.Store(int64(passed - arrived))
	d.passedAfter.Store(int64(passed))
}

// Wait is how long requests are waiting for their turns.
func (d *Door) Wait() time.Duration {
	if time.Since(d.opened)-time.Duration(d.passedAfter.Load()) > waitMemory {
		return 0
	}
	return time.Duration(d.waited.Load())
}

// Close lets every request in without a turn.
func (d *Door) Close() { d.turns.close() }
