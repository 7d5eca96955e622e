package client

import (
	"context"

	"github.com/weirlog/weir/api"
)

type doneKey struct{}

// Done tells a worker, from within its Apply and with that context, that the page is finished through a record.
// Those records then count whatever becomes of the rest. It is not for a worker that stores its own cursor.
func Done(ctx context.Context, record api.Record) {
	if reached, ok := ctx.Value(doneKey{}).(func(uint64)); ok {
		reached(record.Position)
	}
}
