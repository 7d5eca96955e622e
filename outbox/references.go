package outbox

import (
	"errors"
	"maps"
	"slices"

	"github.com/dchest/siphash"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox/internal/refindex"
)

// references finds a row by its reference: in memory for the newest books, and
// through indexes on disk for the rest. Only the store's loop uses it.
type references struct {
	secret  [2]uint64
	recent  map[[2]uint64]recentRow
	indexes []*refindex.Index
	indexed uint32 // how many books those cover
}

type recentRow struct {
	id   api.ID
	book uint32
}

func hashOf(secret [2]uint64, reference []byte) (hash [2]uint64) {
	hash[0], hash[1] = siphash.Hash128(secret[0], secret[1], reference)
	return hash
}

func (x *references) add(r record, book uint32) {
	x.recent[hashOf(x.secret, r.reference())] = recentRow{r.id(), book}
}

// adopt replaces the indexes with those of a checkpoint.
func (x *references) adopt(indexes []*refindex.Index, indexed uint32) (err error) {
	for _, old := range x.indexes {
		if !slices.Contains(indexes, old) {
			err = errors.Join(err, old.Close())
		}
	}
	if indexed > x.indexed {
		maps.DeleteFunc(x.recent, func(_ [2]uint64, r recentRow) bool { return r.book < indexed })
	}
	x.indexes, x.indexed = indexes, indexed
	return err
}

// spansFor returns the indexes that so many books call for, less those whose books have all gone.
func spansFor(indexed uint32, books []*book) []refindex.Span {
	return slices.DeleteFunc(refindex.Plan(indexed), func(span refindex.Span) bool {
		return !slices.ContainsFunc(books, func(b *book) bool { return b.Number >= span.First && b.Number < span.End() })
	})
}

func (t *tx) find(reference string) (r row, found bool) {
	x := &t.store.references
	hash := hashOf(x.secret, []byte(reference))
	if recent, found := x.recent[hash]; found {
		if _, r := t.locate(recent.id); r != nil {
			return t.decode(r), true
		}
		return row{}, false
	}
	for _, index := range x.indexes {
		numbers, err := index.Books(hash[0])
		t.fail(err)
		t.store.checkpointWanted = t.store.checkpointWanted || index.Damaged()
		for _, number := range numbers {
			if b := t.shelf.numbered(number); b != nil {
				for r := range t.open(b).all() {
					if string(r.reference()) == reference {
						return t.decode(r), true
					}
				}
			}
		}
	}
	return row{}, false
}
