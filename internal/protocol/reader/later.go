package reader

import (
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// laterRecords bounds the gateway's records that one search reads.
const laterRecords = 1024

// Later searches some of the positions from first through last for a gateway's UUIDv7 above id.
// If it finds none, it returns the position from which to go on, or zero at the end of the log.
func (r *Reader) Later(g *state.Gateway, id api.ID, first, last uint64) (found api.Record, next uint64, err error) {
	if held := r.First(); first < held {
		return r.trimmedLater(g, id, first, min(last, held-1))
	}
	page, err := r.Scan(first, laterRecords, api.Filter{Gateway: g.Name}, func(stored *api.Record) {
		if found.Position == 0 && api.AnswersLater(id, stored.ID) {
			found = api.Record{Position: stored.Position, Time: stored.Time, Gateway: g.Name, ID: stored.ID, Payload: []byte{}, Signature: []byte{}}
		}
	})
	switch {
	case api.ReasonOf(err) == api.Trimmed: // just now
		return api.Record{}, first, nil
	case err != nil || page.Next > page.Last:
		return found, 0, err
	}
	return found, page.Next, nil
}

func (r *Reader) trimmedLater(g *state.Gateway, id api.ID, first, last uint64) (found api.Record, next uint64, err error) {
	index := r.index.Load()
	if index == nil {
		return found, 0, r.explain(errors.New("it has no ID index yet"))
	}
	later, err := index.TrimmedLater(record.Key{Gateway: g.Number, ID: id}, first, last)
	switch {
	case errors.Is(err, ids.ErrFirstUnknown):
		failure := api.Errorf(api.Trimmed, "the trimmed records may hold a later ID of this gateway, and the log cannot tell which or where")
		failure.FirstPosition = r.First()
		return found, 0, failure
	case err != nil:
		return found, 0, r.explain(errors.New(err.Error())) // a trim under way is no answer either
	case later.ID == api.ID{}:
		return found, later.Position + 1, nil
	}
	return api.Record{Position: later.Position, Gateway: g.Name, ID: later.ID, Trimmed: true}, 0, nil
}
