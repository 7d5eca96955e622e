package client

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/weirlog/weir/api"
)

// FindLater returns the position and ID of the gateway's first write, from a position on, whose
// ID is a UUIDv7 above id. That shows a program that its own records are out of date. If the log
// holds none, the error is api.NotFound. If it has trimmed what would tell, the error is api.Trimmed.
// Validators of release 0.2.0 give api.UpgradeNeeded.
func (g *Gateway) FindLater(ctx context.Context, id api.ID, from uint64) (api.Record, error) {
	var end uint64 // of the log, without which a long search might never catch up with another writer
	for request := (api.OwnLookup{ID: id, LaterFrom: max(from, 1)}); ; {
		record, err := g.lookUp(ctx, request)
		switch cause, _ := errors.AsType[*api.Error](err); {
		case cause == nil:
		case cause.Reason == api.NotFound && cause.FirstPosition > request.LaterFrom:
			if end == 0 {
				last, _ := g.CheckIn(ctx) // a validator of release 0.3.0 does not tell
				end = cmp.Or(last.Last, math.MaxUint64)
			}
			if request.LaterFrom = cause.FirstPosition; request.LaterFrom <= end {
				continue
			}
			err = api.Errorf(api.NotFound, "no later ID of this gateway had committed through position %d", end)
		case cause.Reason == api.Malformed, cause.Reason == api.BadSignature:
			// An older validator refuses the field, or leaves it out of what it verifies.
			if _, err = g.Lookup(ctx, id); err == nil || HasReason(err, api.NotFound) || HasReason(err, api.TooOld) {
				err = api.Errorf(api.UpgradeNeeded, "this validator cannot search for later IDs")
			}
		}
		return record, err
	}
}
