package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// RestoreOptions says how to restore a backup.
type RestoreOptions struct {
	Founder
	// AllHistory also brings back the records that the cluster had trimmed, and
	// turns retention off so that they stay.
	AllHistory bool
	// Location is that of the archive which is restored, and in which the new cluster goes on.
	Location string
	// Unarchived makes a cluster that has no archive, so that a drill cannot touch the live one's.
	Unarchived bool
	// Salvage restores all that is intact in a damaged backup, instead of failing.
	Salvage bool
	// AcceptDoubles salvages in spite of ErrLostIDs, and without the bars of ErrBarsFuture unless AcceptTooOld keeps them.
	AcceptDoubles bool
	// Copied, unless nil, is the last step after which the restore can still be repeated.
	Copied func() error
}

// ErrDamaged fails a restore that is no salvage.
var ErrDamaged = errors.New("the backup is damaged")

// restoring is what a restore copies: the entries after start, and the IDs through it.
type restoring struct {
	Source
	start record.Mark
	// skipped are a salvage's losses of trimmed records. The restored log begins after the last.
	skipped []Loss
	lostIDs lostIDs
	// remade are damaged IDs through start, whose records the history holds.
	remade  []ids.Gap
	history *archive.Archive
}

// base is the place before the restored log's first entry.
func (w restoring) base() record.Mark {
	if len(w.skipped) == 0 {
		return w.start
	}
	return w.skipped[len(w.skipped)-1].Through
}

// Restore copies a backup into an empty folder, and forces a recovery there.
// After an interruption it goes on from where it was.
func Restore(ctx context.Context, backupDir, dir disk.FS, o RestoreOptions, progress *Progress) (*Recovery, error) {
	backup, err := Inspect(backupDir)
	if err != nil {
		return nil, err
	}
	defer backup.Close()
	r, what, err := backup.planRestore(ctx, o, progress)
	if err != nil {
		return nil, err
	}
	return r, r.restoreInto(ctx, dir, what, o, progress)
}

func (r *Recovery) restoreInto(ctx context.Context, dir disk.FS, what restoring, o RestoreOptions, progress *Progress) (err error) {
	r.dir = dir
	if r.label, err = labelFolder(dir, r.label); err != nil {
		return err
	}
	// Another attempt may have started elsewhere, and forgotten the IDs of records that this one restores.
	if err := ids.RemoveAll(dir); err != nil {
		return err
	}
	f, err := Open(dir, r.founder.SegmentBytes, r.founder.Simulated)
	if err != nil {
		return err
	}
	if err := errors.Join(f.copyFrom(ctx, what, r, progress), f.Close()); err != nil {
		return err
	}
	if o.Copied != nil {
		if err := o.Copied(); err != nil {
			return err
		}
	}
	return r.Carry(ctx)
}

func (f *Folder) planRestore(ctx context.Context, o RestoreOptions, progress *Progress) (r *Recovery, what restoring, err error) {
	if f.Label.Kind != Backup {
		return nil, what, errors.New("that folder is not a backup; for a validator's own folder there is `weir recover`")
	}
	if r, err = f.newRecovery(o.Founder); err != nil {
		return nil, what, err
	}
	if err := f.useFinishedIDs(o.Salvage, progress); err != nil {
		return nil, what, err
	}
	plan := f.planWhole
	if o.Salvage {
		plan = f.planSalvage
	}
	what, current, err := plan(ctx, r, o, progress)
	if err != nil {
		return nil, what, err
	}
	if f.index.ForgetsAny(what.base().Position) {
		if err := r.checkLimits(f, current.Checkpoint.Cluster); err != nil {
			return nil, what, err
		}
	}
	return r, what, r.planEpoch(ctx, current, what, o)
}

// planEpoch works out the new epoch of a restore, from the state at its end.
func (r *Recovery) planEpoch(ctx context.Context, current state.Snapshot, what restoring, o RestoreOptions) error {
	r.label = Label{Format: labelFormat, Kind: Restoring, LogID: r.Before.LogID, Epoch: r.Before.Epoch, Through: r.End.Index, Salvaged: o.Salvage}
	if err := r.force(ctx, current); err != nil {
		return err
	}
	if o.Unarchived {
		r.Cluster.Archive = nil
	}
	if c := r.Cluster; o.AllHistory {
		c.RetainBytes, c.RetainSeconds = 0, 0
		var trim *wire.Mark
		if base := what.base(); base.Index > 0 && base.Position <= r.KeptThrough {
			trim = wire.MarkOf(base) // or a validator could not tell that start from a loss of files
		}
		state.MoveTrimBack(c, trim, what.start.Position)
	}
	if err := r.retime(ctx, what); err != nil {
		return err
	}
	return o.checkListed(r.old.Roster)
}

