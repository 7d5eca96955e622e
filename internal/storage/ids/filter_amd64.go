//go:build !race

package ids

import "sync/atomic"

// setShared sets a key's bits in a block that others may be reading, and only its caller changes. Go has no store
// without a lock, and eight locked ones took a third of upkeep. An aligned word is never seen in part.
//
//go:noescape
func setShared(block *filterBlock, bits uint64)

// storeShared is Store for a word that only its caller changes. Others see it no later than the caller's next atomic store.
//
//go:noescape
func storeShared(word *atomic.Uint64, value uint64)
