package outbox

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"
)

// tx is one transaction. It changes the store's memory at once, so the store stops if it fails.
// After its first error its reads find nothing, so that those who use it need not check each step.
type tx struct {
	summary
	store  *store
	chunks *chunkSet
	now    time.Time
	err    error
	// payloads and changes are what its frame will hold.
	payloads, changes []byte
	// settled lists the references that have left the state Waiting or Cancelling.
	settled []string
	// reads counts the chunks that it has read from the disk.
	reads int
	// drafts are lines that notices have yet to get.
	drafts map[*notice][]byte
}

func (t *tx) fail(err error) { t.err = cmp.Or(t.err, err) }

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
	number := uint32(t.Taken / uint64(t.store.chunkRows))
	b := t.chunks.numbered(number)
	if b != nil {
		t.open(b)
	}
	if b == nil || b.page == nil {
		t.evict()
		b = &chunk{chunkEntry: chunkEntry{Number: number, First: r.key(), KeptFrom: noneKept}, page: newPage(t.store.chunkRows, len(r))}
		t.chunks.list, t.chunks.loaded = append(t.chunks.list, b), append(t.chunks.loaded, b)
	}
	b.page.add(r)
	t.Taken, t.LastKey = t.Taken+1, r.key()
	t.store.references.add(r, number)
	t.count(b, r, 1)
}

func (t *tx) change(head record) {
	if b, r := t.locate(head.key()); r != nil { // unless damage has taken it
		t.count(b, r, -1)
		copy(r, head)
		t.count(b, r, 1)
	}
}

// count keeps the figures of the chunk and the store in step with a record that comes or goes.
func (t *tx) count(b *chunk, r record, sign int64) {
	t.chunks.touch(b)
	b.count(r, sign)
	t.tally.count(r, sign)
	if r.payloadBytes() > 0 {
		t.chunks.payloads[r.journal()] += sign
	}
	if sign > 0 && r.state() == Waiting && (t.Waiting == 1 || later(t.Oldest, r.key())) {
		t.Oldest, t.OldestAt = r.key(), r.acceptedAt()
	}
}

// locate returns no record if the store has none with that key.
func (t *tx) locate(key rowKey) (*chunk, record) {
	if chunks := t.chunks.from(key); len(chunks) > 0 {
		if r := t.open(chunks[0]).find(key); r != nil {
			return chunks[0], r
		}
	}
	return nil, nil
}

// search returns the first rows above a key that pick wants, from the chunks that may hold any.
// It may return fewer than limit, but none only if there are none.
func (t *tx) search(after rowKey, limit int, mayHold func(*chunk) bool, pick func(record) bool) (rows []row) {
	chunks := 0
	for _, b := range t.chunks.from(after) {
		if !mayHold(b) {
			continue
		}
		before := len(rows)
		for r := range t.open(b).from(after) {
			if r.key() != after && pick(r) {
				if rows = append(rows, r.row()); len(rows) == limit {
					return rows
				}
			}
		}
		if len(rows) > before {
			if chunks++; chunks == stepChunks {
				break
			}
		}
	}
	return rows
}

// inState is search for the rows in one state.
func (t *tx) inState(state State, after rowKey, limit int) []row {
	return t.search(after, limit, func(b *chunk) bool { return *b.of(state) > 0 }, func(r record) bool { return r.state() == state })
}

// eachWaiting visits the waiting rows above a key, until visit returns false. It looks in so few
// chunks that a long backlog holds up no other step, and returns the key after which to go on.
func (t *tx) eachWaiting(after rowKey, visit func(record) (more bool)) (through rowKey) {
	chunks := 0
	for _, c := range t.chunks.from(after) {
		if c.Waiting == 0 {
			continue
		} else if chunks++; chunks > stepChunks {
			return after
		}
		for r := range t.open(c).from(after) {
			if r.key() != after {
				if after = r.key(); r.state() == Waiting && !visit(r) {
					return after
				}
			}
		}
	}
	return t.LastKey
}

// firstWaiting is eachWaiting for the first row that pick wants.
func (t *tx) firstWaiting(after rowKey, pick func(record) bool) (first record, through rowKey) {
	through = t.eachWaiting(after, func(r record) bool {
		if pick(r) {
			first = r
		}
		return first == nil
	})
	return first, through
}

// committedPast is search for the rows that the log has settled past a position.
func (t *tx) committedPast(position uint64, after rowKey, limit int) []row {
	return t.search(after, limit, func(b *chunk) bool { return t.reaches(b, position) }, func(r record) bool { return r.position() > position })
}

// reaches reports whether a chunk has a position past this one. It lowers a Top that a recovery has left too high.
func (t *tx) reaches(b *chunk, position uint64) bool {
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
	for _, b := range slices.Backward(t.chunks.list) {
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
		t.Oldest, t.OldestAt = r.key, r.AcceptedAt
	}
}

func (t *tx) findOldestStuck() {
	if t.stuckAt = (time.Time{}); t.Lost+t.TooOld == 0 {
		return
	}
	for _, r := range t.stuckRows(rowKey{}, 1) {
		t.stuckAt = r.AcceptedAt
	}
}

// stuckRows is search for the rows that are Lost or TooOld.
func (t *tx) stuckRows(after rowKey, limit int) []row {
	return t.search(after, limit, func(b *chunk) bool { return b.Lost+b.TooOld > 0 }, func(r record) bool { return r.state() == Lost || r.state() == TooOld })
}
