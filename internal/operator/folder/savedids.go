package folder

import (
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// ErrLostIDs refuses a salvage after which a trimmed write could commit a second time.
var ErrLostIDs = errors.New("the backup has lost the IDs of trimmed records")

// ErrBarsUndone refuses a new epoch that undoes writes and would not take them again.
var ErrBarsUndone = errors.New("writes that would be undone could not be sent again")

// useFinishedIDs passes over the tombstones of runs after a backup's last finished one, as a cut
// upload leaves them, unless nothing else has their IDs. Their limits may be of records past its end.
func (f *Folder) useFinishedIDs(verify bool, progress *Progress) error {
	through := f.cluster().Horizon.GetPosition()
	if f.Label.IDsBefore > 0 {
		through = f.Label.IDsBefore - 1
	}
	all := f.index
	finished, err := f.indexIn(ids.WithoutTombstonesPast(f.dir, through), f.cluster())
	if err != nil {
		return err
	}
	f.index = finished
	if verify {
		err = f.findDamagedIDs(progress)
	}
	if err != nil || f.checkSealed() == nil || all.Forgotten() <= through {
		return errors.Join(err, all.Close())
	}
	if f.index = all; verify {
		err = f.findDamagedIDs(progress)
	}
	return errors.Join(err, finished.Close())
}

// checkLimits is for a new epoch that takes over some of the folder's tombstones. The limit in one may be the ID
// of any record through the horizon, since a copy of part of a tombstone has the limits of the whole.
func (r *Recovery) checkLimits(f *Folder, old *wire.Cluster) error {
	return r.checkReach(max(old.Horizon.GetPosition(), f.index.Forgotten()))
}

// checkReach takes the last position whose ID may be among those limits.
func (r *Recovery) checkReach(reach uint64) error {
	if reach <= r.KeptThrough {
		return nil
	}
	if r.BarredThrough = reach; r.founder.AcceptTooOld {
		return nil
	}
	return fmt.Errorf("%w: the log would be unchanged only through position %d, but the IDs that it has forgotten reach position %d",
		ErrBarsUndone, r.KeptThrough, reach)
}

// lostIDs is what a salvage puts in place of the IDs that it cannot save.
type lostIDs struct {
	gaps     []ids.Gap
	unbarred []int64
	gateways int
	// unixMilli is a date by which their records had committed.
	unixMilli int64
}

// restoreIDs is FillIDs, but bars the retries of the writes whose IDs are lost.
func (f *Folder) restoreIDs(ctx context.Context, what restoring, r *Recovery, progress *Progress) error {
	if err := f.planIDs(r.old); err != nil {
		return err
	}
	for _, gap := range what.remade {
		if gap.Last <= f.index.Sealed() {
			continue
		}
		if err := f.remakeIDs(ctx, what, gap, progress); err != nil {
			return err
		}
	}
	for _, gap := range what.lostIDs.gaps {
		if gap.Last <= f.index.Sealed() || gap.Last > f.Log.Base().Position {
			continue
		}
		if err := f.fetchIDs(ctx, what, gap.First-1, progress); err != nil {
			return err
		}
		if err := f.index.Bar(gap, what.lostIDs.gateways, what.lostIDs.unixMilli); err != nil {
			return err
		}
	}
	return f.FillIDs(ctx, what, r.old, r.End.Position, progress)
}

// remakeIDs keeps none of the records that it reads, since they may be more than the disk holds.
func (f *Folder) remakeIDs(ctx context.Context, what restoring, gap ids.Gap, progress *Progress) error {
	if err := f.fetchIDs(ctx, what, gap.First-1, progress); err != nil {
		return err
	}
	remake := f.index.Remake(gap)
	add := func(position uint64, r *record.Record) error {
		if stored, err := remake.Add(position, r); !stored {
			return err
		}
		return f.mergeIDs(ctx, progress)
	}
	for part := range what.history.PartsOf(ctx, gap) {
		if progress.Set("making IDs again", part.After.Position, gap.Last); part.Err != nil {
			return part.Failure()
		}
		for _, e := range part.Entries {
			if err := eachRecord(e, add); err != nil {
				return err
			}
		}
	}
	return nil
}

// skip starts the log anew after a loss of trimmed records, once it has saved the IDs of those before.
func (f *Folder) skip(ctx context.Context, source Source, loss Loss, progress *Progress) error {
	if err := f.fillAndIndexLog(ctx, source, loss.After, progress); err != nil {
		return err
	}
	f.index.Seal(loss.After.Position)
	if err := f.writeIndex(); err != nil {
		return err
	}
	if err := f.checkSealedThrough(loss.After.Position); err != nil {
		return err
	}
	return f.Log.Reset(loss.Through)
}
