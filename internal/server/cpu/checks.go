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
	"time"

	"github.com/weirlog/weir/internal/base/threads"
	"github.com/weirlog/weir/internal/signature"
)

// Work is counted in passes. A pass checks up to signature.Together() signatures.
const (
	// passesPerMillisecond is about what one core does: more for keys that have tables, and fewer for new ones.
	passesPerMillisecond = 16
	// piece is the most passes that one turn covers.
	piece = 8
	// cheapVerificationsInPass is how many synthetic signatures take as long as a pass.
	cheapVerificationsInPass = 128
)

// Checks runs signature checks in turns. Its callers bound its queues, by asking for the Wait first.
type Checks struct {
	// Requests of one piece have their own queue, so that no number of batches
	// shuts out a single write.
	small, large queue

	mu sync.Mutex
	// open is the latest shared pass, until its turn comes.
	open *sharedPass
}

type queue struct {
	turns *turns
	gauge
}

// sharedPass is the verifications of callers who have too few to fill a pass.
type sharedPass struct {
	verifications []*signature.Verification
	done          sync.WaitGroup
}

func passes(verifications int) int64 {
	return int64((verifications + signature.Together() - 1) / signature.Together())
}

// NewChecks returns Checks for all the process's cores.
func NewChecks() (*Checks, error) {
	signature.Prepare()
	cores := threads.Most()
	c := new(Checks)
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

// Wait is how long so many verifications would wait for their turn. Batches also make way for the smaller requests.
func (c *Checks) Wait(verifications int) time.Duration {
	now := time.Now()
	if passes(verifications) > piece {
		return max(c.small.wait(now), c.large.wait(now))
	}
	return c.small.wait(now)
}

// Run checks the verifications, on several cores if there are many, and waits for that.
// A caller that has a turn of its own does not wait: its queue is at the Intake.
func (c *Checks) Run(verifications []*signature.Verification, hasTurn bool) {
	if hasTurn {
		signature.Check(verifications)
		return
	}
	q, work := &c.small, passes(len(verifications))
	if work > piece {
		q = &c.large
	}
	switch q.join(time.Now(), len(verifications)); {
	case len(verifications) < signature.Together():
		c.share(verifications)
	case work <= piece:
		q.run(verifications)
	default:
		// All the pieces queue at once. One at a time, each would go to the back.
		threads.WantAll()
		var pieces sync.WaitGroup
		for part := range slices.Chunk(verifications, piece*signature.Together()) {
			pieces.Go(func() { q.run(part) })
		}
		pieces.Wait()
	}
}

// AwaitTurn is Run for verifications that the caller checks, at far less cost. Accepting them still takes the cores' time.
func (c *Checks) AwaitTurn(verifications int) {
	if passes(verifications) <= piece {
		return
	}
	c.large.join(time.Now(), verifications)
	c.large.turns.take(min(int64(verifications/cheapVerificationsInPass+1), piece))
	c.large.leave(time.Now(), verifications)
}

func (q *queue) run(verifications []*signature.Verification) {
	q.turns.take(passes(len(verifications)))
	signature.Check(verifications)
	q.leave(time.Now(), len(verifications))
}

// share joins a pass that is waiting for its turn, or else begins one.
func (c *Checks) share(verifications []*signature.Verification) {
	c.mu.Lock()
	if p := c.open; p != nil && len(p.verifications)+len(verifications) <= signature.Together() {
		p.verifications = append(p.verifications, verifications...)
		c.mu.Unlock()
		p.done.Wait()
		return
	}
	p := &sharedPass{verifications: slices.Clip(verifications)}
	p.done.Add(1)
	c.open = p
	c.mu.Unlock()

	c.small.turns.take(1)
	c.mu.Lock()
	if c.open == p {
		c.open = nil
	}
	c.mu.Unlock()
	signature.Check(p.verifications)
	c.small.leave(time.Now(), len(p.verifications))
	p.done.Done()
}

// Close lets every check run without a turn.
func (c *Checks) Close() {
	c.small.turns.close()
	c.large.turns.close()
}
