package client

import (
	"context"
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// Over HTTP, a validator of release 0.4.0 rejects a read that names an epoch. Its pages have no cursor, so stamp checks them.

var errUnchecked = errors.New("the answer is of another epoch than the position, which the validator has not checked")

// orWithoutEpoch makes a request, and again with no epoch if that is why it failed. Each page must
// pass check, since behind a proxy a newer validator may get the second request.
func orWithoutEpoch(ctx context.Context, query Query, request func(ctx context.Context, query Query, check func(*api.Page) error) error) error {
	accepted := false
	err := request(ctx, query, func(*api.Page) error { accepted = true; return nil })
	if cause, ok := errors.AsType[*api.Error](err); accepted || !ok || cause.Reason != api.Malformed || cause.Field != api.ParamEpoch {
		return err
	}
	epoch := query.Epoch
	query.Epoch = 0
	return request(endpoint.WithEpoch(ctx, epoch), query, func(page *api.Page) error {
		if !page.Cursor.IsZero() && page.Cursor.Epoch != epoch {
			return errUnchecked
		}
		return nil
	})
}
