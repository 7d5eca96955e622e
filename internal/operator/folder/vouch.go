package folder

import (
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// ExamineMove describes the named validator's folder, and reports whether Vouch
// would change it. It reads all of such a folder, and fails if a move alone does not explain its state.
func ExamineMove(ctx context.Context, dir disk.FS, name string, progress *Progress) (summary Summary, needsVouch bool, err error) {
	f, err := Inspect(dir)
	if err != nil {
		return summary, false, err
	}
	local, err := f.vouchedIdentity(name)
	if err == nil {
		summary, err = f.Summary()
	}
	if needsVouch = local != nil || f.found.OnlyMoved; err == nil && needsVouch {
		err = f.checkUndamaged(ctx, progress)
	}
	return summary, needsVouch, errors.Join(err, f.Close())
}

// checkUndamaged leaves out the runs of IDs that the log can rebuild.
func (f *Folder) checkUndamaged(ctx context.Context, progress *Progress) error {
	if err := f.findDamagedIDs(progress); err != nil {
		return err
	}
	if err := f.checkSealed(); err != nil {
		return fmt.Errorf("a vouch answers only for a move, but %w", err)
	}
	return f.walk(ctx, f.Log.Base().Index+1, f.reporter(progress), f.unlessTrimmed(func(index uint64) error {
		return fmt.Errorf("a vouch answers only for a move, but %s is damaged", f.describeEntry(index))
	}))
}

// unlessTrimmed has a walk pass over damage in a validator's folder that nobody will read again.
func (f *Folder) unlessTrimmed(damaged func(index uint64) error) func(index uint64) error {
	return func(index uint64) error {
		if through, err := f.dispensable(); err == nil && f.Label.Kind != Backup && index <= through.Index && f.cluster().Trim.GetIndex() <= f.found.State.Commit {
			return nil
		}
		return damaged(index)
	}
}

// vouchedIdentity returns the identity that a vouch brings back, or nil if the
// folder's own is the right one. A validator that was started on a moved folder
// has already retired its ID, and is waiting to join under another.
func (f *Folder) vouchedIdentity(name string) (*wire.Local, error) {
	if err := f.Label.Kind.unfit(); err != nil {
		return nil, err
	}
	if err := f.Lost(); err != nil {
		return nil, fmt.Errorf("a vouch answers only for a move, but %w", err)
	}
	if err := f.checkState(); err != nil {
		return nil, err
	}
	local, err := wire.DecodeLocal(f.found.State.Local)
	if err != nil {
		return nil, err
	}
	if local.Name != name {
		return nil, fmt.Errorf("the data folder belongs to %q, not to %q", local.Name, name)
	}
	if err := f.checkVouchable(); err != nil {
		return nil, fmt.Errorf("a vouch answers only for a move, but %w", err)
	}
	if local.MovedId == 0 {
		return nil, nil
	}
	local.RaftId, local.MovedId = local.MovedId, 0
	local.Run, local.PreviousRun, local.Start = 0, 0, nil // they spoke for the new ID
	return local, nil
}

// checkVouchable needs the horizon at the log's end, since the checkpoint may be older than a trim.
func (f *Folder) checkVouchable() error {
	_, last, err := f.laterClusters()
	if err != nil {
		return err
	}
	return f.checkInvariants(last.Horizon.GetPosition())
}

// Vouch takes an operator's word that the named validator's folder was moved on
// purpose, and is the only copy in use, so that it goes on as the voter it was. That does not prove it.
func Vouch(dir disk.FS, name string, simulated Simulated) error {
	f, err := Inspect(dir)
	if err != nil {
		return err
	}
	local, err := f.vouchedIdentity(name)
	if err = errors.Join(err, f.Close()); err != nil || local == nil && !f.found.OnlyMoved {
		return err
	}
	if err := logstore.Vouch(dir, simulated.logOptions(0)); err != nil || local == nil {
		return err
	}
	if f, err = Open(dir, 0, simulated); err != nil {
		return err
	}
	stored := f.found.State
	if stored.Local, err = local.Encode(); err == nil {
		err = f.Log.Append(nil, stored)
	}
	return errors.Join(err, f.Close()) // which syncs
}
