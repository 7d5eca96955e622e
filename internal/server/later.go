package server

import (
	"bytes"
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
	none := api.Errorf(api.NotFound, "the log holds no later ID of this gateway from that position on")
	from, ok := ask(ctx, v.loop, func(answer func(uint64)) {
		answer(v.node.LaterFrom(record.Key{Gateway: g.Number, ID: id}, max(from, v.First())))
	})
	switch {
	case !ok:
		return found, errStopping
	case from == 0:
		return found, none
	}
	for began := time.Now(); time.Since(began) < searchTurn; {
		page, err := v.Reader.Scan(from, api.MaxPageRecords, api.Filter{Gateway: g.Name}, func(r *api.Record) {
			if found.Position == 0 && r.ID.Version() == 7 && bytes.Compare(r.ID[:], id[:]) > 0 {
				found = api.Record{Position: r.Position, Time: r.Time, Gateway: r.Gateway, ID: r.ID, Payload: []byte{}, Signature: []byte{}}
			}
		})
		if err != nil || found.Position != 0 {
			return found, err
		}
		if from = page.Next; from > page.Last {
			return found, none
		}
	}
	return found, &api.Error{Reason: api.NotFound, FirstPosition: from, Message: "no later ID so far; ask again from first_position"}
}
