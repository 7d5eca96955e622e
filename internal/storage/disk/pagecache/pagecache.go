// Package pagecache models which blocks of a disk are in memory, so that the
// lab and the simulation can charge for reading the others.
package pagecache

import (
	"math/bits"
	"slices"
)

const (
	// BlockBytes is the unit in which a disk is read.
	BlockBytes = 4096
	// setBlocks is enough that a set's oldest block is among the oldest of the whole cache.
	setBlocks = 64
)

// Cache has one slot for each block that memory holds. Like a kernel's, it drops
// what was least recently used. To need no pointers it does so within sets of
// slots, newest first, and a file's blocks go to consecutive sets. Zeroed slots
// are an empty cache. It is not safe for concurrent use.
type Cache []uint64

// Touch brings a range of a file into the cache, and returns how many bytes of
// whole blocks were not there. file is any number that identifies it.
func (c Cache) Touch(file uint64, offset int64, length int) (coldBytes int64) {
	if length <= 0 {
		return 0
	}
	size := uint64(min(setBlocks, len(c)))
	sets := uint64(len(c)) / size
	scattered := (file + 1) * 0x9e3779b97f4a7c15
	start, _ := bits.Mul64(scattered, sets)
	for block := uint64(offset / BlockBytes); block <= uint64((offset+int64(length)-1)/BlockBytes); block++ {
		set := c[(start+block)%sets*size:][:size]
		slot := slices.Index(set, scattered+block)
		if slot < 0 {
			slot = len(set) - 1
			coldBytes += BlockBytes
		}
		copy(set[1:], set[:slot])
		set[0] = scattered + block
	}
	return coldBytes
}
