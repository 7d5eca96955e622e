package backup

import (
	"fmt"
	"math"

	"github.com/weirlog/weir/internal/archive"
)

// A prune must save IDs and the state before it deletes anything. So a
// copy leaves room free, within these bounds.
const (
	keptFreePart                = 16
	leastKeptFree, mostKeptFree = 1 << 20, 256 << 20
	// A record takes at least its signature.
	leastRecordBytes = 64
)

// keptFree is a part of the backup's size, or room for the IDs of one file if that is more.
func keptFree(bytes, records, fileBytes int64) int64 {
	return min(leastKeptFree+max(bytes/keptFreePart, archive.IDBytes*min(records, fileBytes/leastRecordBytes)), mostKeptFree)
}

func (r *run) room() (forRecords, free int64) {
	free, err := r.Files.Free()
	if err != nil || r.held == nil { // some file systems do not say what is free
		return math.MaxInt64, math.MaxInt64
	}
	return free - keptFree(r.bytes(), int64(r.held.End.Position-r.held.Start.Position), int64(r.Sizes.ObjectBytes)), free
}

// adviseOnRoom takes nil or archive.ErrNoRoom. The cluster has been told how far the backup came, so retention can make room.
func (r *run) adviseOnRoom(short error) error {
	switch {
	case short == nil:
		return nil
	case r.Prune && r.HasReaders():
		return fmt.Errorf("%w; nothing is deleted while another command reads the folder, so run this again after that", short)
	case r.Prune:
		return fmt.Errorf("%w; run this again once the log has been trimmed further, or enlarge the disk", short)
	}
	return fmt.Errorf("%w; enlarge it, or trim the log and give --prune", short)
}
