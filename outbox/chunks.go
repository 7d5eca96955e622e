package outbox

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/weirlog/weir/outbox/internal/mirror"
)

const (
	// cachedChunks is how many stay in memory beside those that await a checkpoint.
	cachedChunks = 24
	// stepChunks bounds the chunks that one step may change.
	stepChunks = 8
)

// chunkSet is all the chunks. Only the store's loop uses it.
type chunkSet struct {
	list   []*chunk // in order
	loaded []*chunk
	uses   uint64
	dirty  int
	// payloads counts the payloads in each journal.
	payloads map[uint32]int64
}

// from returns the chunks that may hold key or a later one. It is not changed afterwards.
func (s *chunkSet) from(key rowKey) []*chunk {
	return s.list[max(sort.Search(len(s.list), func(i int) bool { return later(s.list[i].First, key) })-1, 0):]
}

func (s *chunkSet) numbered(number uint32) *chunk {
	if last := len(s.list) - 1; last >= 0 && s.list[last].Number == number { // which each new row asks for
		return s.list[last]
	}
	i, found := slices.BinarySearchFunc(s.list, number, func(b *chunk, n uint32) int { return cmp.Compare(b.Number, n) })
	if !found {
		return nil
	}
	return s.list[i]
}

func (s *chunkSet) touch(b *chunk) {
	if !b.dirty {
		b.dirty = true
		s.dirty++
	}
}

func (s *chunkSet) remove(gone func(*chunk) bool) {
	s.list, s.loaded = slices.DeleteFunc(slices.Clone(s.list), gone), slices.DeleteFunc(s.loaded, gone)
}

// open returns a chunk's rows, which are none if they are lost or the transaction has failed.
func (t *tx) open(b *chunk) *page {
	if b.page == nil {
		t.load(b, false)
	}
	t.chunks.uses++
	b.usedAt = t.chunks.uses
	if b.page == nil {
		return new(page)
	}
	return b.page
}

// load reads a chunk. If one copy is damaged, the next checkpoint writes both anew.
func (t *tx) load(b *chunk, thorough bool) {
	if t.err != nil {
		return
	}
	data, damaged, err := mirror.Read(t.store.folder, b.name(), thorough)
	t.reads++
	t.store.progress.Add(1)
	switch {
	case errors.Is(err, mirror.ErrDamaged) && b.page == nil:
		t.giveUp(b)
		return
	case b.page != nil && (errors.Is(err, mirror.ErrDamaged) || errors.Is(err, mirror.ErrUnreadable)):
		damaged = b.name()
	case err != nil:
		t.fail(err)
		return
	case b.page == nil:
		t.evict()
		b.page, t.chunks.loaded = pageOf(data), append(t.chunks.loaded, b)
	}
	if damaged != "" {
		t.store.noteMended(damaged)
		t.chunks.touch(b)
		t.store.checkpointWanted = true
	}
}

// evict makes room for one more chunk.
func (t *tx) evict() {
	for {
		var idle []*chunk
		for _, b := range t.chunks.loaded {
			if !t.store.awaitsCheckpoint(b) {
				idle = append(idle, b)
			}
		}
		if len(idle) < cachedChunks {
			return
		}
		oldest := slices.MinFunc(idle, func(a, b *chunk) int { return cmp.Compare(a.usedAt, b.usedAt) })
		oldest.page, t.chunks.loaded = nil, slices.DeleteFunc(t.chunks.loaded, func(b *chunk) bool { return b == oldest })
	}
}

// giveUp drops a chunk that is damaged in both copies.
func (t *tx) giveUp(b *chunk) {
	t.postNotice("Both copies of %s are damaged or missing. It held %d transfers, of which %d were waiting.", b.name(), b.rows(), b.Waiting)
	if b.First.inherited() {
		t.Upgrade.barEarliest(t.Upgrade.Since)
	}
	t.subtract(b.tally)
	for _, p := range b.Payloads {
		t.chunks.payloads[p.Journal] -= p.Count
	}
	t.chunks.remove(func(other *chunk) bool { return other == b })
	t.store.checkpointWanted = true
}

// scrub checks both copies of a chunk, so that damage to one is mended before the other has any.
func (t *tx) scrub(number uint32) {
	if b := t.chunks.numbered(number); b != nil && !t.store.awaitsCheckpoint(b) {
		t.load(b, true)
	}
}
