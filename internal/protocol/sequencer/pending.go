package sequencer

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"runtime"

	"github.com/weirlog/weir/internal/storage/record"
)

const minPendingSlots = 1 << 10

// pendingSet holds writes by key, by linear probing. It stands in for a map because it
// fetches the slots of a whole run at once, and so waits for memory only once.
type pendingSet struct {
	slots []pendingSlot // a power of two, at most a third full
	count int
}

type pendingSlot struct {
	hash uint32
	at   int32 // among its forward's writes
	run  *run  // which may since have been split
}

// hashSecret keeps a gateway from choosing IDs that collide. No outcome depends on it.
var hashSecret = [...]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}

// hashOf folds two products, which takes a fifth of the time of hash/maphash.
func hashOf(key *record.Key) uint32 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(key.ID[:])^hashSecret[0], binary.LittleEndian.Uint64(key.ID[8:])^hashSecret[1])
	high, low = bits.Mul64(low^hashSecret[2], high^uint64(key.Gateway)^hashSecret[3])
	return uint32(high ^ low)
}

func (p *pendingSet) wrap(i uint32) uint32 { return i & uint32(len(p.slots)-1) }

func (p *pendingSet) prefetch(r *run) {
	var sum uint32
	for _, hash := range r.hashes[r.from:r.to] {
		sum += p.slots[p.wrap(hash)].hash
	}
	runtime.KeepAlive(sum)
}

func (p *pendingSet) has(key record.Key) bool {
	if p.count == 0 {
		return false
	}
	for i := p.wrap(hashOf(&key)); p.slots[i].run != nil; i = p.wrap(i + 1) {
		if slot := p.slots[i]; slot.run.batch.Heads[slot.at].Key == key {
			return true
		}
	}
	return false
}

// add enters all of a run's writes and returns nil. If a key is held already, it enters
// none, and returns the holder: its run, and its place among its forward's writes.
func (p *pendingSet) add(r *run) (holder *run, at int) {
	for 3*(p.count+r.count()) > len(p.slots) {
		p.grow()
	}
	p.prefetch(r)
	for at := r.from; at < r.to; at++ {
		hash := r.hashes[at]
		i := p.wrap(hash)
		for ; p.slots[i].run != nil; i = p.wrap(i + 1) {
			if slot := p.slots[i]; slot.hash == hash && slot.run.batch.Heads[slot.at].Key == r.batch.Heads[at].Key {
				p.remove(&run{forward: r.forward, from: r.from, to: at})
				return slot.run.holding(int(slot.at)), int(slot.at)
			}
		}
		p.slots[i] = pendingSlot{hash, int32(at), r}
		p.count++
	}
	return nil, 0
}

func (p *pendingSet) grow() {
	old := p.slots
	p.slots = make([]pendingSlot, max(2*len(old), minPendingSlots))
	for _, slot := range old {
		if slot.run != nil {
			i := p.wrap(slot.hash)
			for p.slots[i].run != nil {
				i = p.wrap(i + 1)
			}
			p.slots[i] = slot
		}
	}
}

// remove takes out writes that add has entered.
func (p *pendingSet) remove(r *run) {
	p.prefetch(r)
	for at := r.from; at < r.to; at++ {
		hole := p.wrap(r.hashes[at])
		for p.slots[hole].at != int32(at) || p.slots[hole].run.forward != r.forward {
			hole = p.wrap(hole + 1)
		}
		// Move back each later slot whose probe would otherwise stop at the hole.
		for i := p.wrap(hole + 1); p.slots[i].run != nil; i = p.wrap(i + 1) {
			if p.wrap(i-p.slots[i].hash) >= p.wrap(i-hole) {
				p.slots[hole], hole = p.slots[i], i
			}
		}
		p.slots[hole] = pendingSlot{}
	}
	p.count -= r.count()
}
