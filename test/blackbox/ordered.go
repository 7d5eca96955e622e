package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	requestsInSequence = 4
	writesInRequest    = 5 // at most
)

// newOrderlyGateways returns one gateway for tricks, and then those that each write a chain.
func newOrderlyGateways(log uuid) []*gateway {
	var gateways []*gateway
	for _, newID := range []func() uuid{timeOrderedID, timeOrderedID, randomID} {
		gateways = append(gateways, &gateway{signer: newSigner(log, fmt.Sprintf("ordered-%x", randomBytes(4))), newID: newID})
	}
	return gateways
}

func (r *recorder) writeInOrder(c *crew) {
	g := r.orderly[0]
	c.repeat(300*time.Millisecond, func() {
		forged := g.fresh()
		forged.Payload[0] ^= 1
		forged.flaw = "bad_signature"
		r.sendOrdered(order{}, chained(g.fresh(), forged, g.fresh()))
	})
	c.repeat(500*time.Millisecond, func() {
		// The first write is never sent, so the second has nothing to follow.
		r.sendOrdered(order{Sequence: randomID().String(), Offset: 1}, chained(g.fresh(), g.fresh())[1:])
	})
	c.repeat(500*time.Millisecond, func() { r.sendOrdered(order{Epoch: r.epoch + 1}, []write{g.fresh()}) })
	for _, g := range r.orderly[1:] {
		c.start(func(ctx context.Context) { r.writeChain(ctx, g) })
	}
}

func (r *recorder) sendOrdered(o order, writes []write) []attempt {
	return r.post(r.anyRoute(), request{Class: classOrdered, Batch: true, Order: &o}, writes)
}

func chained(writes ...write) []write {
	for i := 1; i < len(writes); i++ {
		writes[i].after = writes[i-1].digest()
	}
	return writes
}

// writeChain writes an endless chain, as docs/ordered.md says to. Each sequence starts at the first write
// that is not known to have committed, and does not wait for the later requests of one that failed.
func (r *recorder) writeChain(ctx context.Context, g *gateway) {
	var requests sync.WaitGroup
	defer requests.Wait()
	var waiting []write
	var newest digest
	for pause := time.Duration(0); sleep(ctx, pause+jitter(40*time.Millisecond)); {
		for len(waiting) < requestsInSequence*writesInRequest {
			w := g.fresh()
			w.after, newest = newest, w.digest()
			waiting = append(waiting, w)
		}
		var answers []chan []attempt
		o := order{Sequence: randomID().String(), Epoch: r.epoch}
		for range requestsInSequence {
			answer, own, writes := make(chan []attempt, 1), o, waiting[o.Offset:][:1+rand.IntN(writesInRequest)]
			requests.Go(func() {
				time.Sleep(rand.N(10 * time.Millisecond)) // so that they overtake one another
				answer <- r.sendOrdered(own, writes)
			})
			answers, o.Offset = append(answers, answer), o.Offset+len(writes)
		}
		var done int
		done, pause = awaitPrefix(answers)
		waiting = waiting[done:]
	}
}

// awaitPrefix returns how many writes committed before the first failure, and that failure's hint.
func awaitPrefix(answers []chan []attempt) (done int, hint time.Duration) {
	for _, answer := range answers {
		attempts := <-answer
		if i := slices.IndexFunc(attempts, func(a attempt) bool { return a.Outcome != committed }); i >= 0 {
			return done + i, time.Duration(attempts[i].RetryAfterMS) * time.Millisecond
		}
		done += len(attempts)
	}
	return done, 0
}
