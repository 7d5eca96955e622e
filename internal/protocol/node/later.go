package node

import (
	"math"

	"github.com/weirlog/weir/internal/storage/record"
)

// LaterFrom is the ID index's. Without an index, nothing is ruled out.
func (n *Node) LaterFrom(key record.Key, from uint64) (first, last uint64) {
	if n.index == nil {
		return from, math.MaxUint64
	}
	return n.index.LaterFrom(key, from)
}
