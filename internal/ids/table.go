package ids

import (
	"iter"
	"slices"
	"sync/atomic"
)

// offsetBits is the part of a slot that holds 1 + position - first.
const offsetBits = 64 - hashBits

// table holds the hashes and positions of consecutive writes, by linear
// probing. Any goroutine may look for candidates while one adds. The other
// fields are that one's until the table is frozen.
type table struct {
	first, limit uint64
	slots        []atomic.Uint64

	last uint64
	summary
}

func newTable(first, limit uint64) *table {
	return &table{first: first, limit: limit, slots: make([]atomic.Uint64, (limit-first+1)*3/2+1)}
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
	i := t.home(p.hash)
	for t.slots[i].Load() != 0 {
		i = t.after(i)
	}
	t.slots[i].Store(p.hash<<offsetBits | (position - t.first + 1))
	t.last = position
	t.note(p.gateway, p.cell)
}

func (t *table) position(slot uint64) uint64 { return t.first + slot&(1<<offsetBits-1) - 1 }

// candidates yields the positions whose keys have this hash.
func (t *table) candidates(hash uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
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

// entries returns the derived entries from a position on, in order.
func (t *table) entries(from uint64) stream {
	slots := make([]uint64, 0, t.last-from+1)
	for i := range t.slots {
		if slot := t.slots[i].Load(); slot != 0 && t.position(slot) >= from {
			slots = append(slots, slot)
		}
	}
	slices.Sort(slots)
	return streamOf(slots, func(slot uint64) entry {
		return entry{sortKey: sortKey{high: slot >> offsetBits}, place: derived.place(t.position(slot))}
	})
}
