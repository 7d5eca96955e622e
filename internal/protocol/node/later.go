package node

import "github.com/weirlog/weir/internal/storage/record"

// LaterFrom is the ID index's. It is zero while there is no log.
func (n *Node) LaterFrom(key record.Key, from uint64) uint64 {
	if n.index == nil {
		return 0
	}
	return n.index.LaterFrom(key, from)
}
