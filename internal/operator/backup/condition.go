package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// birthFile is empty. The time of its creation tells a folder from a copy of it.
const birthFile = "folder-birth"

var errNoBackup = errors.New("the folder is neither empty nor a backup")

// examine fails for a folder that no run can go on with. It has then still read any label of a backup.
func (r *run) examine(ctx context.Context) error {
	label, err := folder.ReadLabel(r.Files)
	if err != nil {
		return err
	} else if label.Kind != folder.Backup {
		return r.checkEmpty(ctx)
	}
	switch r.label = label; {
	case label.Manifest != "":
		if r.held, err = archive.Describe(ctx, r.Objects, label.Manifest); err != nil {
			return fmt.Errorf("%w. Back up into a new folder with --rely", err)
		}
		if a, err := archive.Open(ctx, r.Objects, nil, label.Manifest); err == nil { // or else the check replaces the state
			r.snapshot = a.Snapshot
		}
	case !label.Finished.IsZero():
		r.old, err = folder.Inspect(r.Files)
	}
	return err
}

func (r *run) checkEmpty(ctx context.Context) error {
	names, err := r.Files.List()
	if err != nil {
		return err
	}
	used, err := archive.IsUsed(ctx, r.Objects)
	if used || slices.ContainsFunc(names, func(name string) bool {
		return name != birthFile && name != disk.WriterLockName && name != folder.LabelFile+disk.TempSuffix && !strings.HasPrefix(name, disk.HolderPrefix)
	}) {
		return errNoBackup
	}
	return err
}

// finished reports whether the folder can be restored.
func (r *run) finished() bool { return r.held != nil || r.old != nil }

// end is how far the backup has come. Unless whole, an old backup has lost files, and the position is that of its first break.
func (r *run) end() (end record.Mark, whole bool) {
	switch {
	case r.held != nil:
		return record.Mark(r.held.End), true
	case r.old != nil:
		end = r.old.Log.Last()
		end.Index = max(end.Index, r.old.Snapshot.Checkpoint.GetIndex())
		return end, r.old.Broken() == nil && r.old.LostStart() == nil
	}
	return end, true
}

// holds is the position through which the folder can be relied on.
func (r *run) holds() uint64 {
	if end, whole := r.end(); whole {
		return end.Position
	}
	return 0
}

// prepare labels the folder, once the cluster has shown that it can fill it.
func (r *run) prepare(ctx context.Context) error {
	if err := r.refuseRecipe(); err != nil {
		return err
	}
	now, err := r.clusterNow(ctx)
	if err != nil {
		return err
	}
	if err := r.checkIntent(now); err != nil {
		return err
	}
	born, err := r.born()
	unborn := errors.Is(err, fs.ErrNotExist) || born != r.label.Born
	if err != nil && !unborn {
		return err
	}
	another := unborn // a copy is another backup, even at the same path on another disk
	switch {
	case r.label.Kind != folder.Backup:
		r.label, another = folder.Label{Format: folder.ObjectsFormat, Kind: folder.Backup, LogID: r.cluster.logID, Epoch: r.cluster.epoch, Extra: now.BackedUp > 0}, true
	case r.old != nil:
		if another, err = r.prepareOld(); err != nil {
			return err
		}
	case r.label.Format != folder.ObjectsFormat: // an earlier release never finished it
		r.label.Format, r.label.OldFiles, another = folder.ObjectsFormat, true, false
	}
	if another {
		binary.LittleEndian.PutUint64(r.label.ID[:], r.Simulated.Draw())
		binary.LittleEndian.PutUint64(r.label.ID[8:], r.Simulated.Draw())
	}
	if unborn {
		if r.label.Born, err = r.giveBirth(); err != nil {
			return err
		}
	}
	return r.label.Write(r.Files) // always, so that both copies agree before anything is deleted
}

func (r *run) giveBirth() (born int64, err error) {
	f, err := r.Files.Create(birthFile)
	if err == nil {
		err = errors.Join(f.Sync(), f.Close(), r.Files.SyncDir())
	}
	if err != nil {
		return 0, err
	}
	return r.born()
}

func (r *run) born() (unixNano int64, err error) {
	err = disk.WithFile(r.Files, birthFile, func(f disk.File, _ int64) error {
		born, err := f.Born()
		if !born.IsZero() {
			unixNano = born.UnixNano()
		}
		return err
	})
	return unixNano, err
}
