package outbox

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var IDAfter = idAfter

// On returns the configuration with another file system.
func (c Config) On(fs vfs.FS) Config {
	c.fs = fs
	return c
}

func (c Config) Small() Config { return c }

// Failing asks fault before each operation on a file.
func (c Config) Failing(fault func() error) Config {
	return c.On(errorfs.Wrap(realFS{vfs.Default}, errorfs.InjectorFunc(func(errorfs.Op) error { return fault() })))
}

// Still calls use once the store's files have stopped changing.
func (o *Outbox) Still(use func()) {
	time.Sleep(200 * time.Millisecond)
	use()
}
