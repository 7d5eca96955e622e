// Package cpu keeps signature checks and new requests from starving the rest of a validator.
//
// Go has no priorities. Once checks fill the run queues, every message from a
// peer waits behind them, commits slow down, and flow control takes that for a
// slow disk. So checks wait here instead, and are let through about a
// millisecond's work at a time, whenever a core has nothing else to run.
package cpu

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/internal/base/threads"
	"github.com/weirlog/weir/internal/signature"
)

// Work is counted in passes. A pass checks up to signature.Together() signatures.
const (
	// passesPerMillisecond is about what one core does.
	passesPerMillisecond = 16
	// waitingMilliseconds bounds each queue, as work for all the cores.
	waitingMilliseconds = 40
	// piece is the most passes that one turn covers.
	piece = 8
)

// Checks runs signature checks in turns, and refuses those that would wait long.
type Checks struct {
	limit int
	// Requests of one piece have their own queue, so that no number of batches
	// shuts out a single write.
	small, large queue

	mu sync.Mutex
	// open is the latest shared pass, until its turn comes.
	open *sharedPass
}

type queue struct {
	turns   *turns
	waiting atomic.Int64
}

// sharedPass is the claims of callers who have too few to fill a pass.
type sharedPass struct {
	claims []*signature.Claim
	done   sync.WaitGroup
}

func passes(claims int) int64 {
	return int64((claims + signature.Together() - 1) / signature.Together())
}

// NewChecks returns Checks for all the process's cores.
func NewChecks() (*Checks, error) {
	cores := threads.Most()
	c := &Checks{limit: cores * waitingMilliseconds * passesPerMillisecond}
	// Rounds follow one another, so on many cores each must be longer.
	round := passesPerMillisecond * max(1, cores/2)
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

// Run checks the claims, on several cores if there are many, and waits for that. It reports
// how full their queue was, and at 1 or more it checks none. A caller that has a turn of
// its own does not wait: its queue is at the Door.
func (c *Checks) Run(claims []*signature.Claim, hasTurn bool) (fullness float64) {
	if hasTurn {
		signature.Check(claims)
		return 0
	}
	q, work := &c.small, passes(len(claims))
	if work > piece {
		q = &c.large
	}
	switch fullness = float64(q.waiting.Add(work)-work) / float64(c.limit); {
	case fullness >= 1:
		q.waiting.Add(-work)
	case len(claims) < signature.Together():
		c.share(claims)
	case work <= piece:
		q.run(claims)
	default:
		// All the pieces queue at once. One at a time, each would go to the back.
		threads.WantAll()
		var pieces sync.WaitGroup
		for part := range slices.Chunk(claims, piece*signature.Together()) {
			pieces.Go(func() { q.run(part) })
		}
		pieces.Wait()
	}
	return fullness
}

func (q *queue) run(claims []*signature.Claim) {
	q.turns.take(passes(len(claims)))
	signature.Check(claims)
	q.waiting.Add(-passes(len(claims)))
}

// share joins a pass that is waiting for its turn, or else begins one.
func (c *Checks) share(claims []*signature.Claim) {
	c.mu.Lock()
	if p := c.open; p != nil && len(p.claims)+len(claims) <= signature.Together() {
		p.claims = append(p.claims, claims...)
		c.mu.Unlock()
		c.small.waiting.Add(-1)
		p.done.Wait()
		return
	}
	p := &sharedPass{claims: slices.Clip(claims)}
	p.done.Add(1)
	c.open = p
	c.mu.Unlock()

	c.small.turns.take(1)
	c.mu.Lock()
	if c.open == p {
		c.open = nil
	}
	c.mu.Unlock()
	signature.Check(p.claims)
	c.small.waiting.Add(-1)
	p.done.Done()
}

// Close lets every check run without a turn.
func (c *Checks) Close() {
	c.small.turns.close()
	c.large.turns.close()
}
