package outbox

import (
	"errors"
	"hash/maphash"

	"github.com/cockroachdb/pebble/v2"
)

// Looking for a new reference is most of the work of a Put, and may read the disk.
// So each caller does it for itself before its step, and the step looks again only
// if the reference may have been added in between. See journal/outbox.md.

// additions notes, by their hashes, the last transaction that added each reference.
// A collision only costs a second look.
type additions struct {
	seed maphash.Seed
	last [1 << 14]uint64
}

func (a *additions) of(reference string) *uint64 {
	return &a.last[maphash.String(a.seed, reference)%uint64(len(a.last))]
}

// sighting is what a caller saw of a reference outside any transaction.
type sighting struct {
	reference string
	missing   bool
	// after is a transaction that had committed by then.
	after uint64
}

func (s *store) lookAhead(reference string) sighting {
	seen := sighting{reference: reference, after: s.transactions.Load()}
	s.closing.RLock()
	defer s.closing.RUnlock()
	if s.closed {
		return seen
	}
	_, closer, err := s.db.Get(references.key([]byte(reference)))
	if err == nil {
		_ = closer.Close()
	}
	seen.missing = errors.Is(err, pebble.ErrNotFound) // the step will meet any other error again
	return seen
}

// findAgain is find, for a reference that its caller has looked for.
func (t *tx) findAgain(seen sighting) (r row, found bool) {
	if seen.missing && *t.additions.of(seen.reference) <= seen.after {
		return row{}, false
	}
	return t.find(seen.reference)
}