// retime has the state's summary of trimmed times end where the restored log begins. One that ends earlier leaves
// records of which nothing is known, and one that ends later counts records that are back as gone.
func (r *Recovery) retime(ctx context.Context, what restoring) error {
	checkpoint, base, from := r.snapshot.Checkpoint, what.base().Position, what.history
	if source, ok := what.Source.(*fromArchive); ok {
		from = source.Archive
	}
	old := checkpoint.TrimmedTimes
	if base <= old.GetThrough() && old.GetThrough() <= max(base, r.Cluster.Trim.GetPosition()) {
		return nil
	} else if base == 0 {
		checkpoint.TrimmedTimes = nil
	}
	if base == 0 || from == nil {
		return nil
	}
	times, through, err := from.TimesThrough(ctx, base)
	if archive.ReasonOf(err) == api.ArchiveUnavailable {
		return err
	}
	// After damage the old summary stands, with which a range may fail, but never misses a record.
	if err == nil && through <= r.End.Position {
		if more, err := timeindex.ParseSummary(old.GetSummary()); err == nil && old.Through >= through {
			times.Within(&more)
		}
		checkpoint.TrimmedTimes = &wire.TrimmedTimes{Through: through, Summary: times.Append(nil)}
	}
	return nil
}

// planWhole also returns the state at the backup's end.
func (f *Folder) planWhole(ctx context.Context, r *Recovery, o RestoreOptions, _ *Progress) (what restoring, current state.Snapshot, err error) {
	unsealed := f.checkSealed()
	if unsealed != nil { // the lost files' IDs may not have been saved yet
		unsealed = errors.Join(f.LostStart(), unsealed)
	}
	if err := cmp.Or(f.lacksStart(o.AllHistory), f.Broken(), unsealed); err != nil {
		return what, current, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	what, r.KeptThrough = restoring{start: f.Log.Base()}, r.End.Position
	if !o.AllHistory {
		if what.start, err = f.dispensable(); err != nil {
			return what, current, err
		}
	}
	what.Source = asSource{f, what.start.Position}
	current, err = stateAt(ctx, f.Snapshot, what, r.End)
	return what, current, err
}

// lacksStart fails if the backup has lost first files that a restore would copy.
func (f *Folder) lacksStart(allHistory bool) error {
	if !allHistory && f.Log.Base().Index <= f.cluster().Trim.GetIndex() {
		return nil
	}
	return f.LostStart()
}

// stateAt applies the committed entries that an interrupted backup leaves after its checkpoint.
func stateAt(ctx context.Context, saved state.Snapshot, source Source, end record.Mark) (state.Snapshot, error) {
	var s state.State
	for s.Restore(saved); s.Index() < end.Index; {
		entries, err := source.Entries(ctx, s.Index()+1)
		if err == nil {
			err = applyAll(&s, entries)
		}
		if err != nil {
			return state.Snapshot{}, err
		}
	}
	return s.Snapshot(), nil
}

// labelFolder labels a folder that holds no log, or finds the same restore in it. It returns the folder's label.
func labelFolder(dir disk.FS, label Label) (Label, error) {
	f, err := Inspect(dir)
	if err != nil {
		return label, err
	}
	label.Salvaged = label.Salvaged || f.Label.Salvaged
	if f.Label.Salvaged = label.Salvaged; label.Salvaged {
		f.Label.Through = label.Through // it may end elsewhere, and copies all anew
	}
	// A validator that has been started with no cluster to join holds only an identity.
	blank := f.Label.Kind == Validator && f.Snapshot.Checkpoint == nil && f.Log.Last().Index == 0 && f.Lost() == nil
	switch err := f.Close(); {
	case err != nil:
		return label, err
	case reflect.DeepEqual(f.Label, label):
	case f.Label.Kind == Restoring:
		return label, errors.New("the data folder holds an unfinished restore of another backup; empty it first")
	case !blank:
		return label, errors.New("the data folder already holds a log; move it aside, and restore into an empty one")
	}
	return label, label.Write(dir)
}

func (f *Folder) copyFrom(ctx context.Context, what restoring, r *Recovery, progress *Progress) error {
	// A salvage shares nothing with another attempt, which may have seen other damage or none.
	if f.Log.Base() != what.start || r.label.Salvaged {
		if err := f.Log.Reset(what.start); err != nil {
			return err
		}
	}
	for _, loss := range what.skipped {
		if err := f.restoreIDs(ctx, what, r, progress); err != nil {
			return err
		}
		if err := f.skip(ctx, what, loss, progress); err != nil {
			return err
		}
	}
	if err := f.restoreIDs(ctx, what, r, progress); err != nil {
		return err
	}
	if err := f.fillAndIndexLog(ctx, what, r.End, progress); err != nil {
		return err
	}
	return f.keepHorizon(r.Cluster, r.snapshot.Checkpoint.DateUnixMilli)
}
