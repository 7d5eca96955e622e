package outbox

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/weirlog/weir/api"
)

// tx is one transaction. It never commits after an error.
type tx struct {
	summary
	view
	batch   *pebble.Batch
	number  uint64
	changes *changes
	now     time.Time
	// settled lists the references that have stopped waiting.
	settled []string
}

func (t *tx) set(key, value []byte) { t.fail(t.batch.Set(key, value, nil)) }
func (t *tx) delete(key []byte)     { t.fail(t.batch.Delete(key, nil)) }

// replace is the one way to add, change or remove a row. It keeps the indexes and
// the summary in step. Whoever gives a row a payload must store that too.
func (t *tx) replace(old, next row) {
	*t.changes.of(cmp.Or(next.Reference, old.Reference)) = t.number
	switch {
	case next.State == "":
		t.delete(rows.key(old.ID[:]))
		t.delete(references.key([]byte(old.Reference)))
	case old.State == "":
		t.set(references.key([]byte(next.Reference)), next.ID[:])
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
