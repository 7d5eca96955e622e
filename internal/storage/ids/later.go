package ids

import "github.com/weirlog/weir/internal/storage/record"

// laterChunk bounds the records that one call of HasLater reads.
const laterChunk = 4096

// HasLater searches some of the positions from first through last for a UUIDv7 of key's gateway that is
// above key's, and says how far it got. It works whether or not the log still has their records.
func (x *Index) HasLater(key record.Key, first, last uint64) (found bool, through uint64, err error) {
	k, v := sortKeyOf(key), x.view.Load()
	later := func(other sortKey) bool {
		return other.gateway == k.gateway && other.high>>12&0xf == 7 && other.compare(k) > 0
	}
	if first > v.sealed {
		through = min(last, first+laterChunk-1)
		err = x.scanHeads(extent{first, through}, func(_ uint64, h *record.Head, _ int64) { found = found || later(sortKeyOf(h.Key)) })
		return found, through, err
	}
	c := x.newCursor(v.tiling.within(extent{first, last})[0], loadPages)
	defer c.release()
	for ok := c.seek(k); ok && !found && c.entry().gateway == k.gateway; ok = c.next() {
		found = c.inPiece() && later(c.entry().highest())
	}
	x.noteDamage(c.err)
	return found, c.piece.last, c.err
}
