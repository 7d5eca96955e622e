package reader

import (
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/oldids"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// FindOldID answers an oldids.Question, by which an outbox that is upgraded after the validators learns whether its folder
// was an old copy. NotFound has the position from which to go on, unless the search has reached the end of the log.
func (r *Reader) FindOldID(g *state.Gateway, question api.ID, from uint64) (found api.Record, err error) {
	none := api.Errorf(api.NotFound, "no later ID of an earlier outbox so far")
	if first, index := r.First(), r.index.Load(); from < first {
		if index == nil {
			return found, r.explain(errors.New("it has no ID index yet"))
		}
		later, through, err := index.HasLater(record.Key{Gateway: g.Number, ID: question}, from, first-1)
		if err != nil {
			return found, r.explain(errors.New(err.Error())) // a trim under way is no answer either
		} else if later {
			return found, &api.Error{Reason: api.Trimmed, FirstPosition: first, Message: "the trimmed records hold a later ID of this gateway"}
		}
		none.FirstPosition = through + 1
		return found, none
	}
	filter := api.Filter{Gateway: g.Name, CreatedSince: oldids.After(question), IncludeUndated: true} // as a renewed ID is
	page, err := r.scanFrom(from, 1, filter, func(id api.ID) bool { return oldids.Answers(question, id) }, func(stored *api.Record) {
		found = api.Record{Position: stored.Position, Time: stored.Time, Gateway: g.Name, ID: stored.ID, Payload: []byte{}, Signature: []byte{}}
	})
	switch {
	case api.ReasonOf(err) == api.Trimmed: // just now
		return found, r.explain(errors.New(err.Error()))
	case err != nil || found.Position != 0:
		return found, err
	case page.Next <= page.Last:
		none.FirstPosition = page.Next
	}
	return found, none
}
