package outbox

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox/internal/twin"
)

const (
	// cachedBooks is how many stay in memory beside those that await a checkpoint.
	cachedBooks = 24
	// stepBooks bounds the books that one step may change.
	stepBooks = 8
)

// shelf is the books. Only the store's loop uses it.
type shelf struct {
	books  []*book // in order
	loaded []*book
	uses   uint64
	dirty  int
	// payloads counts the payloads in each journal.
	payloads map[uint32]int64
}

// from returns the books that may hold id or a later one. It is not changed afterwards.
func (s *shelf) from(id api.ID) []*book {
	return s.books[max(sort.Search(len(s.books), func(i int) bool { return later(s.books[i].First, id) })-1, 0):]
}

func (s *shelf) numbered(number uint32) *book {
	i, found := slices.BinarySearchFunc(s.books, number, func(b *book, n uint32) int { return cmp.Compare(b.Number, n) })
	if !found {
		return nil
	}
	return s.books[i]
}

func (s *shelf) touch(b *book) {
	if !b.dirty {
		b.dirty = true
		s.dirty++
	}
}

func (s *shelf) remove(gone func(*book) bool) {
	s.books, s.loaded = slices.DeleteFunc(slices.Clone(s.books), gone), slices.DeleteFunc(s.loaded, gone)
}

// open returns a book's rows, which are none if they are lost or the transaction has failed.
func (t *tx) open(b *book) *page {
	if b.page == nil {
		t.load(b, false)
	}
	t.shelf.uses++
	b.usedAt = t.shelf.uses
	return cmp.Or(b.page, &page{})
}

// load reads a book. If one copy is damaged, the next checkpoint writes both anew.
func (t *tx) load(b *book, thorough bool) {
	if t.err != nil {
		return
	}
	data, damaged, err := twin.Read(t.store.folder, b.name(), thorough)
	switch {
	case errors.Is(err, twin.ErrDamaged) && b.page == nil:
		t.giveUp(b)
		return
	case b.page != nil && (errors.Is(err, twin.ErrDamaged) || errors.Is(err, twin.ErrUnreadable)):
		damaged = b.name()
	case err != nil:
		t.fail(err)
		return
	case b.page == nil:
		t.evict()
		b.page, t.shelf.loaded = pageOf(data), append(t.shelf.loaded, b)
	}
	if damaged != "" {
		t.store.noteMended(damaged)
		t.shelf.touch(b)
		t.store.checkpointWanted = true
	}
}

// evict makes room for one more book.
func (t *tx) evict() {
	for {
		var idle []*book
		for _, b := range t.shelf.loaded {
			if !t.store.awaitsCheckpoint(b) {
				idle = append(idle, b)
			}
		}
		if len(idle) < cachedBooks {
			return
		}
		oldest := slices.MinFunc(idle, func(a, b *book) int { return cmp.Compare(a.usedAt, b.usedAt) })
		oldest.page, t.shelf.loaded = nil, slices.DeleteFunc(t.shelf.loaded, func(b *book) bool { return b == oldest })
	}
}

// giveUp takes a book that is damaged in both copies off the shelf.
func (t *tx) giveUp(b *book) {
	through := "the newest"
	if next := t.shelf.from(b.First); len(next) > 1 {
		through = "just below " + next[1].First.String()
	}
	t.post(forgotten, "Both copies of %s are damaged or missing. It held %d transfers, of which %d were waiting, with IDs from %s to %s.",
		b.name(), b.rows(), b.Waiting, b.First, through)
	t.subtract(b.tally)
	for _, p := range b.Payloads {
		t.shelf.payloads[p.Journal] -= p.Count
	}
	t.shelf.remove(func(other *book) bool { return other == b })
	t.store.checkpointWanted = true
}

// scrub checks both copies of a book, so that damage to one is mended before the other has any.
func (t *tx) scrub(number uint32) {
	if b := t.shelf.numbered(number); b != nil && !t.store.awaitsCheckpoint(b) {
		t.load(b, true)
	}
}
