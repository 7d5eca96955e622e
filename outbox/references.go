package outbox

import (
	"errors"
	"maps"
	"slices"

	"github.com/dchest/siphash"

	"github.com/weirlog/weir/outbox/internal/refindex"
)

// references finds a row by its reference: in memory for the newest chunks, and
// through indexes on disk for the rest. Only the store's loop uses it.
type references struct {
	secret  [2]uint64
	recent  map[[2]uint64]recentRow
	indexes []*refindex.Index
	indexed uint32 // how many chunks those cover
}

type recentRow struct {
	key   rowKey
	chunk uint32
}

func hashOf(secret [2]uint64, reference []byte) (hash [2]uint64) {
	hash[0], hash[1] = siphash.Hash128(secret[0], secret[1], reference)
	return hash
}

func (x *references) add(r record, chunk uint32) {
	x.recent[hashOf(x.secret, r.reference())] = recentRow{r.key(), chunk}
}

// adopt replaces the indexes with those of a checkpoint.
func (x *references) adopt(indexes []*refindex.Index, indexed uint32) (err error) {
	for _, old := range x.indexes {
		if !slices.Contains(indexes, old) {
			err = errors.Join(err, old.Close())
		}
	}
	if indexed > x.indexed {
		maps.DeleteFunc(x.recent, func(_ [2]uint64, r recentRow) bool { return r.chunk < indexed })
	}
	x.indexes, x.indexed = indexes, indexed
	return err
}

// spansFor returns the indexes that so many chunks call for, less those whose chunks have all gone.
func spansFor(indexed uint32, chunks []*chunk) []refindex.Span {
	return slices.DeleteFunc(refindex.Plan(indexed), func(span refindex.Span) bool {
		return !slices.ContainsFunc(chunks, func(b *chunk) bool { return b.Number >= span.First && b.Number < span.End() })
	})
}

func (t *tx) find(reference string) (r row, found bool) {
	x := &t.store.references
	hash := hashOf(x.secret, []byte(reference))
	if recent, found := x.recent[hash]; found {
		if _, r := t.locate(recent.key); r != nil {
			return r.row(), true
		}
		return row{}, false
	}
	for _, index := range x.indexes {
		numbers, err := index.Chunks(hash[0])
		t.fail(err)
		t.store.checkpointWanted = t.store.checkpointWanted || index.Damaged()
		for _, number := range numbers {
			if b := t.chunks.numbered(number); b != nil {
				for r := range t.open(b).all() {
					if string(r.reference()) == reference {
						return r.row(), true
					}
				}
			}
		}
	}
	return row{}, false
}
