package outbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A witness is a file that counts the store's synced transactions. Pebble takes damage
// near the end of its write-ahead log for an unfinished write, and drops the rest.
// The count is written after each sync and needs none of its own: it may lag, but never leads.
type witness struct{ file vfs.File }

// The file holds the count and its CRC-32, both big-endian.
const witnessBytes = 8 + 4

// openWitness fails if the store has had more transactions than the number that it now holds.
func openWitness(fs vfs.FS, dir string, held uint64) (witness, error) {
	path := fs.PathJoin(dir, "witness")
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return witness{}, err
	}
	var b [witnessBytes]byte
	if _, err := file.ReadAt(b[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return witness{}, errors.Join(err, file.Close())
	}
	intact := crc32.ChecksumIEEE(b[:8]) == binary.BigEndian.Uint32(b[8:])
	if synced := binary.BigEndian.Uint64(b[:8]); intact && synced > held {
		return witness{}, errors.Join(fmt.Errorf("its store is damaged, and has lost its last %d changes. "+
			"It may have forgotten transfers that it accepted, and some of those may have committed. "+
			"To go on without them, delete %s", synced-held, path), file.Close())
	}
	return witness{file}, nil
}

func (w witness) record(synced uint64) error {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, witnessBytes), synced)
	_, err := w.file.WriteAt(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)), 0)
	return err
}

func (w witness) close() error { return errors.Join(w.file.Sync(), w.file.Close()) }
