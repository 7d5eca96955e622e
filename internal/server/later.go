package server

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// searchTurn is how long one request may search for a later ID.
const searchTurn = 20 * time.Millisecond

// findLater serves api.OwnLookup's LaterFrom. The ID index nearly always shows that there is
// no later ID, and otherwise which stretches of the log to search.
func (v *validator) findLater(ctx context.Context, g *state.Gateway, id api.ID, from uint64) (found api.Record, err error) {
	for began := time.Now(); time.Since(began) < searchTurn; {
		stretch, ok := ask(ctx, v.loop, func(answer func([2]uint64)) {
			first, last := v.node.LaterFrom(record.Key{Gateway: g.Number, ID: id}, from)
			answer([2]uint64{first, last})
		})
		if !ok {
			return found, errStopping
		}
		if from = stretch[0]; from != 0 {
			if found, from, err = v.Later(g, id, from, stretch[1]); err != nil || found.Position != 0 {
				return found, err
			}
		}
		if from == 0 {
			return found, api.Errorf(api.NotFound, "no later ID of this gateway has committed from that position on")
		}
	}
	return found, &api.Error{Reason: api.NotFound, FirstPosition: from, Message: "no later ID so far; ask again from first_position"}
}
