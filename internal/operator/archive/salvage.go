package archive

import (
	"context"
	"io"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// Scavenge returns the first intact entry at or after an index, and those that follow it
// without a gap in its object. It returns none at the end.
func (a *Archive) Scavenge(ctx context.Context, index uint64) (found []logstore.Found, err error) {
	for ref, err := range a.Find(ctx, afterIndex(index-1)) {
		var data []byte
		if err == nil {
			data, err = a.get(ctx, ref.Object)
		}
		if err != nil && ReasonOf(err) != api.ArchiveDamaged {
			return nil, err
		}
		if a.Encrypted {
			data, _ = decrypt(a.identities, data) // which gives all before any damage
		}
		for e, position := range intactEntries(ref, data) {
			if n := len(found); n > 0 && e.GetIndex() != found[n-1].Mark.Index+1 {
				break
			} else if e.GetIndex() >= index {
				found = append(found, logstore.Found{Entry: e, Mark: record.Mark{Index: e.GetIndex(), Term: e.GetTerm(), Position: position}})
			}
		}
		if len(found) > 0 {
			break
		}
	}
	return found, nil
}

// LostIDs lists the runs of some saved IDs that have a damaged object.
func (a *Archive) LostIDs(ctx context.Context, saved *SavedIDs) (gaps []ids.Gap, err error) {
	list, err := a.idObjects(ctx, saved)
	if ReasonOf(err) == api.ArchiveDamaged {
		return []ids.Gap{{First: 1, Last: saved.Through.Position}}, nil
	}
	for _, o := range list {
		switch err := a.read(ctx, o.Object, io.Discard); {
		case err == nil || len(gaps) > 0 && gaps[len(gaps)-1].First == o.First:
		case ReasonOf(err) == api.ArchiveDamaged:
			gaps = append(gaps, ids.Gap{First: o.First, Last: o.Last})
		default:
			return nil, err
		}
	}
	return gaps, err
}
