package bench

import (
	"context"
	"sync"
	"sync/atomic"
)

// jobs runs the gateways' requests of one kind that are no writes, so that the generator never waits for them.
type jobs[T any] struct {
	queue            chan T
	pending, skipped atomic.Int64
}

// add drops the job if too many are waiting.
func (e *jobs[T]) add(job T) (added bool) {
	e.pending.Add(1)
	select {
	case e.queue <- job:
		return true
	default:
		e.skipped.Add(1)
		e.pending.Add(-1)
		return false
	}
}

// serve runs jobs on so many goroutines until ctx ends.
func (e *jobs[T]) serve(ctx context.Context, count int, do func(context.Context, *T)) {
	var workers sync.WaitGroup
	for range count {
		workers.Go(func() {
			for {
				select {
				case job := <-e.queue:
					do(ctx, &job)
					e.pending.Add(-1)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	workers.Wait()
}

func (e *jobs[T]) undone() int64 { return e.skipped.Load() + e.pending.Load() }
