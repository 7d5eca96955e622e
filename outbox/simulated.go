package outbox

import "github.com/weirlog/weir/internal/storage/disk"

// Simulated is for Weir's own simulation. It keeps the store on another disk, in files so small that a short run fills many.
func (c Config) Simulated(store disk.FS) Config {
	c.wrap = func(disk.FS) disk.FS { return store }
	c.sizes = sizes{chunkRows: 64, journalBytes: 32 << 10}
	return c
}
