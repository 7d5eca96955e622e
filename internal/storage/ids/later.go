package ids

import (
	"errors"
	"math"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// highestLow is the highest second half that a UUIDv7 can have.
	highestLow = 0xbfff_ffff_ffff_ffff
	// laterChunk bounds the records that one call of TrimmedLater reads.
	laterChunk = 4096
	// laterKeys bounds the later keys that it compares. A run is in the order of its keys, so any of them may have come first.
	laterKeys = 1 << 20
)

// ErrFirstUnknown means that trimmed positions may hold a later ID, and that the index cannot tell which was the first.
var ErrFirstUnknown = errors.New("the first later ID is not known")

// precedes reports that another key is a later UUIDv7 of the same gateway.
func (k sortKey) precedes(other sortKey) bool {
	return other.gateway == k.gateway && other.high>>12&0xf == 7 && other.compare(k) > 0
}

// mayPrecede reports that an ID whose first half is no higher than top may be later than k.
func (k sortKey) mayPrecede(top uint64) bool {
	return k.high < top || k.high == top && k.low < highestLow
}

// farMark returns the cell that a cover holds for a gateway's UUIDv7s that are dated past 2109. Their own
// cells lie among those of random IDs, and no ID has this one. Hashes often read as such a UUIDv7, so
// those with an outbox's mark have their own, too far from the others' for a cover to join them.
// An outbox's renewed IDs lie among the random ones too, and share that mark.
func farMark(gateway uint32, ofOutbox bool) cell {
	mark := untimed | 1<<39 | cell(gateway)
	if ofOutbox {
		mark |= 1 << 38
	}
	return mark
}

// noteFar is for each key that the summary notes.
func (s *summary) noteFar(k sortKey) {
	if k.high>>cellShift >= math.MaxUint32 && k.high>>12&0xf == 7 && k.low>>62 == 2 || k.renewed() {
		s.cover = s.cover.with(farMark(k.gateway, k.ofOutbox()))
	}
}

// LaterFrom returns the first stretch of positions, from one on, in which key's gateway may have
// an ID that answers a search for key. It is zero if there is none. LaterFrom belongs to the loop.
func (x *Index) LaterFrom(key record.Key, from uint64) (first, last uint64) {
	first, last = x.anyLaterFrom(key, from)
	switch since := x.tops.unbroken; {
	case first == 0 || first > since.last || !api.IsOutboxSearch(key.ID) || !x.folders.ruleOut(sortKeyOf(key)):
		return first, last
	case first < since.first:
		return first, min(last, since.first-1)
	default:
		return x.anyLaterFrom(key, since.last+1)
	}
}

// anyLaterFrom is LaterFrom for the IDs of all the gateway's writers.
func (x *Index) anyLaterFrom(key record.Key, from uint64) (first, last uint64) {
	k, v := sortKeyOf(key), x.view.Load()
	first, last = x.datedLaterFrom(v, k, from)
	holdsFar := func(c cover) bool {
		return c.holds(farMark(k.gateway, true)) || !api.IsOutboxSearch(key.ID) && c.holds(farMark(k.gateway, false))
	}
	before := extent{from, first - 1} // which has no end if first is zero
	for _, p := range v.tiling.overlapping(before) {
		if holdsFar(p.run.cover) {
			return max(from, p.first), min(p.last, before.last)
		}
	}
	for _, t := range v.tables {
		if in := (extent{max(from, t.first), min(t.last, before.last)}); !in.empty() && holdsFar(t.cover) {
			return in.first, in.last
		}
	}
	return first, last
}

