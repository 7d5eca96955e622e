package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
)

// idleAfter is how long no write must have been held back before the gateway
// counts as having nothing waiting. The client cannot see the caller's outbox,
// and a caller that sends one write after another has none waiting in between.
const idleAfter = 250 * time.Millisecond

// burst is how many writes of batches go at once before any is answered. Every
// write that a full cluster refuses lengthens the pause that it asks for.
const burst = 256

// Stats counts a gateway's attempts by their outcome.
type Stats struct {
	Committed, Refused, Unknown, Invalid uint64
	// Pace is the cluster's latest limit in writes a second, or zero for none.
	Pace float64
	// LastSetback is the latest refused or unknown result.
	LastSetback api.Result
}

// throttle shares one Pacer among the goroutines that write for a gateway.
type throttle struct {
	origin  time.Time
	turn    chan struct{} // held by the one waiter that watches the clock
	changed chan struct{} // tells that waiter of an answer

	mu        sync.Mutex
	pacer     pace.Pacer
	waiters   int
	heldUntil time.Duration
	stats     Stats
}

func newThrottle() *throttle {
	return &throttle{origin: time.Now(), turn: make(chan struct{}, 1), changed: make(chan struct{}, 1)}
}

// try returns how many of the waiting writes may go now. It never goes ahead of
// a caller that waits. A patient caller is one that will wait for the rest.
func (t *throttle) try(waiting int, patient bool) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(t.origin)
	if t.waiters > 0 {
		return 0
	}
	if now > t.heldUntil+idleAfter {
		t.pacer.Idle(now)
	}
	if patient && waiting > 1 && t.pacer.InFlight()+waiting > burst {
		t.pacer.Ramp(burst)
	}
	return t.take(now, waiting)
}

func (t *throttle) take(now time.Duration, waiting int) int {
	n := t.pacer.Take(now, waiting, rand.Float64())
	if n < waiting {
		t.heldUntil = max(now, t.pacer.Next())
	}
	return n
}

// wait is try, but gives at least one. Callers take turns.
func (t *throttle) wait(ctx context.Context, waiting int) (int, error) {
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	if n := t.try(waiting, true); n > 0 {
		return n, nil
	}
	t.addWaiters(1)
	defer t.addWaiters(-1)
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	for {
		t.mu.Lock()
		n := t.take(time.Since(t.origin), waiting)
		t.mu.Unlock()
		if n > 0 {
			return n, nil
		}
		select {
		case <-time.After(t.delay()):
		case <-t.changed:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

func (t *throttle) addWaiters(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiters += n
	t.heldUntil = max(t.heldUntil, time.Since(t.origin))
}

// delay is how long it is until the next write may go.
func (t *throttle) delay() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(t.pacer.Next()-time.Since(t.origin), 0)
}

// answer takes one result for each write of a request.
func (t *throttle) answer(results []api.Result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(t.origin)
	for i := range results {
		result := &results[i]
		if _, alone := pace.Alone(result, 0); alone {
			t.pacer.Skip()
		} else if t.pacer.Answer(now, result, rand.Float64()); result.Outcome == api.Refused || result.Outcome == api.Unknown {
			t.heldUntil = t.pacer.Next()
		}
		switch result.Outcome {
		case api.Committed:
			t.stats.Committed++
		case api.Invalid:
			t.stats.Invalid++
		case api.Refused:
			t.stats.Refused++
			t.stats.LastSetback = *result
		case api.Unknown:
			t.stats.Unknown++
			t.stats.LastSetback = *result
		}
	}
	t.wake()
}

// skip ends the flight of writes whose results say nothing of the cluster.
func (t *throttle) skip(writes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for range writes {
		t.pacer.Skip()
	}
	t.wake()
}

func (t *throttle) wake() {
	select {
	case t.changed <- struct{}{}:
	default:
	}
}

func (t *throttle) inFlight() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.pacer.InFlight()
}

func (t *throttle) snapshot() Stats {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stats.Pace = t.pacer.Pace()
	return t.stats
}
