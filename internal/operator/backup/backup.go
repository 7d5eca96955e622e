// Package backup copies a running cluster into a folder, a little more each time.
//
// The order of the writes makes every moment safe to stop at: records first,
// then IDs, then the checkpoint, and only then the word to the cluster that it
// may trim. Nothing that an earlier run finished is ever replaced by less.
package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// maxFreshStarts is how often a first backup begins again when retention overtakes it.
const maxFreshStarts = 10

// Options says what a run does besides catching up.
type Options struct {
	// Prune deletes the records that the cluster has trimmed.
	Prune bool
	// Repair reads the whole backup, and fetches again whatever is damaged.
	Repair bool
	// SegmentBytes is zero for the default.
	SegmentBytes int64
}

// Result is the backup after a run.
type Result struct {
	folder.Summary
	// Copied counts the records that this run added, and Repaired the entries that it mended.
	Copied   uint64 `json:"copied"`
	Repaired int    `json:"repaired"`
}

// gapError reports that no validator in reach holds what the backup needs next.
type gapError struct {
	// Next is that entry. Oldest is the place after which some validator holds the log.
	Next   uint64
	Oldest *wire.Mark
}

func (e *gapError) Error() string {
	return fmt.Sprintf("the cluster has trimmed entry %d, and the validators in reach hold records only from position %d", e.Next, e.Oldest.Position+1)
}

// Run brings the backup in dir up to every write acknowledged before the call.
func Run(ctx context.Context, dir disk.FS, cfg client.Config, o Options, progress *folder.Progress) (Result, error) {
	label, err := examine(dir)
	if err != nil {
		return Result{}, err
	}
	progress.Set("reaching the cluster", 0, 0)
	cluster, err := newCluster(cfg, label)
	if err != nil {
		return Result{}, err
	}
	defer cluster.close()
	if _, err := cluster.fetch(ctx, &wire.Fetch{Piece: wire.Fetch_CHECKPOINT}); err != nil {
		return Result{}, err
	}
	if label.Kind != folder.Backup {
		if err := (folder.Label{Kind: folder.Backup, LogID: cluster.logID, Epoch: cluster.epoch}).Write(dir); err != nil {
			return Result{}, err
		}
	}
	f, err := folder.Open(dir, o.SegmentBytes)
	if err != nil {
		return Result{}, err
	}
	r := &run{Options: o, dir: dir, folder: f, cluster: cluster, progress: progress}
	if err := errors.Join(r.catchUp(ctx), f.Close()); err != nil {
		return Result{}, err
	}
	if err := report(ctx, cfg, r.result.Summary); err != nil {
		return r.result, fmt.Errorf("the backup is whole through position %d, but the cluster has not been told so: %w", r.result.Last, err)
	}
	return r.result, nil
}

// examine returns the label of a sound backup, or the zero one of an empty folder.
func examine(dir disk.FS) (folder.Label, error) {
	if empty, err := folder.IsEmpty(dir); empty || err != nil {
		return folder.Label{}, err
	}
	f, err := folder.Inspect(dir)
	if err != nil {
		return folder.Label{}, err
	}
	switch err := f.Close(); {
	case err != nil:
		return folder.Label{}, err
	case f.Label.Kind != folder.Backup:
		return folder.Label{}, errors.New("the folder is neither empty nor a backup")
	case f.Lost() != nil:
		return folder.Label{}, fmt.Errorf("%w; keep this backup as it is, and back up into a new folder", f.Lost())
	case f.Log.Last().Index == 0:
		return f.Label, nil
	}
	return f.Label, logstore.Vouch(dir, logstore.Options{}) // a backup may be moved at will
}

type run struct {
	Options
	dir      disk.FS
	folder   *folder.Folder
	cluster  *cluster
	progress *folder.Progress
	result   Result
}

func (r *run) catchUp(ctx context.Context) (err error) {
	f := r.folder
	if r.Repair {
		if r.result.Repaired, err = f.Repair(ctx, r.cluster, r.progress); err != nil {
			return err
		}
	}
	snapshot, err := r.copyLog(ctx)
	if err != nil {
		return err
	}
	if err := f.FillIDs(ctx, r.cluster, snapshot.Checkpoint.Cluster, r.progress); err != nil {
		return err
	}
	if err := f.SaveSnapshot(snapshot); err != nil {
		return err
	}
	f.Label.Finished = time.Now().UTC().Truncate(time.Second)
	if err := f.Label.Write(r.dir); err != nil {
		return err
	}
	if r.Prune {
		if err := f.Prune(); err != nil {
			return err
		}
	}
	r.result.Summary, err = f.Summary()
	return err
}

// copyLog returns the cluster's present state, once the log reaches it.
func (r *run) copyLog(ctx context.Context) (state.Snapshot, error) {
	f := r.folder
	for starts := 0; ; starts++ {
		snapshot, end, err := r.fetchSnapshot(ctx)
		if err != nil {
			return snapshot, err
		}
		had := f.Log.Last()
		if had.Index > end.Index {
			return snapshot, fmt.Errorf("the backup reaches entry %d, but the cluster only entry %d, so the cluster's disks have gone back in time; "+
				"keep this backup as it is", had.Index, end.Index)
		}
		err = f.FillLog(ctx, r.cluster, end, r.progress)
		gap, isGap := errors.AsType[*gapError](err)
		switch {
		case !isGap:
			r.result.Copied = f.Log.Last().Position - had.Position
			return snapshot, err
		case !f.Label.Finished.IsZero():
			return snapshot, fmt.Errorf("this backup ends at position %d, and cannot go on without a gap: %w. It can still be restored. "+
				"Back up into a new folder, and let `weir retention --only-backed-up` prevent this", f.Log.Last().Position, err)
		case starts == maxFreshStarts:
			return snapshot, fmt.Errorf("retention keeps overtaking the backup: %w; `weir retention --only-backed-up` makes it wait", err)
		}
		// A first backup has promised nothing yet, so it starts where the cluster does.
		if err := f.Log.Reset(gap.Oldest.Value()); err != nil {
			return snapshot, err
		}
	}
}

// fetchSnapshot also returns the place in the log that the snapshot is of.
func (r *run) fetchSnapshot(ctx context.Context) (snapshot state.Snapshot, end *wire.Mark, err error) {
	r.progress.Set("copying gateways and settings", 0, 0)
	var assembly state.Assembly
	for request := assembly.Next(); request != nil; request = assembly.Next() {
		answer, err := r.cluster.fetch(ctx, request)
		if err == nil && request.Piece == wire.Fetch_CHECKPOINT {
			assembly.OnCheckpoint(answer.Checkpoint, r.folder.Snapshot.Pages)
			end = answer.Applied
		} else if err == nil {
			err = assembly.OnPage(int(request.At), answer.Page)
		}
		if err != nil {
			return snapshot, nil, err
		}
	}
	return assembly.Take(), end, nil
}

// report lets retention pass what is now backed up.
func report(ctx context.Context, cfg client.Config, backup folder.Summary) error {
	cfg.LogID, cfg.Epoch = backup.LogID, backup.Epoch
	c, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	if _, err := c.Identity(ctx); err != nil {
		return err
	}
	_, err = c.Admin(ctx, api.Command{BackedUp: &api.Through{Position: backup.Last}})
	return err
}
