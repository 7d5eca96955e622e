package ids

import "sync/atomic"

// A filter has so many bits for each key. A lean one gives one false hit in a hundred, and a sharp one
// one in 70,000, or in 22,000 with the collisions among the hashes of a full group.
const leanBits, sharpBits = 10, 32

// filter is a split-block Bloom filter of hashes. A key sets one bit in each
// word of one block, so a test touches one cache line.
type filter []filterBlock

type filterBlock [8]uint64

const filterBlockBytes = 64

func newFilter(keys, bits uint64) filter { return make(filter, keys*bits/8/filterBlockBytes+1) }

// locate keeps blocks in the order of hashes, so that adding a run is sequential.
func (f filter) locate(hash uint64) (block *filterBlock, bits uint64) {
	bits = hash * 0x9e3779b97f4a7c15
	bits = (bits ^ bits>>32) * 0xd6e8feb86659fd93
	return f.blockOf(hash), bits >> 16
}

func (f filter) blockOf(hash uint64) *filterBlock { return &f[hash*uint64(len(f))>>hashBits] }

func (f filter) add(hash uint64) {
	block, bits := f.locate(hash)
	for i := range block {
		block[i] |= 1 << (bits & 63)
		bits >>= 6
	}
}

// addShared is add for a filter that other goroutines are reading.
func (f filter) addShared(hash uint64) { setShared(f.locate(hash)) }

func (f filter) touch(hash uint64) {
	if f != nil {
		atomic.LoadUint64(&f.blockOf(hash)[0])
	}
}

func (f filter) mayHold(hash uint64) bool {
	block, bits := f.locate(hash)
	all := uint64(1)
	for i := range block {
		all &= atomic.LoadUint64(&block[i]) >> (bits & 63)
		bits >>= 6
	}
	return all != 0
}
