package outbox

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/weirlog/weir/api"
)

// tx is one transaction. After its first error, its reads find nothing and it
// never commits, so that those who use it need not check each step.
type tx struct {
	summary
	batch     *pebble.Batch
	number    uint64
	additions *additions
	now       time.Time
	err       error
	// settled lists the references that have stopped waiting.
	settled []string
}

func (t *tx) fail(err error) { t.err = cmp.Or(t.err, err) }

// get returns nil if the key is missing.
func (t *tx) get(key []byte) []byte {
	if t.err != nil {
		return nil
	}
	value, closer, err := t.batch.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			t.fail(err)
		}
		return nil
	}
	defer closer.Close()
	return bytes.Clone(value)
}

func (t *tx) set(key, value []byte) { t.fail(t.batch.Set(key, value, nil)) }
func (t *tx) delete(key []byte)     { t.fail(t.batch.Delete(key, nil)) }

// scan yields a table's keys, without their first byte, and their values. They
// are valid for one turn of the loop, which does not see its own changes.
func (t *tx) scan(in table, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		cursor, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: in.key(from), UpperBound: (in + 1).key(nil)})
		if err != nil {
			t.fail(err)
			return
		}
		for cursor.First(); t.err == nil && cursor.Valid() && yield(cursor.Key()[1:], cursor.Value()); {
			cursor.Next()
		}
		t.fail(cursor.Close())
	}
}

func (t *tx) decode(id api.ID, data []byte) row {
	r, err := decodeRow(id, data)
	t.fail(err)
	return r
}

func (t *tx) row(id api.ID) row { return t.decode(id, t.get(rows.key(id[:]))) }

func (t *tx) find(reference string) (r row, found bool) {
	id := t.get(references.key([]byte(reference)))
	if id == nil {
		return row{}, false
	}
	return t.row(api.ID(id)), true
}

func (t *tx) payload(r *row) []byte {
	payload := t.get(payloads.key(r.ID[:]))
	if digestOf(payload) != r.digest {
		t.fail(fmt.Errorf("the payload of transfer %s is missing or damaged", r.ID))
	}
	return payload
}

// replace is the one way to add, change or remove a row. It keeps the indexes and
// the summary in step. Whoever gives a row a payload must store that too.
func (t *tx) replace(old, next row) {
	switch {
	case next.State == "":
		t.delete(rows.key(old.ID[:]))
		t.delete(references.key([]byte(old.Reference)))
	case old.State == "":
		t.set(references.key([]byte(next.Reference)), next.ID[:])
		*t.additions.of(next.Reference) = t.number
		fallthrough
	default:
		t.set(rows.key(next.ID[:]), next.encode())
	}
	if old.payloadBytes > 0 && next.payloadBytes == 0 {
		t.delete(payloads.key(old.ID[:]))
	}
	if old.State != "" {
		t.count(&old, -1)
	}
	if next.State != "" {
		t.count(&next, 1)
	}
	if old.State == next.State {
		return
	}
	if key, _ := old.index(); key != nil {
		t.delete(key)
	}
	if key, value := next.index(); key != nil {
		t.set(key, value)
	}
	switch {
	case old.State == Waiting:
		t.settled = append(t.settled, old.Reference)
	case next.State == Waiting && (t.Waiting == 1 || later(t.Oldest, next.ID)):
		t.Oldest, t.OldestAt = next.ID, next.AcceptedAt
	}
	if next.State == Committed {
		t.ExpireFrom = min(t.ExpireFrom, next.Position)
	}
}

// findOldest moves Oldest past the rows that have stopped waiting.
func (t *tx) findOldest() {
	if len(t.settled) == 0 || t.Waiting == 0 {
		return
	}
	for id := range t.scan(waiting, t.Oldest[:]) {
		t.Oldest = api.ID(id)
		t.OldestAt = t.row(t.Oldest).AcceptedAt
		break
	}
}
