package outbox

import (
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

// Create is the package's, on the configuration's disk.
func (c Config) Create() error { return create(c) }

// On returns the configuration with another disk for the store.
func (c Config) On(fs disk.FS) Config {
	c.wrap = func(disk.FS) disk.FS { return fs }
	return c
}

// Through returns the configuration with a layer over the store's disk.
func (c Config) Through(wrap func(disk.FS) disk.FS) Config {
	below := c.wrap
	c.wrap = func(fs disk.FS) disk.FS {
		if below != nil {
			fs = below(fs)
		}
		return wrap(fs)
	}
	return c
}

// Small makes a few dozen transfers call for checkpoints and an index.
func (c Config) Small() Config { return c.Sized(4, 3000) }

// Sized returns the configuration with other sizes of chunks and journals.
func (c Config) Sized(chunkRows int, journalBytes int64) Config {
	c.sizes = sizes{chunkRows, journalBytes}
	return c
}

// Still calls use at a moment when the store's files are not changing.
func (o *Outbox) Still(use func()) error {
	return o.store.repeat(func(t *tx) (more bool) {
		if more = t.store.checkpointing != nil; !more {
			use()
		}
		return more
	})
}

// WithClock returns the configuration with another wall clock.
func (c Config) WithClock(now func() time.Time) Config {
	c.clock = now
	return c
}

// InMemory counts the chunks and the references that the store holds in memory.
func (o *Outbox) InMemory() (chunks, references int, err error) {
	err = o.store.do(func(t *tx) { chunks, references = len(t.chunks.loaded), len(t.store.references.recent) })
	return chunks, references, err
}
