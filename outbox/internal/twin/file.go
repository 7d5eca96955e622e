// Package twin keeps data in two files, so that damage to either costs nothing.
// It has files that are written once, and journals that are appended to.
package twin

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
	for _, copyName := range Names(name) {
		stored, err := ReadOne(folder, copyName)
		if err != nil {
			return nil, "", err
		}
		if end := len(stored) - crc32.Size; end < 0 || binary.BigEndian.Uint32(stored[end:]) != checksum(name, stored[:end]) {
			damaged = copyName
		} else if data = stored[:end]; !thorough {
			break
		}
	}
	if data == nil {
		return nil, "", fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	return data, damaged, nil
}

// ReadOne returns what is left of a file: nothing if it is missing, and zeros for each bad sector.
func ReadOne(folder disk.FS, name string) (data []byte, err error) {
	err = disk.WithFile(folder, name, func(file disk.File, size int64) error {
		data = make([]byte, size)
		return ReadAt(folder, file, data, 0)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// ReadAt leaves zeros for what lies in a bad sector or past the end, for a checksum to find.
// So its error is the disk's, and says nothing of the file.
func ReadAt(folder disk.FS, file disk.File, data []byte, offset int64) error {
	n, err := disk.ReadAt(folder, file, data, offset)
	first := int(sectorBytes - offset%sectorBytes)
	switch {
	case errors.Is(err, io.EOF), disk.IsUnreadable(err) && len(data) <= first:
		clear(data[n:])
		return nil
	case !disk.IsUnreadable(err):
		return err
	}
	half := first + (len(data)-first)/sectorBytes/2*sectorBytes
	if err := ReadAt(folder, file, data[:half], offset); err != nil {
		return err
	}
	return ReadAt(folder, file, data[half:], offset+int64(half))
}
