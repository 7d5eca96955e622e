package sequencer

import (
	"hash/maphash"
	"iter"
	"runtime"
	"slices"

	"github.com/weirlog/weir/internal/storage/record"
)

const minPendingSlots = 1 << 10

// pendingSet holds writes by key, by linear probing. It stands in for a map
// because it can fetch the slots of many writes at once: at a million writes a
// second, a map's cache misses took a third of the leader's loop.
type pendingSet struct {
	seed  maphash.Seed
	slots []pendingSlot // a power of two, at most half full
	count int
}

type pendingSlot struct {
	hash  uint32
	write *write
}

func newPendingSet() pendingSet {
	return pendingSet{seed: maphash.MakeSeed(), slots: make([]pendingSlot, minPendingSlots)}
}

func (p *pendingSet) hash(key record.Key) uint32 { return uint32(maphash.Comparable(p.seed, key)) }

func (p *pendingSet) wrap(i uint32) uint32 { return i & uint32(len(p.slots)-1) }

// prefetched yields the writes, once their slots are in the processor's cache.
func (p *pendingSet) prefetched(writes []*write) iter.Seq[*write] {
	var sum uint32
	for _, w := range writes {
		sum += p.slots[p.wrap(w.hash)].hash
	}
	runtime.KeepAlive(sum)
	return slices.Values(writes)
}

// add enters a write and returns nil, or returns the one that holds its key.
func (p *pendingSet) add(w *write) (holder *write) {
	if 2*p.count >= len(p.slots) {
		p.grow()
	}
	i := p.wrap(w.hash)
	for ; p.slots[i].write != nil; i = p.wrap(i + 1) {
		if slot := p.slots[i]; slot.hash == w.hash && slot.write.key == w.key {
			return slot.write
		}
	}
	p.slots[i] = pendingSlot{w.hash, w}
	p.count++
	return nil
}

func (p *pendingSet) grow() {
	old := p.slots
	p.slots, p.count = make([]pendingSlot, 2*len(old)), 0
	for _, slot := range old {
		if slot.write != nil {
			p.add(slot.write)
		}
	}
}

// remove takes out a write that add has entered.
func (p *pendingSet) remove(w *write) {
	hole := p.wrap(w.hash)
	for p.slots[hole].write != w {
		hole = p.wrap(hole + 1)
	}
	// Move back each later slot whose probe would otherwise stop at the hole.
	for i := p.wrap(hole + 1); p.slots[i].write != nil; i = p.wrap(i + 1) {
		if p.wrap(i-p.slots[i].hash) >= p.wrap(i-hole) {
			p.slots[hole], hole = p.slots[i], i
		}
	}
	p.slots[hole] = pendingSlot{}
	p.count--
}
