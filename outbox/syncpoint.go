package outbox

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// Damage to the end of both copies of a journal looks just like a write that a power cut has torn.
// So a third file names the last frame that was synced. It is not synced itself, and may lag.

// syncPoint is that of the present journal, which is made when it is first needed.
type syncPoint struct{ file disk.File }

func encodeSyncPoint(frame uint64, salt uint32) []byte {
	number := binary.BigEndian.AppendUint64(nil, frame)
	return binary.BigEndian.AppendUint32(number, crc32.Update(salt, crc32.IEEETable, number))
}

func (f *syncPoint) set(folder disk.FS, journal uint32, point []byte) error {
	if f.file == nil {
		file, err := folder.Create(syncPointName(journal))
		if err != nil {
			return err
		}
		f.file = file
	}
	_, err := f.file.WriteAt(point, 0)
	return err
}

func (f *syncPoint) close() (err error) {
	if f.file != nil {
		err, f.file = f.file.Close(), nil
	}
	return err
}

// lacksEnd reports that a journal has had a frame which the replay has not reached.
func (t *tx) lacksEnd(journal uint32) bool {
	point, err := mirror.ReadOne(t.store.folder, syncPointName(journal))
	if t.fail(err); len(point) < 8 {
		return false
	}
	frame := binary.BigEndian.Uint64(point)
	return frame > t.Frames && string(point) == string(encodeSyncPoint(frame, t.store.salt()))
}
