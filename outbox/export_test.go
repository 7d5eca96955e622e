package outbox

import "github.com/cockroachdb/pebble/v2/vfs"

var IDAfter = idAfter

// On returns the configuration with another file system.
func (c Config) On(fs vfs.FS) Config {
	c.fs = fs
	return c
}
