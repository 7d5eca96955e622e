// Package pagecache models which blocks of a disk are in memory, so that the
// lab and the simulation can charge for reading the others.
package pagecache

import "math/bits"

// BlockBytes is the unit in which a disk is read.
const BlockBytes = 4096

// Cache has one slot for each block that memory holds. A block can be in only
// one slot, and a file's blocks take consecutive ones. Zeroed slots are an empty
// cache. It is not safe for concurrent use.
type Cache []uint64

// Touch brings a range of a file into the cache, and returns how many bytes of
// whole blocks were not there. file is any number that identifies it.
func (c Cache) Touch(file uint64, offset int64, length int) (coldBytes int64) {
	if length <= 0 {
		return 0
	}
	scattered := (file + 1) * 0x9e3779b97f4a7c15
	start, _ := bits.Mul64(scattered, uint64(len(c)))
	for block := uint64(offset / BlockBytes); block <= uint64((offset+int64(length)-1)/BlockBytes); block++ {
		if slot := &c[(start+block)%uint64(len(c))]; *slot != scattered+block {
			*slot = scattered + block
			coldBytes += BlockBytes
		}
	}
	return coldBytes
}
