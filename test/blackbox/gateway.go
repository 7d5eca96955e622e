package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const maxRequestsInFlight = 200 // for each gateway

// sendPattern is how a gateway sends: up to batch writes about every period, without waiting for answers.
type sendPattern struct {
	class  class
	period time.Duration
	batch  int
}

// gateway obeys hints and retries under the same ID, unless it floods. A flooder drops what fails.
type gateway struct {
	signer
	sendPattern
	newID func() uuid

	mu          sync.Mutex
	outbox      []write
	inFlight    int
	pausedUntil instant
	pace        float64 // writes a second, or 0 for no limit
	allowance   float64
	lastTurn    instant
}

// load is about 300 light writes a second from 150 × spread gateways, and 6,500 × scale others.
type load struct{ scale, spread int }

func newGateways(log uuid, l load) map[string]*gateway {
	run := fmt.Sprintf("%x", randomBytes(3))
	gateways := map[string]*gateway{}
	add := func(count int, h sendPattern) {
		for range count {
			n := len(gateways)
			g := &gateway{signer: newSigner(log, fmt.Sprintf("%s-%s-%d", h.class, run, n)), sendPattern: h, newID: timeOrderedID}
			if n%3 == 0 {
				g.newID = randomID
			}
			gateways[g.name] = g
		}
	}
	add(150*l.spread, sendPattern{classLight, time.Duration(l.spread) * 500 * time.Millisecond, 1})
	add(6, sendPattern{classHeavy, 20 * time.Millisecond, 10 * l.scale})
	add(1, sendPattern{classFlood, 10 * time.Millisecond, 35 * l.scale})
	add(1, sendPattern{classFlood, 2 * time.Millisecond, 1})
	return gateways
}

func (g *gateway) fresh() write { return g.sign(g.newID(), randomBytes(128+rand.IntN(65))) }

func (g *gateway) run(ctx context.Context, r *recorder) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for sleep(ctx, jitter(g.period)) {
		if writes := g.take(); len(writes) > 0 {
			requests.Go(func() { g.deliver(r, writes) })
		}
	}
}

// take returns the writes for this turn, retries first.
func (g *gateway) take() []write {
	g.mu.Lock()
	defer g.mu.Unlock()
	turn := now()
	g.allowance = min(g.allowance+g.pace*(turn-g.lastTurn).Seconds(), float64(2*g.batch))
	g.lastTurn = turn
	if turn < g.pausedUntil || g.inFlight >= maxRequestsInFlight {
		return nil
	}
	n := g.batch
	if g.pace > 0 {
		n = min(n, int(g.allowance))
		g.allowance -= float64(n)
	}
	if n == 0 {
		return nil
	}
	retries := min(n, len(g.outbox))
	writes := append(make([]write, 0, n), g.outbox[:retries]...)
	g.outbox = g.outbox[retries:]
	for len(writes) < n {
		writes = append(writes, g.fresh())
	}
	g.inFlight++
	return writes
}

func (g *gateway) deliver(r *recorder, writes []write) {
	attempts := r.send(r.anyRoute(), g.class, writes...)
	g.settle(writes, attempts)
	if w, a := writes[0], attempts[0]; a.Outcome == committed && (g.class == classLight || rand.IntN(8) == 0) {
		r.keep(w, a.Position)
		r.readBack(w.key, a.Position)
	}
}

func (g *gateway) settle(writes []write, attempts []attempt) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inFlight--
	if g.class == classFlood {
		return
	}
	for i, a := range attempts {
		if !a.final() {
			g.outbox = append(g.outbox, writes[i])
			g.pausedUntil = max(g.pausedUntil, now()+time.Duration(a.RetryAfterMS)*time.Millisecond)
		}
		if a.Outcome == committed || a.Outcome == refused {
			g.pace = a.Pace
		}
	}
}
