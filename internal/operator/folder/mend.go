package folder

import (
	"context"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// MendFiles writes each broken or missing file of a backup's log again, with the entries that it held, and
// touches no other. So a name stands for the same records in every copy of the backup.
func MendFiles(ctx context.Context, dir disk.FS, source Source, segmentBytes int64, simulated Simulated, progress *Progress) error {
	progress.Set("mending files", 0, 0)
	for mended := uint64(0); ; {
		f, err := Inspect(dir)
		if err != nil {
			return err
		}
		broken, err := logstore.FirstBreak(dir, logstore.Reach{File: f.Label.NewestFile, Entry: f.Snapshot.Checkpoint.GetIndex(), Ends: f.Label.FileEnds})
		switch {
		case err != nil || broken == nil:
			return errors.Join(err, f.Close())
		case broken.File <= mended:
			return errors.Join(fmt.Errorf("file %d of the log was written again, and does not read back", mended), f.Close())
		}
		err = broken.Rewrite(dir, simulated.logOptions(segmentBytes), func(from uint64) ([]*raftpb.Entry, error) {
			// The source may have trimmed what comes before the break.
			if entries, err := f.Log.Entries(from, math.MaxUint64, readBytes); err == nil && len(entries) > 0 {
				return entries, ctx.Err()
			}
			return source.Entries(ctx, from)
		})
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
		mended = broken.File
	}
}
