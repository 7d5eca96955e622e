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

// measureEvery is how often a caller that is held back sees whether a check-in is due.
const measureEvery = 100 * time.Millisecond

// Stats counts a gateway's attempts by their outcome.
type Stats struct {
	Committed, Refused, Unknown, Invalid uint64
	// Pace is the cluster's latest limit in writes a second, or zero for none.
	Pace float64
	// LastSetback is the latest refused or unknown result.
	LastSetback api.Result
}

func (s *Stats) count(result *api.Result) {
	switch result.Outcome {
	case api.Committed:
		s.Committed++
	case api.Invalid:
		s.Invalid++
	case api.Refused:
		if result.Reason != api.Unbundle && result.Reason != api.Late { // which say nothing of the cluster's load
			s.Refused, s.LastSetback = s.Refused+1, *result
		}
	case api.Unknown:
		s.Unknown, s.LastSetback = s.Unknown+1, *result
	}
}

// throttle shares one Pacer among the goroutines that write for a gateway.
type throttle struct {
	origin time.Time
	// onStale is called, without mu, for a caller that is held back while the cluster's count of the outbox is old.
	onStale func(context.Context)

	mu       sync.Mutex
	pacer    pace.Pacer
	checkIns pace.CheckIns
	requests pace.Requests
	waiters  list.List // of waiter; the first watches the clock
	stats    Stats
}

// waiter is a caller in line. The first hears on it that it is first, or of an answer.
type waiter struct {
	woken   chan struct{}
	urgency int64
}

func newThrottle(timeout time.Duration, onStale func(context.Context)) *throttle {
	t := &throttle{origin: time.Now(), onStale: onStale}
	t.requests = pace.NewRequests(&t.pacer, timeout)
	return t
}

// try lets as many of the waiting writes through as may go now. It never goes ahead of a caller that waits.
func (t *throttle) try(waiting []outgoing, manner pace.Manner) (p pace.Permit) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiters.Len() == 0 {
		t.requests.Arrive(time.Since(t.origin))
		p, _ = t.take(waiting, manner)
	}
	return p
}

func (t *throttle) take(waiting []outgoing, manner pace.Manner) (p pace.Permit, lineFull bool) {
	p, lineFull = t.requests.Take(time.Since(t.origin), len(waiting), func(i int) int { return waiting[i].size() }, manner, rand.Float64())
	t.pacer.Charge(writesIn(waiting[:p.Writes]) - p.Writes)
	return p, lineFull
}

// wait is try, but lets at least one through. Callers take turns, the more urgent first.
func (t *throttle) wait(ctx context.Context, waiting []outgoing, manner pace.Manner, urgency int64) (p pace.Permit, err error) {
	if ctx.Err() != nil {
		return p, context.Cause(ctx)
	}
	if p = t.try(waiting, manner); p.Writes > 0 {
		return p, nil
	}
	me := waiter{make(chan struct{}, 1), urgency}
	place := t.join(me)
	defer t.leave(place)
	for ctx.Err() == nil {
		blocked := true // by the caller before it, or by the line
		if t.mu.Lock(); t.waiters.Front() == place {
			p, blocked = t.take(waiting, manner)
		}
		if t.mu.Unlock(); p.Writes > 0 {
			return p, nil
		}
		var due <-chan time.Time
		if !blocked {
			t.heldBack(ctx)
			due = time.After(min(t.delay(), measureEvery))
		}
		select {
		case <-due:
		case <-me.woken:
		case <-ctx.Done():
		}
	}
	return p, context.Cause(ctx)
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

func (t *throttle) committed(p pace.Permit, took time.Duration, waiting uint32, duplicate bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.requests.Committed(p, took)
	t.checkIns.Committed(time.Since(t.origin), took, waiting, duplicate)
}

// lastCheckInDue is for a gateway that has nothing waiting.
func (t *throttle) lastCheckInDue(stillCounted bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.pacer.InFlight() == 0 && (t.checkIns.Drained() || stillCounted)
}

// land frees a request's part of the line.
func (t *throttle) land(p pace.Permit, took time.Duration, answered bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.requests.Land(p, took, answered)
	t.wake()
}

func (t *throttle) join(w waiter) *list.Element {
	t.mu.Lock()
	defer t.mu.Unlock()
	if last := t.waiters.Back(); last == nil || last.Value.(waiter).urgency >= w.urgency {
		return t.waiters.PushBack(w)
	}
	next := t.waiters.Front()
	for next.Value.(waiter).urgency >= w.urgency {
		next = next.Next()
	}
	return t.waiters.InsertBefore(w, next)
}

func (t *throttle) leave(place *list.Element) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiters.Remove(place)
	t.requests.Waited(time.Since(t.origin))
	t.wake()
}

func (t *throttle) wake() {
	if first := t.waiters.Front(); first != nil {
		pause.Wake(first.Value.(waiter).woken)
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
			t.requests.Held(now)
		}
		t.stats.count(result)
	}
	t.wake()
}

// breakSequence takes an ordered request's first failure.
func (t *throttle) breakSequence(p pace.Permit, result *api.Result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.requests.Break(time.Since(t.origin), p, result, rand.Float64())
	t.stats.count(result)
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
