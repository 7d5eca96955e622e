package outbox

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox/internal/twin"
)

// Damage to the end of both copies of a journal looks just like a write that a power cut has torn.
// So a third file names the last frame that was synced. It is not synced itself, and may lag.

// tipFile is that of the present journal, which is made when it is first needed.
type tipFile struct{ file disk.File }

func tipOf(frame uint64, salt uint32) []byte {
	number := binary.BigEndian.AppendUint64(nil, frame)
	return binary.BigEndian.AppendUint32(number, crc32.Update(salt, crc32.IEEETable, number))
}

func (f *tipFile) set(folder disk.FS, journal uint32, tip []byte) error {
	if f.file == nil {
		file, err := folder.Create(tipName(journal))
		if err != nil {
			return err
		}
		f.file = file
	}
	_, err := f.file.WriteAt(tip, 0)
	return err
}

func (f *tipFile) close() (err error) {
	if f.file != nil {
		err, f.file = f.file.Close(), nil
	}
	return err
}

// lacksTip reports that a journal has had a frame which the replay has not reached.
func (t *tx) lacksTip(journal uint32) bool {
	tip, err := twin.ReadOne(t.store.folder, tipName(journal))
	if t.fail(err); len(tip) < 8 {
		return false
	}
	frame := binary.BigEndian.Uint64(tip)
	return frame > t.Frames && string(tip) == string(tipOf(frame, t.store.salt()))
}
