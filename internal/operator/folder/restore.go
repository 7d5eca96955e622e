package folder

import (
	"context"
	"errors"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// RestoreOptions says how to restore a backup.
type RestoreOptions struct {
	Founder
	// AllHistory also brings back the records that the cluster had trimmed, and
	// turns retention off so that they stay.
	AllHistory bool
}

// Restore copies a backup into an empty folder, and forces a recovery there.
// After an interruption it goes on from where it was.
func Restore(ctx context.Context, backupDir, dir disk.FS, o RestoreOptions, progress *Progress) (*Recovery, error) {
	backup, err := Inspect(backupDir)
	if err != nil {
		return nil, err
	}
	defer backup.Close()
	r, err := backup.planRestore(ctx, o, progress)
	if err != nil {
		return nil, err
	}
	start := backup.Log.Base()
	if !o.AllHistory {
		if start, err = backup.dispensable(); err != nil {
			return nil, err
		}
	}

	r.dir = dir
	if err := claim(dir, r.label); err != nil {
		return nil, err
	}
	f, err := Open(dir, o.SegmentBytes)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(f.copyFrom(ctx, backup, start, progress), f.Close()); err != nil {
		return nil, err
	}
	return r, r.Carry(ctx)
}

func (f *Folder) planRestore(ctx context.Context, o RestoreOptions, progress *Progress) (*Recovery, error) {
	if f.Label.Kind != Backup {
		return nil, errors.New("that folder is not a backup; for a validator's own folder there is `weir recover`")
	}
	if err := f.Lost(); err != nil {
		return nil, err
	}
	r, err := f.newRecovery(o.Founder)
	if err != nil {
		return nil, err
	}
	if err := f.checkSealed(); err != nil {
		return nil, err
	}
	r.label = Label{Format: labelFormat, Kind: Restoring, LogID: r.Before.LogID, Epoch: r.Before.Epoch, Through: r.End.Index}

	// An interrupted backup leaves committed entries after its checkpoint.
	current, err := f.replay(ctx, f.Snapshot.Checkpoint.Index+1, progress)
	if err != nil {
		return nil, err
	}
	if err := r.force(ctx, current); err != nil {
		return nil, err
	}
	if err := o.checkListed(r.old.Roster); err != nil {
		return nil, err
	}
	if c := r.Cluster; o.AllHistory {
		c.Trim, c.RetainBytes, c.RetainSeconds = nil, 0, 0
	}
	return r, nil
}

// claim labels a folder that holds no log, or finds the same restore in it.
func claim(dir disk.FS, label Label) error {
	f, err := Inspect(dir)
	if err != nil {
		return err
	}
	// A validator that has been started with no cluster to join holds only an identity.
	blank := f.Label.Kind == Validator && f.Snapshot.Checkpoint == nil && f.Log.Last().Index == 0 && f.Lost() == nil
	switch err := f.Close(); {
	case err != nil || f.Label == label:
		return err
	case f.Label.Kind == Restoring:
		return errors.New("the data folder holds an unfinished restore of another backup; empty it first")
	case !blank:
		return errors.New("the data folder already holds a log; move it aside, and restore into an empty one")
	}
	return label.Write(dir)
}

func (f *Folder) copyFrom(ctx context.Context, backup *Folder, start record.Mark, progress *Progress) error {
	if f.Log.Base() != start {
		if err := f.Log.Reset(start); err != nil {
			return err
		}
	}
	if err := f.FillLog(ctx, asSource{backup}, wire.MarkOf(backup.Log.Last()), progress); err != nil {
		return err
	}
	return f.FillIDs(ctx, asSource{backup}, backup.cluster(), progress)
}
