package outbox

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// tx is one transaction. It changes the store's memory at once, so the store stops if it fails.
// After its first error its reads find nothing, so that those who use it need not check each step.
type tx struct {
	summary
	store *store
	shelf *shelf
	now   time.Time
	err   error
	// payloads and changes are what its frame will hold.
	payloads, changes []byte
	// cancelled is what it adds to the list of cancellations.
	cancelled []byte
	// settled lists the references that have stopped waiting, or being withdrawn.
	settled []string
}

func (t *tx) fail(err error) { t.err = cmp.Or(t.err, err) }

// replace is the one way to add, change or remove a row. A new row's ID must be
// from nextID. Whoever gives a row a payload must call keep first.
func (t *tx) replace(old, next row) {
	start := len(t.changes)
	switch {
	case old.State == "":
		t.changes = next.appendRecord(append(t.changes, addedRecord))
	case next.State == "":
		next.ID = old.ID
		fallthrough
	default:
		t.changes = next.appendHead(append(t.changes, changedHead))
	}
	t.apply(t.changes[start:])
	if old.State == Waiting && next.State != Waiting || old.withdrawn && !next.withdrawn {
		t.settled = append(t.settled, old.Reference)
	}
}

// apply makes changes in memory, whether they are new or come from a journal.
func (t *tx) apply(changes []byte) {
	for len(changes) > 0 {
		switch kind, r := changes[0], record(changes[1:]); kind {
		case addedRecord:
			t.add(r[:r.size()])
			changes = r[r.size():]
		case changedHead:
			t.change(r[:headBytes])
			changes = r[headBytes:]
		default:
			t.facts = facts{}
			t.fail(json.Unmarshal(r, &t.facts))
			return
		}
	}
}

func (t *tx) add(r record) {
	number := uint32(t.Taken / uint64(t.store.bookRows))
	b := t.shelf.numbered(number)
	if b != nil {
		t.open(b)
	}
	if b == nil || b.page == nil {
		t.evict()
		b = &book{bookEntry: bookEntry{Number: number, First: r.id(), KeptFrom: noneKept}, page: &page{}}
		t.shelf.books, t.shelf.loaded = append(t.shelf.books, b), append(t.shelf.loaded, b)
	}
	b.page.add(r)
	t.Taken, t.LastID = t.Taken+1, r.id()
	t.store.references.add(r, number)
	t.count(b, r, 1)
}

func (t *tx) change(head record) {
	if b, r := t.locate(head.id()); r != nil { // unless damage has taken it
		t.count(b, r, -1)
		copy(r, head)
		t.count(b, r, 1)
	}
}

// count keeps the figures of the book and the store in step with a record that comes or goes.
func (t *tx) count(b *book, r record, sign int64) {
	t.shelf.touch(b)
	b.count(r, sign)
	t.tally.count(r, sign)
	if r.payloadBytes() > 0 {
		t.shelf.payloads[r.journal()] += sign
	}
	if sign > 0 && r.state() == Waiting && (t.Waiting == 1 || later(t.Oldest, r.id())) {
		t.Oldest, t.OldestAt = r.id(), r.acceptedAt()
	}
}

// locate returns no record if the store has none with that ID.
func (t *tx) locate(id api.ID) (*book, record) {
	if books := t.shelf.from(id); len(books) > 0 {
		for r := range t.open(books[0]).from(id) {
			if r.id() == id {
				return books[0], r
			}
			break
		}
	}
	return nil, nil
}

func (t *tx) decode(r record) row {
	decoded := r.row()
	if !later(decoded.ID, t.Lineage.DoubtThrough) && decoded.State != Cancelled && (decoded.exposure != undone || t.Epoch <= t.Lineage.DoubtEpoch) {
		decoded.exposure = sent
	}
	return decoded
}

// search returns the first rows above an ID that pick wants, from the books that may hold any.
// It may return fewer than limit, but none only if there are none.
func (t *tx) search(after api.ID, limit int, mayHold func(*book) bool, pick func(record) bool) (rows []row) {
	books := 0
	for _, b := range t.shelf.from(after) {
		if !mayHold(b) {
			continue
		}
		before := len(rows)
		for r := range t.open(b).from(after) {
			if r.id() != after && pick(r) {
				if rows = append(rows, t.decode(r)); len(rows) == limit {
					return rows
				}
			}
		}
		if len(rows) > before {
			if books++; books == stepBooks {
				break
			}
		}
	}
	return rows
}

// inState is search for the rows in one state.
func (t *tx) inState(state State, after api.ID, limit int) []row {
	return t.search(after, limit, func(b *book) bool { return *b.of(state) > 0 }, func(r record) bool { return r.state() == state })
}

// committedPast is search for the rows that have committed past a position.
func (t *tx) committedPast(position uint64, after api.ID, limit int) []row {
	return t.search(after, limit, func(b *book) bool { return t.reaches(b, position) }, func(r record) bool { return r.position() > position })
}

// reaches reports whether a book has a position past this one. It lowers a Top that a recovery has left too high.
func (t *tx) reaches(b *book, position uint64) bool {
	if b.Top > position {
		b.Top = 0
		for r := range t.open(b).all() {
			b.Top = max(b.Top, r.position())
		}
	}
	return b.Top > position
}

// newestCommit returns the row with the highest position, if there is one.
func (t *tx) newestCommit() (newest row) {
	for _, b := range slices.Backward(t.shelf.books) {
		if t.reaches(b, newest.Position) {
			for r := range t.open(b).all() {
				if r.position() == b.Top {
					newest = r.row()
				}
			}
		}
	}
	return newest
}

// findOldest moves Oldest past the rows that have stopped waiting.
func (t *tx) findOldest() {
	if t.Waiting == 0 {
		return
	}
	if _, r := t.locate(t.Oldest); r != nil && r.state() == Waiting {
		return
	}
	for _, r := range t.inState(Waiting, t.Oldest, 1) {
		t.Oldest, t.OldestAt = r.ID, r.AcceptedAt
	}
}

func (t *tx) findOldestStuck() {
	if t.stuckAt = (time.Time{}); t.Lost+t.TooOld == 0 {
		return
	}
	stuck := func(r record) bool { return r.state() == Lost || r.state() == TooOld }
	for _, r := range t.search(api.ID{}, 1, func(b *book) bool { return b.Lost+b.TooOld > 0 }, stuck) {
		t.stuckAt = r.AcceptedAt
	}
}
