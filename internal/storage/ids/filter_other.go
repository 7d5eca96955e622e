//go:build !amd64 || race

package ids

import "sync/atomic"

// setShared sets a key's bits in a block that others may be reading.
func setShared(block *filterBlock, bits uint64) {
	for i := range block {
		atomic.OrUint64(&block[i], 1<<(bits&63))
		bits >>= 6
	}
}

func storeShared(word *atomic.Uint64, value uint64) { word.Store(value) }
