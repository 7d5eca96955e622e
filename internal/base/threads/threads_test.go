package threads

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestOneThreadIsEnoughOnlyForALightLoad(t *testing.T) {
	var g gauge
	for _, step := range []struct {
		name   string
		looks  int
		late   time.Duration
		load   float64
		enough bool
	}{
		{"a light load", 100, 0, 0.4, true},
		{"a sudden one", 1, 0, 1, false},
		{"straight after it", 1, 0, 0.4, true},
		{"a thread that the system holds up", 1, 4 * lookEvery, 0.1, false},
		{"a lasting load", 100, 0, 0.7, false},
		{"a lull in it", 1, 0, 0.1, false},
		{"its end", 20, 0, 0.1, true},
	} {
		var enough bool
		for range step.looks {
			elapsed := lookEvery + step.late
			enough = g.oneIsEnough(elapsed, time.Duration(step.load*float64(elapsed)))
		}
		if enough != step.enough {
			t.Errorf("%s: one thread is enough: %v", step.name, enough)
		}
	}
}

func TestThreadsFollowTheLoadAndMostDoesNot(t *testing.T) {
	const all = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(all))
	defer most.Store(0)
	await := func(threads int, meanwhile func()) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) != threads; meanwhile() {
			if time.Now().After(deadline) {
				t.Fatalf("there are still %d threads, and not %d", runtime.GOMAXPROCS(0), threads)
			}
		}
		if Most() != all {
			t.Fatalf("with %d threads, Most is %d", threads, Most())
		}
	}
	rest := func() { time.Sleep(lookEvery) }
	ctx, stop := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { FollowLoad(ctx) })
	await(1, rest)
	await(all, func() {})
	await(1, rest)
	await(all, func() { WantAll(); rest() })
	await(1, rest)
	stop()
	following.Wait()
	await(all, rest)
}
