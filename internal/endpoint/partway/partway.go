// Package partway lets a worker's Apply say that the first records of its page are done.
package partway

import "context"

type key struct{}

// With has reached called for each Report under ctx.
func With(ctx context.Context, reached func(position uint64)) context.Context {
	return context.WithValue(ctx, key{}, reached)
}

// Report says that the work through a position is done, even if the rest fails.
func Report(ctx context.Context, position uint64) {
	if reached, ok := ctx.Value(key{}).(func(uint64)); ok {
		reached(position)
	}
}
