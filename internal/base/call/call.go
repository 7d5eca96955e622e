// Package call runs functions on a goroutine that owns some state, and waits for their answers.
package call

import "context"

// Queue leads to the goroutine, which runs what it receives until Stopped is closed.
type Queue struct {
	Calls   chan func()
	Stopped chan struct{}
}

// Ask runs start on the goroutine, and waits for the answer that it is to give once, then or later.
// If ctx ends or the goroutine stops first, ok is false, and start may or may not run.
func Ask[T any](ctx context.Context, q Queue, start func(answer func(T))) (value T, ok bool) {
	answer := make(chan T, 1)
	call := func() { start(func(value T) { answer <- value }) }
	for calls := q.Calls; ; {
		select {
		case calls <- call:
			calls = nil
		case value = <-answer:
			return value, true
		case <-ctx.Done():
			return value, false
		case <-q.Stopped:
			return value, false
		}
	}
}

// Get is Ask for a function that answers at once.
func Get[T any](ctx context.Context, q Queue, get func() T) (value T, ok bool) {
	return Ask(ctx, q, func(answer func(T)) { answer(get()) })
}

// Do is Get for a function with no result.
func Do(ctx context.Context, q Queue, do func()) (done bool) {
	done, _ = Get(ctx, q, func() bool { do(); return true })
	return done
}
