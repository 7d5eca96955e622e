package client

import (
	"context"
	"errors"

	"github.com/weirlog/weir/api"
)

// FindLater returns the position and ID of the gateway's first write, from a position on, whose
// ID is a UUIDv7 above id. That shows a program that its own records are out of date. If the log
// holds none, the error is api.NotFound. Validators of release 0.2.0 give api.UpgradeNeeded.
func (g *Gateway) FindLater(ctx context.Context, id api.ID, from uint64) (api.Record, error) {
	for request := (api.OwnLookup{ID: id, LaterFrom: max(from, 1)}); ; {
		record, err := g.lookUp(ctx, request)
		switch cause, _ := errors.AsType[*api.Error](err); {
		case cause == nil:
		case cause.Reason == api.NotFound && cause.FirstPosition > request.LaterFrom:
			request.LaterFrom = cause.FirstPosition
			continue
		case cause.Reason == api.Malformed, cause.Reason == api.BadSignature:
			// An older validator refuses the field, or leaves it out of what it verifies.
			if _, err = g.Lookup(ctx, id); err == nil || HasReason(err, api.NotFound) || HasReason(err, api.TooOld) {
				err = api.Errorf(api.UpgradeNeeded, "this validator cannot search for later IDs")
			}
		}
		return record, err
	}
}
