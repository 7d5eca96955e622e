package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// A checked file is small, and is written and read whole:
//
//	"weirchk1" | data | CRC-32C of all that precedes (4, little-endian)
const (
	checkedMagic = "weirchk1"
	// MaxCheckedBytes is the most data that a checked file can hold.
	MaxCheckedBytes = 1 << 30
	// TempSuffix ends the name of a checked file while it is being written.
	// A crash can leave such a file behind; the next write replaces it.
	TempSuffix = ".tmp"
)

// ErrDamaged reports a checked file whose bytes are not those once written.
var ErrDamaged = errors.New("damaged file")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// WriteChecked durably replaces the file called name. After a crash or an error
// the file holds either its old data or the new. Writes to one name must not overlap.
func WriteChecked(fs FS, name string, data []byte) error {
	if len(data) > MaxCheckedBytes {
		return fmt.Errorf("write %s: %d bytes is over the limit of %d", name, len(data), MaxCheckedBytes)
	}
	content := make([]byte, 0, len(checkedMagic)+len(data)+crc32.Size)
	content = append(append(content, checkedMagic...), data...)
	content = binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, castagnoli))

	temp := name + TempSuffix
	f, err := fs.Create(temp)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(content, 0); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, fs.Remove(temp))
	}
	if err := fs.Rename(temp, name); err != nil {
		return err
	}
	return fs.SyncDir()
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
	if _, err := f.ReadAt(content, 0); err != nil {
		return nil, err
	}
	body, sum := content[:size-crc32.Size], content[size-crc32.Size:]
	if crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(sum) {
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, name)
	}
	data, known := bytes.CutPrefix(body, []byte(checkedMagic))
	if !known {
		return nil, fmt.Errorf("%s is in a format that this version does not know", name)
	}
	return data, nil
}
