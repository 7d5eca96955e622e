package client

import (
	"context"
	"errors"

	"github.com/weirlog/weir/api"
)

// FindLater asks for the position and ID of the gateway's first write, from a
// position on, whose ID is a UUIDv7 above id. An outbox needs that once, as it is upgraded from 0.4.0. If the log
// holds none, the error is api.NotFound. If it has trimmed what would tell, the error is api.Trimmed.
// A validator that answers api.UpgradeNeeded is asked about the reworded ID instead, if one is given.
func (g *Gateway) FindLater(ctx context.Context, id api.ID, from uint64, reworded ...api.ID) (api.Record, error) {
	var end api.CheckInResult // without which a long search might never catch up with another writer
	for request := (api.OwnLookup{ID: id, LaterFrom: max(from, 1)}); ; {
		record, err := g.search(ctx, request, reworded)
		cause, _ := errors.AsType[*api.Error](err)
		if cause == nil || cause.Reason != api.NotFound || cause.FirstPosition <= request.LaterFrom {
			return record, err
		}
		if end.Last == 0 {
			if end, err = g.CheckIn(ctx); err != nil {
				return record, err
			}
		}
		if request.LaterFrom = cause.FirstPosition; request.LaterFrom > end.Last {
			return record, cause
		}
	}
}

// search asks each validator in the words of its release, since both may answer while they are being upgraded.
func (g *Gateway) search(ctx context.Context, request api.OwnLookup, reworded []api.ID) (api.Record, error) {
	return g.client.lookUp(ctx, g.client.Epoch(), func(ctx context.Context, t Transport) (api.Record, uint64, error) {
		record, epoch, err := t.LookupOwn(ctx, g.signed(request))
		if len(reworded) > 0 && HasReason(err, api.UpgradeNeeded) {
			return t.LookupOwn(ctx, g.signed(api.OwnLookup{ID: reworded[0], LaterFrom: request.LaterFrom}))
		}
		return record, epoch, err
	})
}
