package ids

import (
	"encoding/binary"
	"io/fs"
	"math"
	"sort"
)

// cursor reads the entries of a piece's run in order, those outside the piece too.
type cursor struct {
	store *store
	piece piece
	file  runFile // open from a read until release

	buffer []byte // room for the pages of one read
	ahead  []byte // pages read but not yet used
	number uint32 // of the page after the current one
	leaf   leafReader
	err    error
	// sought is the range of keys under the lowest links that seek went through.
	sought keyRange
}

var allKeys = keyRange{high: limitKey(math.MaxUint32)}

func (s *store) newCursor(p piece, pagesAhead int) *cursor {
	return &cursor{store: s, piece: p, buffer: make([]byte, min(pagesAhead, int(p.run.pages)+1)*pageBytes)}
}

func (c *cursor) entry() *entry { return &c.leaf.previous }

// inPiece reports whether the entry is in the part of the run that is in use.
func (c *cursor) inPiece() bool {
	k, place := c.piece.run.kind, c.entry().place
	return k.place(c.piece.first) <= place && place <= k.place(c.piece.last) || c.entry().isLimit()
}

func (c *cursor) release() {
	if c.file != nil {
		_ = c.file.Close() // it was only read
		c.file = nil
	}
}

// nextPage reads up to limit pages if none is waiting. It gives nil on an error.
func (c *cursor) nextPage(limit int) page {
	r := c.piece.run
	if len(c.ahead) == 0 {
		if c.file == nil {
			if c.file, c.err = c.store.open(r); c.err != nil {
				return nil
			}
		}
		c.ahead = c.buffer[:min(limit, int(r.pages-c.number))*pageBytes]
		if c.err = c.store.readAt(r, c.file, c.ahead, int64(c.number)*pageBytes); c.err != nil {
			return nil
		}
	}
	p := page(c.ahead[:pageBytes])
	if c.err = c.store.checkPage(p, r, c.number); c.err != nil {
		return nil
	}
	c.ahead, c.number = c.ahead[pageBytes:], c.number+1
	return p
}

// next moves to the next entry. False means the end, or err.
func (c *cursor) next() bool {
	r := c.piece.run
	for !c.leaf.next() {
		if c.leaf.failed {
			c.err = &damageError{r, "has a malformed entry"}
		}
		if c.err != nil || c.number >= r.pages {
			return false
		}
		p := c.nextPage(len(c.buffer) / pageBytes)
		if p == nil {
			return false
		}
		if p.height() == 0 {
			c.leaf = r.leafReader(p.body(), p.count())
		}
	}
	return true
}

// seek moves a new cursor to the first entry whose key is not below key.
func (c *cursor) seek(key sortKey) bool {
	r := c.piece.run
	if r.name == "" {
		c.err = r.readError(fs.ErrNotExist)
		return false
	}
	c.sought = allKeys
	for links, parent := r.root, r.pages; ; {
		above := sort.Search(len(links)/linkBytes, func(i int) bool {
			return sortKeyFrom(links[i*linkBytes:]).compare(key) >= 0
		})
		c.number = binary.LittleEndian.Uint32(links[max(above-1, 0)*linkBytes+sortKeyBytes:])
		if c.number >= parent { // a page is always written before its parent
			c.err = &damageError{r, "has a malformed link"}
			return false
		}
		below := c.sought // worked out now, since the next page overwrites the links
		if above > 0 {
			below.low = sortKeyFrom(links[(above-1)*linkBytes:])
		}
		if next := max(above, 1) * linkBytes; next < len(links) {
			below.high = sortKeyFrom(links[next:])
		}
		parent = c.number
		p := c.nextPage(1)
		if p == nil {
			return false
		}
		if p.height() == 0 {
			c.leaf = r.leafReader(p.body(), p.count())
			break
		}
		links, c.sought = p.body()[:p.count()*linkBytes], below
	}
	for c.next() {
		if c.entry().sortKey.compare(key) >= 0 {
			return true
		}
	}
	return false
}

// limit seeks a gateway's limit in a tombstone. It is zero if there is none, or on an error.
func (c *cursor) limit(gateway uint32) limit {
	c.ahead = nil
	for ok := c.seek(limitKey(gateway)); ok && c.entry().gateway == gateway; ok = c.next() {
		if c.entry().isLimit() { // or else it is the ID of all ones
			return c.entry().limit
		}
	}
	return limit{}
}
