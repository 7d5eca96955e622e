package limits

import (
	"math/bits"
	"sync"
)

// Buffers are pooled by size, so that a small request never pins the memory of
// a large one. Class c holds capacities from 1<<c up to twice that.
const (
	smallestClass = 9
	largestClass  = 23
)

var buffers [largestClass + 1]sync.Pool

func classOf(n int) int { return max(smallestClass, bits.Len(uint(max(n, 1)-1))) }

// BufferSize is the capacity that GetBuffer allocates for n bytes.
func BufferSize(n int) int { return 1 << classOf(n) }

// GetBuffer returns an empty buffer with room for n bytes.
func GetBuffer(n int) *[]byte {
	if class := classOf(n); class <= largestClass {
		if b, ok := buffers[class].Get().(*[]byte); ok {
			return b
		}
	}
	b := make([]byte, 0, BufferSize(n))
	return &b
}

// PutBuffer recycles a buffer, which may have grown since GetBuffer.
func PutBuffer(b *[]byte) {
	if class := bits.Len(uint(cap(*b))) - 1; class >= smallestClass && class <= largestClass {
		*b = (*b)[:0]
		buffers[class].Put(b)
	}
}
