package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const startAnew = "Keep this backup, whose intact part `weir restore --salvage` can save, and back up into a new folder with --rely"

// condition is what a run finds in its folder. An empty folder has the zero one.
type condition struct {
	label folder.Label
	last  record.Mark
	// reached is the entry at which the last finished run ended.
	reached uint64
	// broken says why the log ends too early, if it does.
	broken error
	copied bool
}

// holds is the position through which the folder can be relied on.
func (c condition) holds() uint64 {
	if c.broken != nil || c.label.Finished.IsZero() {
		return 0
	}
	return c.last.Position
}

// examine fails for a folder that no run can go on with. It then still returns any label.
func examine(dir disk.FS) (condition, error) {
	if empty, err := folder.IsEmpty(dir); empty || err != nil {
		return condition{}, err
	}
	f, err := folder.Inspect(dir)
	if err != nil {
		return condition{}, err
	}
	found := condition{label: f.Label, last: f.Log.Last(), reached: f.Snapshot.Checkpoint.GetIndex(), broken: f.NeedsMending()}
	found.copied, err = f.Copied()
	lostStart := f.LostStart()
	if err := errors.Join(err, f.Close()); err != nil {
		return found, err
	}
	if f.Label.Kind != folder.Backup {
		return condition{}, errors.New("the folder is neither empty nor a backup")
	}
	if lostStart != nil {
		return found, fmt.Errorf("%w. %s", lostStart, startAnew)
	}
	return found, nil
}

// mend makes a finished backup's chain of files whole, and returns its condition after that.
func (r *run) mend(ctx context.Context, found condition, end *wire.Mark) (condition, error) {
	if found.reached > end.Index {
		return found, fmt.Errorf("the backup reached entry %d, but the cluster only entry %d, %s", found.reached, end.Index, wentBack)
	}
	f, err := folder.Inspect(r.dir)
	if err == nil {
		err = errors.Join(r.checkJoin(ctx, f.Log, end), f.Close())
	}
	if err == nil {
		err = folder.MendFiles(ctx, r.dir, r.cluster, r.SegmentBytes, r.Simulated, r.progress)
	}
	if errors.Is(err, folder.ErrGone) || errors.Is(err, logstore.ErrUnknownRange) {
		return found, fmt.Errorf("%w, and %w. %s", found.broken, err, startAnew)
	} else if err != nil {
		return found, err
	}
	return examine(r.dir)
}
