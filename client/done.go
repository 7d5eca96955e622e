package client

import (
	"context"
	"errors"

	"github.com/weirlog/weir/api"
)

// ErrPending is for an Apply that has passed its page on, and will call Done later with the same context. The worker goes on
// to the next page, but its cursor stays. So Apply must return this until all that it has passed on is done.
var ErrPending = errors.New("the page is not done yet")

type doneKey struct{}

// Done tells a worker, from within its Apply and with that context, that the page is finished through a record.
// Those records then count whatever becomes of the rest. It is not for a worker that stores its own cursor.
func Done(ctx context.Context, record api.Record) {
	if reached, ok := ctx.Value(doneKey{}).(func(uint64)); ok {
		reached(record.Position)
	}
}