// datedLaterFrom is anyLaterFrom without the dates past 2109, unless k has one too.
func (x *Index) datedLaterFrom(v *view, k sortKey, from uint64) (first, last uint64) {
	cells, topped := interval{cell(k.high >> cellShift), untimed - 1}, k.mayPrecede(*topOf(x.tops.highest, k.gateway))
	if cells.low >= math.MaxUint32 {
		cells, topped = interval{cells.low | untimed, 2*untimed - 1}, true
	}
	if x.saved.through > 0 && watermarked(k.gateway, cells.low) && !k.mayPrecede(*topOf(x.saved.highest, k.gateway)) {
		from = max(from, x.saved.through+1)
	}
	for _, g := range v.groups {
		left, own := extent{max(from, g.first), g.last}, cells
		if !topped && g.last <= x.tops.unbroken.last {
			left.last = min(left.last, max(x.tops.unbroken.first, 1)-1)
		}
		if g.loaded && watermarked(k.gateway, cells.low) {
			if !g.watermarks.mayHold(k.gateway, cells.low) {
				continue
			}
			own.high = cell(g.watermarks[k.gateway]) - 1
		}
		for _, p := range v.tiling.within(left) {
			if p.run.cover.meets(own) {
				return p.first, p.last
			}
		}
	}
	if !topped {
		return 0, 0
	}
	return max(from, v.groups.end()+1), math.MaxUint64
}

// Later is what a search of trimmed positions has found.
type Later struct {
	// ID is zero if there is no later one through Position. Otherwise it is the first, except as in api.TakesAnyTrimmed.
	ID api.ID
	// Position is the ID's, or the end of the tombstone that has forgotten it.
	Position uint64
}

// TrimmedLater searches some of the positions from first through last for a UUIDv7 of key's
// gateway above key's, or else a renewed ID that answers. It works whether or not the log still has their records.
func (x *Index) TrimmedLater(key record.Key, first, last uint64) (found Later, err error) {
	k, v := sortKeyOf(key), x.view.Load()
	if first > v.sealed {
		found.Position = min(last, first+laterChunk-1)
		err = x.scanHeads(extent{first, found.Position}, func(position uint64, h *record.Head, _ int64) {
			if found.ID == (api.ID{}) && (k.precedes(sortKeyOf(h.Key)) || h.Gateway == key.Gateway && api.AnswersLater(key.ID, h.ID)) {
				found = Later{h.ID, position}
			}
		})
		return found, err
	}
	c := x.newCursor(v.tiling.within(extent{first, last})[0], loadPages)
	defer c.release()
	if !api.TakesAnyTrimmed(key.ID) {
		found, err = c.firstLater(k, laterKeys)
		x.noteDamage(c.err)
		return found, err
	}
	found.Position = c.piece.last
	// A renewed ID is below the others of its millisecond.
	for ok := c.seek(sortKey{high: k.high &^ 0xffff, gateway: k.gateway}); ok && c.entry().gateway == k.gateway; ok = c.next() {
		switch e, place := c.entry().highest(), c.entry().place; {
		case !c.inPiece():
		case k.precedes(e): // a limit may come from any part of its run
			return Later{e.id(), min(place, c.piece.run.last)}, nil
		case first <= place && place <= found.Position && api.AnswersLater(key.ID, e.id()):
			found = Later{e.id(), place}
		}
	}
	x.noteDamage(c.err)
	return found, c.err
}

// firstLater returns the first ID in the cursor's piece that k precedes, unless that takes comparing more than so many.
func (c *cursor) firstLater(k sortKey, most int) (Later, error) {
	found := Later{Position: c.piece.last}
	for ok := c.seek(k); ok && c.entry().gateway == k.gateway; ok = c.next() {
		switch e := c.entry(); {
		case !k.precedes(e.highest()) || !c.inPiece():
		case e.isLimit():
			return Later{}, ErrFirstUnknown
		case e.place <= found.Position:
			if found = (Later{e.id(), e.place}); e.place == c.piece.first {
				return found, nil
			}
		}
		if found.ID != (api.ID{}) {
			if most--; most < 0 {
				return Later{}, ErrFirstUnknown
			}
		}
	}
	return found, c.err
}
