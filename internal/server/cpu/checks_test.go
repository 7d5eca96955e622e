package cpu

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func open(t *testing.T) *Checks {
	c, err := NewChecks()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// A round that nobody asked for would leave some caller waiting for ever.
func TestEachCheckRunsOnceOrItsRequestIsRefused(t *testing.T) {
	c := open(t)
	var callers sync.WaitGroup
	for seed := range uint64(16) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for range 500 {
				calls := make([]int, 1+random.IntN(1<<random.IntN(9)))
				want := 1
				if c.Run(len(calls), func(i int) { calls[i]++ }) >= 1 {
					want = 0
				}
				for i, got := range calls {
					if got != want {
						t.Errorf("check %d of %d ran %d times, want %d", i, len(calls), got, want)
						return
					}
				}
			}
		})
	}
	callers.Wait()
	if small, large := c.small.waiting.Load(), c.large.waiting.Load(); small != 0 || large != 0 {
		t.Errorf("%d and %d checks still count as waiting", small, large)
	}
}

func TestAFullQueueOfBatchesRefusesBatchesOnly(t *testing.T) {
	c, proceed := open(t), make(chan struct{})
	var first sync.WaitGroup
	first.Go(func() {
		if fullness := c.Run(2*c.limit, func(int) { <-proceed }); fullness != 0 {
			t.Errorf("an empty queue was %v full", fullness)
		}
	})
	for c.large.waiting.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	var ran atomic.Int64
	count := func(int) { ran.Add(1) }
	if fullness := c.Run(piece+1, count); fullness < 1 || ran.Load() != 0 {
		t.Errorf("a batch met a fullness of %v, and %d of its checks ran", fullness, ran.Load())
	}
	if fullness := c.Run(1, count); fullness != 0 || ran.Load() != 1 {
		t.Errorf("a single write met a fullness of %v, and %d checks ran", fullness, ran.Load())
	}
	close(proceed)
	first.Wait()
}

func TestChecksStillRunAfterClose(t *testing.T) {
	c := open(t)
	c.Close()
	var ran atomic.Int64
	if c.Run(c.limit, func(int) { ran.Add(1) }); ran.Load() != int64(c.limit) {
		t.Errorf("%d of %d checks ran", ran.Load(), c.limit)
	}
}
