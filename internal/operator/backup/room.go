package backup

import (
	"cmp"
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// A prune must save IDs and the state before it deletes anything. So a
// copy leaves room free, within these bounds.
const (
	keptFreePart                = 16
	leastKeptFree, mostKeptFree = 1 << 20, 256 << 20
	// A saved ID takes at most idBytes, and a record at least its signature.
	idBytes, leastRecordBytes = 32, 64
)

// keptFree is a part of the backup's size, or room for the IDs of one file if that is more.
func keptFree(bytes, records, fileBytes int64) int64 {
	return min(leastKeptFree+max(bytes/keptFreePart, idBytes*min(records, fileBytes/leastRecordBytes)), mostKeptFree)
}

// The cluster may trim what one run has reported, and the next would then prune it.
const uploadFirst = ". If you keep an archive of this backup, upload it before each --prune"

var errNoRoom = errors.New("the backup's disk has no space left for the new records; enlarge it, or trim the log and give --prune" + uploadFirst)

// errStoppedShort leaves a backup that is whole as far as it goes. The cluster is told, so that retention can make room.
var errStoppedShort = errors.New("the backup's disk has no space left for the rest of the new records; " +
	"run this again once the log has been trimmed further, or enlarge the disk" + uploadFirst)

// withinRoom is the cluster as a source that ends before the backup's disk is full.
type withinRoom struct {
	folder.Source
	*run
}

func (w withinRoom) Entries(ctx context.Context, from uint64) ([]*raftpb.Entry, error) {
	entries, err := w.Source.Entries(ctx, from)
	if err != nil {
		return nil, err
	}
	room, err := w.dir.Free()
	if err != nil {
		return entries, nil //nolint:nilerr // some file systems do not say what is free
	}
	log := w.folder.Log
	room -= keptFree(log.Bytes(), int64(log.Last().Position-log.Base().Position), cmp.Or(w.SegmentBytes, logstore.DefaultSegmentBytes))
	for fit, e := range entries {
		if room -= int64(len(e.Data)); room < 0 && fit == 0 {
			return nil, errNoRoom
		} else if room < 0 {
			return entries[:fit], nil
		}
	}
	return entries, nil
}

// fillLog copies the log through end. If that does not fit, the prune comes first.
func (r *run) fillLog(ctx context.Context, now *wire.Cluster, end *wire.Mark) error {
	f := r.folder
	if f.Label.Finished.IsZero() {
		return f.FillLog(ctx, r.cluster, end, r.progress)
	}
	for {
		before := f.Log.Base()
		err := f.FillLog(ctx, withinRoom{r.cluster, r}, end, r.progress)
		if !errors.Is(err, errNoRoom) || !r.Prune {
			return err
		}
		if err := f.PruneEarly(ctx, r.cluster, now, r.progress); err != nil {
			return err
		}
		if f.Log.Base() == before {
			return errStoppedShort
		}
	}
}
