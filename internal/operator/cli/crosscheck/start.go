package crosscheck

import (
	"context"
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// compareStarts reports the validators that lack records which another still serves.
func (c *comparison) compareStarts(ctx context.Context) {
	holder, earliest := "", c.First
	for _, v := range c.validators {
		if first, ok := v.servesBefore(ctx, earliest); ok {
			holder, earliest = v.name, first
		}
	}
	for _, v := range c.validators {
		if holder != "" && v.first > earliest {
			c.notef("%s starts at position %d, but %s still holds the records from %d on", v.name, v.first, holder, earliest)
		}
	}
}

// servesBefore returns the validator's first position, if that is below another. Its status may
// be from before a trim that the others had applied, but a read is not.
func (v *validator) servesBefore(ctx context.Context, position uint64) (first uint64, ok bool) {
	for first = v.first; first < position; {
		page, err := v.client.Read(ctx, client.Query{From: first, Epoch: v.client.Epoch(), Limit: 1})
		trimmed, refused := errors.AsType[*api.Error](err)
		if err == nil && len(page.Records) > 0 { // perhaps from the archive, but its status is now current
			status, err := v.client.Status(ctx)
			return status.FirstPosition, err == nil && status.FirstPosition < position
		}
		if !refused || trimmed.Reason != api.Trimmed || trimmed.FirstPosition <= first {
			return first, false
		}
		first = trimmed.FirstPosition
	}
	return first, false
}
