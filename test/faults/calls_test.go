//go:build extras

package faults

// The tests make their own requests, one attempt each, since the client package
// would retry and move on to another validator. Any goroutine may make them.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/weirlog/weir/api"
)

// callTimeout is longer than a validator ever keeps a request waiting.
const callTimeout = 15 * time.Second

// call posts body, or makes a GET if that is nil. A failure that the validator stated is an *api.Error.
func (r *rig) call(ctx context.Context, node int, path string, body, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := r.Endpoint(node).Call(ctx, path, body, answer)
	return err
}

// read is a default read, which must see every write acknowledged before it.
func (r *rig) read(ctx context.Context, node int, from uint64, limit int) (page api.Page, err error) {
	err = r.call(ctx, node, fmt.Sprintf("%s?from=%d&limit=%d", api.PathRecords, from, limit), nil, &page)
	return page, err
}

// lookup is a default lookup of one of the pen's writes. Its position is zero if
// the validator says that it has not committed.
func (r *rig) lookup(ctx context.Context, node int, id api.ID) (position uint64, err error) {
	var found api.Record
	err = r.call(ctx, node, fmt.Sprintf("%s?gateway=%s&id=%s", api.PathLookup, penName, id), nil, &found)
	if failure, ok := errors.AsType[*api.Error](err); ok && failure.Reason == api.NotFound {
		return 0, nil
	}
	return found.Position, err
}

// scan visits a validator's records up to a position that has been acknowledged.
// It waits while the validator declines to answer.
func (r *rig) scan(node int, last uint64, visit func(*api.Record)) error {
	for from, answeredAt := uint64(1), time.Now(); from <= last; {
		page, err := r.read(r.ctx, node, from, int(min(last-from+1, api.MaxPageRecords)))
		switch {
		case err != nil && time.Since(answeredAt) > patience:
			return fmt.Errorf("read position %d from %s: %w", from, r.Name(node), err)
		case err != nil:
			time.Sleep(pollPeriod)
			continue
		case len(page.Records) == 0:
			return fmt.Errorf("the log of %s ends at %d, but %d was acknowledged", r.Name(node), page.Last, last)
		}
		for i := range page.Records {
			visit(&page.Records[i])
		}
		from, answeredAt = page.Next, time.Now()
	}
	return nil
}

// unavailable reports whether a validator said that it cannot answer for now.
func unavailable(err error) bool {
	failure, ok := errors.AsType[*api.Error](err)
	return ok && failure.Reason.HTTPStatus() == http.StatusServiceUnavailable
}
