package folder

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// checkInvariants holds a folder's log, ID index and state to one another. Every restore, salvage and
// recovery ends with it, and a vouch and Verify make it too. The horizon is that at the log's end.
func (f *Folder) checkInvariants(horizon uint64) error {
	var broken []error
	note := func(format string, args ...any) { broken = append(broken, fmt.Errorf(format, args...)) }

	// Otherwise a write that was undone could not be sent again.
	if covered, last := f.index.Covered(), f.Log.Last().Position; covered > last {
		note("the ID index reaches position %d, but the log ends at %d", covered, last)
	}

	recoveries := f.cluster().GetRecoveries()
	if len(recoveries) == 0 || recoveries[len(recoveries)-1].InLog || f.Label.Kind == Backup {
		return errors.Join(broken...)
	}
	kept := recoveries[len(recoveries)-1].KeptThrough

	// Otherwise a record could be read, and its retry be too old. IDs that came after the recovery are
	// left out, since a validator forgets them on a peer's word, before its own log has the trim.
	if forgotten := f.index.Forgotten(); forgotten <= kept && forgotten > max(horizon, f.Log.Base().Position) {
		note("the ID index has forgotten IDs through position %d, but the horizon is at %d", forgotten, horizon)
	}

	if begins, err := f.beginsEpoch(); err != nil || !begins {
		return errors.Join(append(broken, err)...)
	}
	// Otherwise gateways would send writes again that no reader can go back to undo. Stand-ins lie after kept.
	if trim := f.cluster().Trim.GetPosition(); kept < trim {
		note("the epoch undoes the records after position %d, but the log is trimmed through %d", kept, trim)
	}
	// Otherwise an acknowledged write could be gone unnoticed.
	committed, err := f.committed()
	if err == nil && kept > committed {
		note("the epoch calls the log unchanged through position %d, but it is known to be committed only through %d", kept, committed)
	}
	return errors.Join(append(broken, err)...)
}

// beginsEpoch reports whether the folder's state is still the one that a recovery made.
// Any other change of the members comes with an entry that says so.
func (f *Folder) beginsEpoch() (bool, error) {
	index := f.Snapshot.Checkpoint.Index
	if f.cluster().Roster.GetIndex() != index || index <= f.Log.Base().Index || index > f.Log.Last().Index {
		return false, nil
	}
	entries, err := f.Log.Entries(index, index+1, 0)
	if _, damaged := errors.AsType[*logstore.DamageError](err); damaged {
		return false, nil // whoever reads the log reports that
	}
	if err != nil {
		return false, err
	}
	return entries[0].GetType() == raftpb.EntryNormal && len(entries[0].Data) == 0 && f.found.State.Commit >= index, nil
}

// checkNewEpoch reads back a folder in which an epoch has just been begun.
func checkNewEpoch(dir disk.FS) error {
	f, err := Inspect(dir)
	if err != nil {
		return err
	}
	if err = f.checkState(); err == nil {
		err = errors.Join(f.checkSealed(), f.checkInvariants(f.cluster().Horizon.GetPosition()))
	}
	if err != nil {
		err = fmt.Errorf("the new epoch fails its last check, so no validator will start on this folder: %w", err)
	}
	return errors.Join(err, f.Close())
}
