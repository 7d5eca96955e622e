package state

import (
	"hash/maphash"
	"sync/atomic"
)

const nameShards = 64

// The seed is secret, so nobody can choose names that collide.
var nameSeed = maphash.MakeSeed()

// nameIndex gives the numbers that a name may have. Names are never removed, so copies
// share their slots: each later one only adds numbers that the earlier ones pass over.
type nameIndex [nameShards]nameShard

// nameShard is an open-addressed table. A slot has the high half of a hash above a number, or is zero.
type nameShard struct {
	slots []atomic.Uint64
	used  int
}

func hashName(name string) uint64 { return maphash.String(nameSeed, name) }

func (x *nameIndex) add(name string, number uint32) {
	hash := hashName(name)
	shard := &x[hash%nameShards]
	// Each shard doubles at its own load, between a quarter and a half, so that no command pays for them all.
	if shard.used++; shard.used*4*nameShards > len(shard.slots)*(nameShards+int(hash%nameShards)) {
		old := shard.slots
		shard.slots = make([]atomic.Uint64, max(2*len(old), 8))
		for i := range old {
			if slot := old[i].Load(); slot != 0 {
				shard.place(slot)
			}
		}
	}
	shard.place(hash>>32<<32 | uint64(number))
}

func (s *nameShard) place(slot uint64) {
	probe := 0
	for s.at(slot, probe).Load() != 0 {
		probe++
	}
	s.at(slot, probe).Store(slot)
}

func (s *nameShard) at(hash uint64, probe int) *atomic.Uint64 {
	return &s.slots[(int(hash>>32)+probe)&(len(s.slots)-1)]
}

// touch reads the slot at which a search begins.
func (x *nameIndex) touch(hash uint64) {
	if shard := &x[hash%nameShards]; shard.used > 0 {
		shard.at(hash, 0).Load()
	}
}

// next returns a number with that hash, or zero, and the probe to go on from. The first probe is zero.
func (x *nameIndex) next(hash uint64, probe int) (number uint32, after int) {
	for shard := &x[hash%nameShards]; shard.used > 0; probe++ {
		if slot := shard.at(hash, probe).Load(); slot == 0 || slot>>32 == hash>>32 {
			return uint32(slot), probe + 1
		}
	}
	return 0, 0
}
