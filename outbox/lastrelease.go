package outbox

import (
	"context"
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// A validator of release 0.3.0 searches only the records that it holds. Its lookups
// still say too_old below a forgotten ID, which may be all that shows an old copy.

// noneHeld is how that release ends a search. Nothing else tells which release gave an answer during an upgrade.
const noneHeld = "the log holds no later ID of this gateway from that position on"

func skippedTrimmed(err error) bool {
	answer, ok := errors.AsType[*api.Error](err)
	return ok && answer.Message == noneHeld
}

// forgotLater reports that the log has forgotten an ID which a snapshot's original may have sent. It can miss one.
func (s *sender) forgotLater(ctx context.Context, l *lineage) (bool, error) {
	var asked []row
	if err := s.store.do(func(t *tx) { asked = t.unsentRows(api.ID{}, l.Unchecked, 1) }); err != nil {
		return false, err
	}
	asked = append(asked, row{Transfer: Transfer{ID: justAbove(l.Unchecked)}})
	err := s.doubtIfLogged(ctx, asked, l.Unchecked, l.From-1)
	if client.HasReason(err, api.TooOld) {
		return true, nil
	}
	return false, err
}
