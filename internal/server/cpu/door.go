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
	checks *Checks
	// polls is for Yield.
	polls *pollWaiter
	// alone is of requests that have a goroutine, and inRounds of those that do not. unaccepted is of connections.
	alone, inRounds, unaccepted latestWait
}

// latestWait is the latest request's wait, and when that ended.
type latestWait struct{ waited, endedAfter atomic.Int64 }

var started = time.Now()

func (l *latestWait) set(wait time.Duration) {
	l.waited.Store(int64(wait))
	l.endedAfter.Store(int64(time.Since(started)))
}

func (l *latestWait) get() time.Duration {
	if time.Since(started)-time.Duration(l.endedAfter.Load()) > waitMemory {
		return 0
	}
	return time.Duration(l.waited.Load())
}

// NewDoor returns a Door for all the process's cores.
func NewDoor(checks *Checks) (*Door, error) {
	polls, err := newPollWaiter()
	if err != nil {
		return nil, err
	}
	turns, err := newTurns(requestsPerMillisecond * max(1, runtime.GOMAXPROCS(0)/2))
	if err != nil {
		polls.close()
		return nil, err
	}
	return &Door{turns: turns, checks: checks, polls: polls}, nil
}

// Enter waits for a request's turn.
func (d *Door) Enter() {
	arrived := time.Now()
	d.turns.take(1)
	d.alone.set(time.Since(arrived))
}

// Yield is the turn of the one goroutine that serves requests in rounds.
func (d *Door) Yield() { _ = d.polls.await() } // without turns, work is merely unordered

// Behind takes that goroutine's queue: its length, and the wait at its front.
func (d *Door) Behind(requests int, wait time.Duration) {
	d.checks.unread.Store(int64(requests))
	d.inRounds.set(wait)
}

// Accepted takes the time for which a new connection waited in the kernel.
func (d *Door) Accepted(wait time.Duration) { d.unaccepted.set(wait) }

// Wait is how long requests are waiting for their turns, or for their connections to be accepted.
func (d *Door) Wait() time.Duration { return max(d.alone.get(), d.inRounds.get(), d.unaccepted.get()) }

// Close lets every request in without a turn.
func (d *Door) Close() {
	d.turns.close()
	d.polls.close()
}
