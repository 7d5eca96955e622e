package ids

import (
	"iter"
	"slices"
	"sync/atomic"
)

// offsetBits is the part of a slot that holds 1 + position - first.
const (
	offsetBits = 64 - hashBits
	offsetMask = 1<<offsetBits - 1
)

// batchSlots is how many keys go into the slots at once. Each is a cache miss,
// and the processor can wait for them all together.
const batchSlots = 16

// table holds the hashes and positions of consecutive writes, by linear
// probing. Any goroutine may look for candidates while one adds. The other
// fields are that one's until the table is frozen.
type table struct {
	first, limit uint64
	slots        []atomic.Uint64
	// batch is the latest keys. Each stays until after it is in the slots, so a
	// reader that looks here first cannot miss one.
	batch [batchSlots]atomic.Uint64

	batched    int // how many in batch are not yet in the slots
	last       uint64
	uncutBytes int // of log, since the last cut
	gateways   int // that have a watermark
	// tops is the index's at the time when the table was frozen.
	tops tops
	summary
}

func newTable(first, limit uint64) *table {
	return &table{first: first, limit: limit, slots: make([]atomic.Uint64, (limit-first+1)*3/2+1)}
}

// nextTable starts a table at a position, and takes the spare one if there is one.
func (x *Index) nextTable(first uint64) *table {
	t := x.spare.Swap(nil)
	if t == nil {
		return newTable(first, x.boundary(first))
	}
	t.first, t.limit = first, x.boundary(first)
	return t
}

// wantsSpare reports that the next table is lacking, and needed within half a span.
func (x *Index) wantsSpare(v *view) bool {
	return x.spare.Load() == nil && len(v.tables) > 0 && x.added.Load()+x.span/2 > v.tables[0].limit
}

// prepareTable makes the spare table and touches its memory. In a virtual
// machine that can take 50 ms, for which the loop would otherwise stand still.
func (x *Index) prepareTable() {
	const slotsPerPage = 4096 / 8
	if !x.wantsSpare(x.view.Load()) {
		return
	}
	t := newTable(1, x.span)
	for i := 0; i < len(t.slots); i += slotsPerPage {
		t.slots[i].Store(0)
	}
	x.spare.Store(t)
}

func (t *table) mayHold(p probe) bool {
	for range t.candidates(p.hash) {
		return true
	}
	return false
}

// home keeps slots nearly in the order of hashes, which makes sorting cheap.
func (t *table) home(hash uint64) int { return int(hash * uint64(len(t.slots)) >> hashBits) }

func (t *table) after(i int) int {
	if i+1 == len(t.slots) {
		return 0
	}
	return i + 1
}

func (t *table) add(position uint64, p probe) {
	t.batch[t.batched].Store(p.hash<<offsetBits | (position - t.first + 1))
	if t.batched++; t.batched == batchSlots {
		t.settle()
	}
	t.last = position
	if !t.watermarks.mayHold(p.gateway, 0) && p.cell < untimed {
		t.gateways++
	}
	t.note(p.gateway, p.cell)
}

// settle moves the batch into the slots. It must follow the last add.
func (t *table) settle() {
	for n := range t.batched {
		t.slots[t.home(t.batch[n].Load()>>offsetBits)].Load() // only to start the fetch
	}
	for n := range t.batched {
		slot := t.batch[n].Load()
		i := t.home(slot >> offsetBits)
		for t.slots[i].Load() != 0 {
			i = t.after(i)
		}
		t.slots[i].Store(slot)
	}
	t.batched = 0
}

func (t *table) position(slot uint64) uint64 { return t.first + slot&offsetMask - 1 }

// candidates yields the positions whose keys have this hash, perhaps twice.
func (t *table) candidates(hash uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for n := range t.batch {
			if slot := t.batch[n].Load(); slot>>offsetBits == hash && slot != 0 && !yield(t.position(slot)) {
				return
			}
		}
		for i := t.home(hash); ; i = t.after(i) {
			slot := t.slots[i].Load()
			if slot == 0 || slot>>offsetBits == hash && !yield(t.position(slot)) {
				return
			}
		}
	}
}

func (t *table) addTo(f filter) {
	for i := range t.slots {
		if slot := t.slots[i].Load(); slot != 0 {
			f.add(slot >> offsetBits)
		}
	}
}

// entriesOf returns the derived entries of some settled positions, in order. Their
// number must fit in offsetBits. Any goroutine may call it.
func entriesOf(e extent, tables ...*table) stream {
	keys := make([]uint64, 0, e.count())
	for _, t := range tables {
		for i := range t.slots {
			if slot := t.slots[i].Load(); slot != 0 && e.first <= t.position(slot) && t.position(slot) <= e.last {
				keys = append(keys, slot&^offsetMask|(t.position(slot)-e.first))
			}
		}
	}
	slices.Sort(keys)
	return streamOf(keys, func(key uint64) entry {
		return entry{sortKey: sortKey{high: key >> offsetBits}, place: derived.place(e.first + key&offsetMask)}
	})
}
