package ids

import (
	"math"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// highestLow is the highest second half that a UUIDv7 can have.
	highestLow = 0xbfff_ffff_ffff_ffff
	// laterChunk bounds the records that one call of TrimmedLater reads.
	laterChunk = 4096
)

// precedes reports that another key is a later UUIDv7 of the same gateway.
func (k sortKey) precedes(other sortKey) bool {
	return other.gateway == k.gateway && other.high>>12&0xf == 7 && other.compare(k) > 0
}

// mayPrecede reports that an ID whose first half is no higher than top may be later than k.
func (k sortKey) mayPrecede(top uint64) bool {
	return k.high < top || k.high == top && k.low < highestLow
}

// LaterFrom returns the first stretch of positions, from one on, in which key's gateway may have
// a UUIDv7 above key's. It is zero if there is none. A date past 2109 cannot be told from a random
// ID here, so it counts only if key has one too. LaterFrom belongs to the loop.
func (x *Index) LaterFrom(key record.Key, from uint64) (first, last uint64) {
	k, v := sortKeyOf(key), x.view.Load()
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
	// ID is zero if there is no later one through Position. Otherwise it is not always the first.
	ID api.ID
	// Position is the ID's, or the last that it may have had if it has been forgotten.
	Position uint64
}

// TrimmedLater searches some of the positions from first through last for a UUIDv7 of key's
// gateway above key's. It works whether or not the log still has their records.
func (x *Index) TrimmedLater(key record.Key, first, last uint64) (found Later, err error) {
	k, v := sortKeyOf(key), x.view.Load()
	if first > v.sealed {
		found.Position = min(last, first+laterChunk-1)
		err = x.scanHeads(extent{first, found.Position}, func(position uint64, h *record.Head, _ int64) {
			if found.ID == (api.ID{}) && k.precedes(sortKeyOf(h.Key)) {
				found = Later{h.ID, position}
			}
		})
		return found, err
	}
	c := x.newCursor(v.tiling.within(extent{first, last})[0], loadPages)
	defer c.release()
	for ok := c.seek(k); ok && c.entry().gateway == k.gateway; ok = c.next() {
		if e := c.entry().highest(); c.inPiece() && k.precedes(e) {
			return Later{limit{e.high, e.low}.id(), min(c.entry().place, c.piece.last)}, nil
		}
	}
	x.noteDamage(c.err)
	return Later{Position: c.piece.last}, c.err
}
