package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
)

// A checked file is small, and is replaced and read whole:
//
//	"weirchk1" | data | CRC-32C of all that precedes (4, little-endian)
//
// Every later version must keep the checksum, or this one would take its files for
// damaged and replace them.
const (
	checkedMagic = "weirchk1"
	// CheckedDataAt is where the data begins, for a reader of parts that have checksums of their own.
	CheckedDataAt = int64(len(checkedMagic))
	// MaxCheckedBytes is the most data that a checked file can hold.
	MaxCheckedBytes = 1 << 30
	// TempSuffix ends the name of a checked file while it is being written.
	// A crash can leave such a file behind; the next write replaces it.
	TempSuffix = ".tmp"
)

// ErrDamaged reports a checked file whose bytes are unreadable, or not those once written.
var ErrDamaged = errors.New("damaged file")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// WriteChecked durably replaces the file called name. After a crash or an error
// the file holds either its old data or the new. Writes to one name must not overlap.
func WriteChecked(fs FS, name string, data []byte) error {
	w, err := NewCheckedWrite(name, data)
	if err == nil {
		_, err = w.Step(fs, math.MaxInt)
	}
	return err
}

// CheckedWrite is WriteChecked in steps, so that it need not hold up a slow disk.
// It keeps no file open between them, and may be abandoned.
type CheckedWrite struct {
	name    string
	content []byte
	synced  int
}

// NewCheckedWrite writes nothing yet.
func NewCheckedWrite(name string, data []byte) (*CheckedWrite, error) {
	if len(data) > MaxCheckedBytes {
		return nil, fmt.Errorf("write %s: %d bytes is over the limit of %d", name, len(data), MaxCheckedBytes)
	}
	content := make([]byte, 0, len(checkedMagic)+len(data)+crc32.Size)
	content = append(append(content, checkedMagic...), data...)
	content = binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, castagnoli))
	return &CheckedWrite{name: name, content: content}, nil
}

// Done reports whether the file has been replaced, provided that no step failed.
func (w *CheckedWrite) Done() bool { return w.synced == len(w.content) }

// Step writes and syncs at most maxBytes. After an error the write must be abandoned.
func (w *CheckedWrite) Step(fs FS, maxBytes int) (written int, err error) {
	temp, open := w.name+TempSuffix, fs.Open
	if w.synced == 0 {
		open = fs.Create
	}
	f, err := open(temp)
	if err != nil {
		return 0, err
	}
	part := w.content[w.synced:]
	if written, err = f.WriteAt(part[:min(len(part), maxBytes)], int64(w.synced)); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return 0, errors.Join(err, fs.Remove(temp))
	}
	if w.synced += written; !w.Done() {
		return written, nil
	}
	if err := fs.Rename(temp, w.name); err != nil {
		return written, err
	}
	return written, fs.SyncDir()
}

// ReadChecked returns the data that WriteChecked stored. By errors.Is, it fails
// with fs.ErrNotExist if there is none and with ErrDamaged if it has changed.
func ReadChecked(fs FS, name string) ([]byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	dataBytes := size - int64(len(checkedMagic)) - crc32.Size
	if dataBytes < 0 || dataBytes > MaxCheckedBytes {
		return nil, fmt.Errorf("%w: %s has an impossible size of %d bytes", ErrDamaged, name, size)
	}
	content := make([]byte, size)
	if err := readPatiently(fs, f, content); IsUnreadable(err) {
		return nil, fmt.Errorf("%w: %s cannot be read: %w", ErrDamaged, name, err)
	} else if err != nil {
		return nil, err
	}
	body, sum := content[:size-crc32.Size], content[size-crc32.Size:]
	if crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(sum) {
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, name)
	}
	data, known := bytes.CutPrefix(body, []byte(checkedMagic))
	if !known {
		return nil, fmt.Errorf("%s starts with %q, and this release reads %q: a newer one may have written it",
			name, body[:len(checkedMagic)], checkedMagic)
	}
	return data, nil
}

// readPatiently finds a bad sector only if it lasts, since a damaged file is replaced or done without.
func readPatiently(fs FS, f File, content []byte) (err error) {
	unreadable := func() (bool, error) {
		_, err = ReadAt(fs, f, content, 0)
		return IsUnreadable(err), nil
	}
	if fails, _ := unreadable(); fails {
		if _, outage := Lasts(fs, unreadable); outage != nil {
			return outage
		}
	}
	return err
}
