package outbox

import (
	"errors"
	"hash/maphash"

	"github.com/cockroachdb/pebble/v2"
)

// Reading is most of the work of a Put and of a claim, and may wait for the disk. So each
// reads for itself before its step, and the step reads again only what may have changed
// in between. What was read may not be synced yet, but is once the step is. See journal/outbox.md.

// changes notes, by their hashes, the last transaction that changed each reference.
// A collision only costs a second look.
type changes struct {
	seed maphash.Seed
	last [1 << 16]uint64
}

func (c *changes) of(reference string) *uint64 {
	return &c.last[maphash.String(c.seed, reference)%uint64(len(c.last))]
}

// lookAhead is how a read outside any transaction ended.
type lookAhead struct {
	// after is a transaction that it saw.
	after uint64
	err   error
}

func (t *tx) changedSince(read lookAhead, reference string) bool {
	return *t.changes.of(reference) > read.after
}

// lookAhead reads one moment of the store. It is for the sender, which ends before the store closes.
func (s *store) lookAhead(read func(*view)) lookAhead {
	after := s.transactions.Load()
	moment := s.db.NewSnapshot()
	v := view{reader: moment}
	read(&v)
	v.fail(moment.Close())
	return lookAhead{after, v.err}
}

// sighting is what a caller saw of a reference outside any transaction.
type sighting struct {
	lookAhead
	reference string
	missing   bool
}

func (s *store) lookFor(reference string) sighting {
	seen := sighting{reference: reference, lookAhead: lookAhead{after: s.transactions.Load()}}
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
	if seen.missing && !t.changedSince(seen.lookAhead, seen.reference) {
		return row{}, false
	}
	return t.find(seen.reference)
}
