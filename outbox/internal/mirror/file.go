// Package mirror keeps data in two files, so that damage to either costs nothing.
// It has files that are written once, and journals that are appended to.
package mirror

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/weirlog/weir/internal/storage/disk"
)

// ErrDamaged means that neither copy is intact.
var ErrDamaged = errors.New("both copies are damaged or missing")

// ErrUnreadable means that the disk does not give up what might make the data whole. That may pass, so it is no ErrDamaged.
var ErrUnreadable = errors.New("neither copy can be read in full")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

const sectorBytes = 4096

// Names returns the names of the two copies.
func Names(name string) [2]string { return [2]string{name + ".a", name + ".b"} }

// checksum covers the name too, so that no file passes for another.
func checksum(name string, data []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(name), castagnoli), castagnoli, data)
}

// Write makes and syncs both copies, but not their names. Each is the data and a big-endian CRC-32C.
func Write(folder disk.FS, name string, data []byte) error {
	data = binary.BigEndian.AppendUint32(data, checksum(name, data))
	for _, copyName := range Names(name) {
		if err := WriteOne(folder, copyName, data); err != nil {
			return err
		}
	}
	return nil
}

// WriteOne makes and syncs a single plain file, but not its name.
func WriteOne(folder disk.FS, name string, data []byte) error {
	file, err := folder.Create(name)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// Read returns what Write stored. It reads the second copy if the first is damaged, or if
// thorough. It names a damaged copy that it came across, and the caller should write anew.
func Read(folder disk.FS, name string, thorough bool) (data []byte, damaged string, err error) {
	failure := ErrDamaged
	for _, copyName := range Names(name) {
		stored, unreadable, err := readOne(folder, copyName)
		if err != nil {
			return nil, "", err
		} else if unreadable {
			failure = ErrUnreadable
		}
		if end := len(stored) - crc32.Size; end < 0 || binary.BigEndian.Uint32(stored[end:]) != checksum(name, stored[:end]) {
			damaged = copyName
		} else if data = stored[:end]; !thorough {
			break
		}
	}
	if data == nil {
		return nil, "", fmt.Errorf("%s: %w", name, failure)
	}
	return data, damaged, nil
}

// ReadOne returns what is left of a file: nothing if it is missing, and zeros for each bad sector.
func ReadOne(folder disk.FS, name string) ([]byte, error) {
	data, _, err := readOne(folder, name)
	return data, err
}

func readOne(folder disk.FS, name string) (data []byte, unreadable bool, err error) {
	err = disk.WithFile(folder, name, func(file disk.File, size int64) (err error) {
		data = make([]byte, size)
		unreadable, err = ReadAt(folder, file, data, 0)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	return data, unreadable, err
}

// ReadAt leaves zeros for what lies in a bad sector or past the end, for a checksum to find, and
// reports whether it met such a sector. So its error is the disk's, and says nothing of the file.
func ReadAt(folder disk.FS, file disk.File, data []byte, offset int64) (unreadable bool, err error) {
	n, err := disk.ReadAt(folder, file, data, offset)
	first := int(sectorBytes - offset%sectorBytes)
	switch unreadable = disk.IsUnreadable(err); {
	case errors.Is(err, io.EOF), unreadable && len(data) <= first:
		clear(data[n:])
		return unreadable, nil
	case !unreadable:
		return false, err
	}
	half := first + (len(data)-first)/sectorBytes/2*sectorBytes
	inFirst, err := ReadAt(folder, file, data[:half], offset)
	if err != nil {
		return false, err
	}
	inSecond, err := ReadAt(folder, file, data[half:], offset+int64(half))
	return inFirst || inSecond, err
}
