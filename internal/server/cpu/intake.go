package cpu

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/threads"
)

const (
	// requestsPerMillisecond is about what one core reads, judges and answers.
	requestsPerMillisecond = 64
	// waitMemory is how long a request's wait says something of the cores.
	waitMemory = 50 * time.Millisecond
	// The part of answers that were heard is averaged over answerMemory of them, and is taken to be at least leastHeard.
	answerMemory, leastHeard = 256, 1.0 / 8
)

// Intake gives new requests the time that the protocol and accepted writes leave.
// Each connection has one request at a time, so the limit on connections bounds
// its queue.
type Intake struct {
	turns, reads *turns
	// polls is for Yield.
	polls *pollWaiter
	// alone is of requests that have a goroutine, and inRounds of those that do not. unaccepted is of connections.
	alone, inRounds, unaccepted latestWait
	// unheard is the part of the rounds' answers that came too late, as the bits of a float64.
	unheard atomic.Uint64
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

// NewIntake returns an Intake for all the process's cores.
func NewIntake() (*Intake, error) {
	polls, err := newPollWaiter()
	if err != nil {
		return nil, err
	}
	turns, err := newTurns(requestsPerMillisecond * max(1, threads.Most()/2))
	if err != nil {
		polls.close()
		return nil, err
	}
	reads, err := newTurns(max(2, threads.Most()/2))
	if err != nil {
		polls.close()
		turns.close()
		return nil, err
	}
	return &Intake{turns: turns, reads: reads, polls: polls}, nil
}

// Enter waits for a request's turn.
func (d *Intake) Enter() {
	arrived := time.Now()
	d.turns.take(1)
	d.alone.set(time.Since(arrived))
}

// Read waits for a turn of a millisecond's reading. Its wait says nothing of writes.
func (d *Intake) Read() { d.reads.take(1) }

// Yield is the turn of the one goroutine that serves requests in rounds.
func (d *Intake) Yield() { _ = d.polls.await() } // without turns, work is merely unordered

// Behind takes that goroutine's longest wait.
func (d *Intake) Behind(wait time.Duration) { d.inRounds.set(wait) }

// Accepted takes the time for which a new connection waited in the kernel.
func (d *Intake) Accepted(wait time.Duration) { d.unaccepted.set(wait) }

// Answered takes the number of a round's answers, and of those whose clients had hung up.
func (d *Intake) Answered(answers, unheard int) {
	part := math.Float64frombits(d.unheard.Load())
	d.unheard.Store(math.Float64bits((part*answerMemory + float64(unheard)) / float64(answerMemory+answers)))
}

// Wait is how long requests are waiting for their turns, or for their connections to be accepted.
// A client that gave up will wait again, and it waited in a proxy too, where that cannot be seen.
// So this is the wait for each answer that is heard. With idle cores it is short, whatever clients do.
func (d *Intake) Wait() time.Duration {
	wait := max(d.alone.get(), d.inRounds.get(), d.unaccepted.get())
	return time.Duration(float64(wait) / max(1-math.Float64frombits(d.unheard.Load()), leastHeard))
}

// Close lets every request in without a turn.
func (d *Intake) Close() {
	d.turns.close()
	d.reads.close()
	d.polls.close()
}
