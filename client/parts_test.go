package client_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
)

const commitTakes = 50 * time.Millisecond

// orderedLog accepts the writes of sequences, and refuses one in refuseEvery if that is set.
type orderedLog struct {
	*fake
	t           *testing.T
	random      *rand.Rand
	refuseEvery int

	accepted  []api.ID
	committed int
	reached   map[api.ID]uint32
	servedBy  map[api.ID]int
}

type orderedValidator struct {
	*orderedLog
	number int
}

func (v orderedValidator) WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	time.Sleep(time.Duration(order.Offset)) // so that requests of one moment arrive in their order
	results := make([]api.Result, len(writes))
	first, count := v.accept(order, writes, results)
	if count == 0 {
		return results, 1, nil
	} else if count < len(writes) {
		_ = endpoint.TakePart(ctx, new(api.Part), results)
	}
	time.Sleep(commitTakes)
	for i := range count {
		results[i] = api.Result{Outcome: api.Committed, Position: uint64(first + i + 1)}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.committed += count
	return results, 1, nil
}

func (v orderedValidator) accept(order api.Order, writes []api.Write, results []api.Result) (first, count int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if first = len(v.accepted); order.Offset == 0 {
		if v.servedBy[order.Sequence] = v.number; v.committed < first {
			v.t.Errorf("a sequence began with %d earlier writes uncommitted", first-v.committed)
		}
	} else if v.servedBy[order.Sequence] != v.number {
		v.t.Error("a sequence went to two validators")
	}
	for i, w := range writes {
		switch {
		case v.reached[order.Sequence] != order.Offset+uint32(i):
			results[i] = api.Result{Outcome: api.Refused, Reason: api.OutOfOrder, RetryAfterMS: 10}
		case v.refuseEvery > 0 && v.random.IntN(v.refuseEvery) == 0:
			results[i] = refusal(1, 0)
		default:
			v.reached[order.Sequence]++
			v.accepted = append(v.accepted, w.ID)
		}
	}
	return first, len(v.accepted) - first
}

func TestAStreamKeepsItsOrderThroughRefusalsAndNeverWaitsWithout(t *testing.T) {
	for seed, refuseEvery := range []int{0, 7, 100, 500} {
		synctest.Test(t, func(t *testing.T) {
			log := &orderedLog{
				fake: newFake(), t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), refuseEvery: refuseEvery,
				reached: map[api.ID]uint32{}, servedBy: map[api.ID]int{},
			}
			_, gateway := connect(t, client.Config{Transports: []client.Transport{orderedValidator{log, 1}, orderedValidator{log, 2}}})
			all, more, began := entries(1500), make(chan []*client.Entry, 50), time.Now()
			for some := range slices.Chunk(all, 30) {
				more <- some
			}
			close(more)
			for some := range more {
				if err := gateway.StreamOrdered(t.Context(), some, more); err != nil {
					t.Fatal(err)
				}
			}
			for i, e := range all {
				if e.Result.Position != uint64(i+1) || log.accepted[i] != e.ID {
					t.Fatalf("entry %d has %+v", i, e.Result)
				}
			}
			if trips := time.Since(began) / commitTakes; refuseEvery == 0 && trips > 5 {
				t.Errorf("50 slices took %d round trips", trips)
			}
		})
	}
}

func TestALongSequenceStaysWithItsValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &orderedLog{fake: newFake(), t: t, reached: map[api.ID]uint32{}, servedBy: map[api.ID]int{}}
		_, gateway := connect(t, client.Config{Transports: []client.Transport{orderedValidator{log, 1}, orderedValidator{log, 2}}})
		more := make(chan []*client.Entry)
		go func() {
			for range 300 {
				time.Sleep(commitTakes / 2)
				more <- entries(1)
			}
		}()
		if err := gateway.StreamOrdered(t.Context(), entries(100), more); err != nil || len(log.servedBy) != 1 || len(log.accepted) != 400 {
			t.Fatalf("it ended in %v, with %d writes in %d sequences", err, len(log.accepted), len(log.servedBy))
		}
	})
}

func TestAnInvalidEntryEndsAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &orderedLog{fake: newFake(), t: t, reached: map[api.ID]uint32{}, servedBy: map[api.ID]int{}}
		_, gateway := connect(t, client.Config{Transports: []client.Transport{orderedValidator{log, 1}}})
		all, more := entries(6), make(chan []*client.Entry, 2)
		all[3].Payload = make([]byte, api.MaxPayloadBytes+1)
		more <- all[2:5]
		more <- all[5:]
		if err := gateway.StreamOrdered(t.Context(), all[:2], more); !client.HasReason(err, api.TooLarge) || len(log.accepted) != 3 || len(more) != 1 {
			t.Fatalf("it ended in %v, with %d accepted", err, len(log.accepted))
		}
		wantResult(t, all[4], api.Refused, api.OutOfOrder)
	})
}

// scriptedOrder answers each ordered request, after a millisecond, with one failure from some offset of its sequence on.
type scriptedOrder struct {
	*fake
	commits uint32
	failure api.Result
	sent    atomic.Int64
}

func (v *scriptedOrder) WriteOrdered(_ context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	time.Sleep(time.Millisecond)
	v.sent.Add(int64(len(writes)))
	results := slices.Repeat([]api.Result{v.failure}, len(writes))
	for i := 0; i < len(writes) && order.Offset+uint32(i) < v.commits; i++ {
		results[i] = api.Result{Outcome: api.Committed, Position: 1}
	}
	return results, 1, nil
}

func TestAnOrderedCallThatGetsOnBetweenBusyLookupsWaitsOnlyTheirHints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &scriptedOrder{fake: newFake(), commits: 10, failure: api.Result{Outcome: api.Refused, Reason: api.LookupsBusy, RetryAfterMS: 100}}
		_, gateway := connect(t, client.Config{Transports: []client.Transport{v}})
		began := time.Now()
		if err := gateway.WriteOrdered(t.Context(), entries(1000)...); err != nil || time.Since(began) > 11*time.Second || v.sent.Load() > 4000 {
			t.Fatalf("it ended in %v after %v and %d attempts", err, time.Since(began), v.sent.Load())
		}
	})
}

func TestAnOrderedCallSoonPausesWhenEveryValidatorTurnsItAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &scriptedOrder{fake: newFake(), failure: api.Result{Outcome: api.Refused, Reason: api.CatchingUp, Scope: api.ScopeValidator, RetryAfterMS: 150}}
		_, gateway := connect(t, client.Config{Transports: []client.Transport{v}})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := gateway.WriteOrdered(ctx, entries(1000)...); err == nil || v.sent.Load() > 1500 {
			t.Fatalf("it ended in %v after %d attempts", err, v.sent.Load())
		}
	})
}
