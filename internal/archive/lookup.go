package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// At returns the record at a position.
func (h *History) At(ctx context.Context, position uint64) (found api.Record, err error) {
	p, err := h.seek(ctx, position, api.Filter{}, true)
	if err == nil {
		_, err = p.Scan(position, 1, api.Filter{}, func(r *api.Record) { found = Keep(r) })
	}
	return found, err
}

// Keep copies a record that is being visited.
func Keep(r *api.Record) api.Record {
	kept := *r
	kept.Payload, kept.Signature = bytes.Clone(r.Payload), bytes.Clone(r.Signature)
	return kept
}

// Search looks for a write in at most so many objects, before the position end. The time in a UUIDv7 says which may hold it.
// A record with no position says that it is not there. The error is api.TooOld if it may lie where the search did not reach.
// A search that runs out of time goes on from there when it is repeated.
func (h *History) Search(ctx context.Context, gateway string, id api.ID, end uint64, objects int) (found api.Record, err error) {
	filter := api.Filter{Gateway: gateway}
	if created, dated := api.IDTime(id); dated {
		filter.CreatedSince, filter.CreatedUntil = created, created.Add(time.Millisecond)
	}
	cluster := h.State.Cluster()
	key := searchKey{cluster.GetEpoch(), cluster.GetArchive().GetLocation(), gateway, id}
	s := h.searches.take(key)
	for s.from < end && found.Position == 0 {
		p, err := h.seek(ctx, s.from, filter, true)
		if gone, ok := errors.AsType[*api.Error](err); ok && gone.Reason == api.Trimmed {
			s.from, s.start = gone.FirstPosition, gone.FirstPosition
			continue
		} else if err != nil {
			h.searches.keep(key, s)
			return found, err
		}
		if p.object != nil && p.object.name != s.last {
			s.last, s.objects = p.object.name, s.objects+1
		}
		if s.objects > objects && p.page.Next < end {
			return found, &api.Error{Reason: api.TooOld, FirstPosition: end, Message: fmt.Sprintf("the log has forgotten this gateway's IDs of that age, and a lookup "+
				"searches the archive only so far; a read of this gateway from position %d, with the ID's time as created_since and created_until, searches the rest", s.from)}
		}
		page, err := p.Scan(s.from, api.MaxPageRecords, filter, func(r *api.Record) {
			if r.ID == id {
				found = Keep(r)
			}
		})
		if s.from = page.Next; err != nil {
			return found, err
		}
	}
	if found.Position != 0 || s.start == 0 {
		return found, nil
	}
	if found, err = h.searchFirstIDs(ctx, gateway, id, s.start, objects-s.objects, &s.ids); ctx.Err() != nil {
		h.searches.keep(key, s)
	}
	return found, err
}

// searchFirstIDs looks among the IDs of the records before the position start.
func (h *History) searchFirstIDs(ctx context.Context, gateway string, id api.ID, start uint64, objects int, at *searchedIDs) (found api.Record, err error) {
	cluster := h.State.Cluster()
	number, err := reader.NumberOf(&h.State.Gateways, gateway)
	if err != nil {
		return found, err
	}
	m, _, err := (&Place{history: h, epoch: cluster.Epoch}).manifest(ctx)
	if err != nil {
		return found, err
	}
	unknown := &api.Error{Reason: api.TooOld, FirstPosition: start, Message: fmt.Sprintf(
		"the archive or backup cannot tell whether this write has committed; if it has, it was before position %d, and may be in an older one", start)}
	if m.FirstIDs == nil {
		return found, unknown
	}
	list, err := h.cache.get(ctx, cluster.Epoch, Ref{Object: m.FirstIDs.List}, h.load(func(ctx context.Context, s store) (c content, err error) {
		c.idList, err = s.idObjects(ctx, m.FirstIDs)
		return c, err
	}))
	if err != nil {
		return found, err
	} else if len(list.idList) > objects {
		return found, unknown
	}
	if at.list != list.name {
		*at = searchedIDs{list: list.name}
	}
	search := ids.NewPieceSearch([32]byte(cluster.IndexKey), record.Key{Gateway: number, ID: id})
	for _, o := range list.idList[at.passed:] {
		object, err := h.cache.get(ctx, cluster.Epoch, Ref{Object: o.Object}, h.loadIDs(m, o.Object))
		if err != nil {
			return found, err
		}
		for _, piece := range object.idPieces {
			if err := search.Read(piece); err != nil {
				return found, err
			}
		}
		if search.Position != 0 {
			return api.Record{Position: search.Position, Gateway: gateway, ID: id, Void: search.Void, Trimmed: true}, nil
		}
		at.passed, at.forgotten = at.passed+1, at.forgotten || search.Forgotten != 0
	}
	if at.forgotten {
		return found, unknown
	}
	return found, h.State.LookupOfLost(record.Key{Gateway: number, ID: id})
}

func (h *History) loadIDs(m *Manifest, o Object) func() (content, error) {
	return h.load(func(ctx context.Context, s store) (c content, err error) {
		a := &Archive{Manifest: m, store: s, identities: h.Identities}
		err = h.download(ctx, o, func() error {
			return a.eachPiece(ctx, o, func(piece []byte) error { c.idPieces = append(c.idPieces, piece); return nil })
		})
		return c, err
	})
}
