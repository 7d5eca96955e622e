package outbox

import (
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// realFS is the operating system's files.
type realFS struct{ vfs.FS }

// Lock goes by the folder's real path. Within one process Pebble tells its locks
// apart only by name, so a symbolic link would let two outboxes share a folder.
func (fs realFS) Lock(name string) (io.Closer, error) {
	folder, err := filepath.EvalSymlinks(filepath.Dir(name))
	if err != nil {
		return nil, err
	}
	return fs.FS.Lock(filepath.Join(folder, filepath.Base(name)))
}
