package client

import (
	"container/list"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/base/pause"
)

// idleAfter is how long no write must have been held back before the gateway
// counts as having nothing waiting. The client cannot see the caller's outbox,
// and a caller that sends one write after another has none waiting in between.
const idleAfter = 250 * time.Millisecond

// measureEvery is how often a caller that is held back sees whether a check-in is due.
const measureEvery = 100 * time.Millisecond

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
	origin time.Time
	// onStale is called, without mu, for a caller that is held back while the cluster's count of the outbox is old.
	onStale func(context.Context)

	mu        sync.Mutex
	pacer     pace.Pacer
	checkIns  pace.CheckIns
	line      pace.Line
	waiters   list.List // of waiter; the first watches the clock
	heldUntil time.Duration
	stats     Stats
}

// waiter is a caller in line. The first hears on it that it is first, or of an answer.
type waiter chan struct{}

// permit is leave to send one request. The zero value is none.
type permit struct{ writes, bytes, load int }

func newThrottle(timeout time.Duration, onStale func(context.Context)) *throttle {
	return &throttle{origin: time.Now(), onStale: onStale, line: pace.NewLine(timeout)}
}

// try lets as many of the waiting writes through as the pace allows now. It never
// goes ahead of a caller that waits.
func (t *throttle) try(waiting []outgoing) permit {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.open() {
		return permit{}
	}
	return t.take(time.Since(t.origin), waiting)
}

// tryPatiently is try for a caller that will wait for the rest, and so can spare the cluster and the line.
func (t *throttle) tryPatiently(waiting []outgoing, ordered bool) permit {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.open() {
		return permit{}
	}
	if len(waiting) > 1 && t.pacer.InFlight()+len(waiting) > burst {
		t.pacer.Ramp(burst)
	}
	return t.take(time.Since(t.origin), t.forLine(waiting, ordered))
}

// open reports whether no caller waits, and ends the pacing if none has for a while.
func (t *throttle) open() bool {
	if now := time.Since(t.origin); t.waiters.Len() == 0 && now > t.heldUntil+idleAfter {
		t.pacer.Idle(now)
	}
	return t.waiters.Len() == 0
}

// forLine returns the writes that the line has room for.
func (t *throttle) forLine(waiting []outgoing, ordered bool) []outgoing {
	if waiting = within(waiting, t.line.RequestBytes(ordered)); !t.line.Fits(sizeOf(waiting), ordered) {
		return nil
	}
	return waiting
}

func (t *throttle) take(now time.Duration, waiting []outgoing) permit {
	n := t.pacer.Take(now, len(waiting), rand.Float64())
	if n < len(waiting) {
		t.heldUntil = max(now, t.pacer.Next())
	}
	bytes := sizeOf(waiting[:n])
	return permit{n, bytes, t.line.Send(bytes)}
}

// wait is try, but lets at least one through. Callers take turns.
func (t *throttle) wait(ctx context.Context, waiting []outgoing, ordered bool) (permit, error) {
	if ctx.Err() != nil {
		return permit{}, context.Cause(ctx)
	}
	if p := t.tryPatiently(waiting, ordered); p.writes > 0 {
		return p, nil
	}
	me := make(waiter, 1)
	place := t.join(me)
	defer t.leave(place)
	for {
		var fitting []outgoing
		t.mu.Lock()
		if t.waiters.Front() == place {
			fitting = t.forLine(waiting, ordered)
		}
		p := t.take(time.Since(t.origin), fitting)
		t.mu.Unlock()
		if p.writes > 0 {
			return p, nil
		}
		var due <-chan time.Time // only a landing makes room on the line
		if len(fitting) > 0 {
			t.heldBack(ctx)
			due = time.After(min(t.delay(), measureEvery))
		}
		select {
		case <-due:
		case <-me:
		case <-ctx.Done():
			return permit{}, context.Cause(ctx)
		}
	}
}

// heldBack takes a caller that may not send yet.
func (t *throttle) heldBack(ctx context.Context) {
	t.mu.Lock()
	stale := t.checkIns.Stale(time.Since(t.origin), &t.pacer)
	t.mu.Unlock()
	if stale {
		t.onStale(ctx)
	}
}

func (t *throttle) checkInDue(waiting uint32) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.checkIns.Due(time.Since(t.origin), waiting)
}

func (t *throttle) committed(took time.Duration, waiting uint32, duplicate bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.checkIns.Committed(time.Since(t.origin), took, waiting, duplicate)
}

// lastCheckInDue is for a gateway that has nothing waiting.
func (t *throttle) lastCheckInDue(stillCounted bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.pacer.InFlight() == 0 && (t.checkIns.Drained() || stillCounted)
}

// land frees a request's part of the line.
func (t *throttle) land(p permit, took time.Duration, answered bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.line.Land(p.bytes, p.load, took, answered)
	t.wake()
}

func (t *throttle) join(w waiter) *list.Element {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.waiters.PushBack(w)
}

func (t *throttle) leave(place *list.Element) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiters.Remove(place)
	t.heldUntil = max(t.heldUntil, time.Since(t.origin))
	t.wake()
}

func (t *throttle) wake() {
	if first := t.waiters.Front(); first != nil {
		pause.Wake(first.Value.(waiter))
	}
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
