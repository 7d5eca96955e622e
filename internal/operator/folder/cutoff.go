package folder

import (
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

var errCutOff = errors.New("use another validator's folder or a backup, or give --drop-from-damage to lose all that follows")

// checkNothingCutOff fails with errCutOff if the log ends at damage, and not where its validator stopped.
func (f *Folder) checkNothingCutOff() error {
	last := f.Log.Last()
	if lost := f.Lost(); lost != nil {
		return fmt.Errorf("%w. It can be read through position %d; %w", lost, last.Position, errCutOff)
	}
	held, err := logstore.AsideHolds(f.dir, last.Index+1)
	if held {
		return fmt.Errorf("the log ends at position %d, but its validator found damage there, and set later entries aside in log-aside-* files; %w",
			last.Position, errCutOff)
	}
	return err
}

// checkKeptItsPlace fails with errCutOff for a validator that has given up its Raft ID, and has not caught up since.
// A start clears every other sign of lost files. The roster is that at the log's end.
func (f *Folder) checkKeptItsPlace(roster *wire.Roster) error {
	local, err := wire.DecodeLocal(f.found.State.Local)
	if err != nil || f.Label.Kind == Recovering || local.Forked { // its operator has been told of the loss
		return err
	}
	member := roster.Member(local.Name)
	for _, id := range []uint64{local.RaftId, local.MovedId} {
		if member.Has(id) && (member.Voter == id || member.Voter == 0) {
			return nil
		}
	}
	return fmt.Errorf("the log ends at position %d, but its validator was rejoining, as after a loss of files, and may once have held more; %w",
		f.Log.Last().Position, errCutOff)
}

// checkNoTrimCutOff fails if anything in the folder shows a trim past the end of a log that is cut short, given
// the state there. Gateways would send those writes again, and no reader can go back to undo them.
func (f *Folder) checkNoTrimCutOff(ctx context.Context, current state.Snapshot, end record.Mark) error {
	later, err := f.latestTrace(ctx, current)
	if err != nil {
		return err
	}
	trim := later.Trim.GetPosition()
	// Only a retention has IDs sealed ahead. Without one they tell of a trim whose entry is lost.
	if later.RetainBytes == 0 && later.RetainSeconds == 0 && f.index.LastSealedFrom() > trim {
		trim = max(trim, f.index.Sealed())
	}
	if trim > end.Position {
		return fmt.Errorf("the log ends at position %d, but it was trimmed through as far as %d, and trimmed writes must not commit again; "+
			"use another validator's folder, or a backup", end.Position, trim)
	}
	return nil
}

// latestTrace applies every later entry that can still be read, in any file. No log ever had the result, if some are missing.
func (f *Folder) latestTrace(ctx context.Context, from state.Snapshot) (*wire.Cluster, error) {
	scavenger, err := logstore.Scavenge(f.dir)
	if err != nil {
		return nil, err
	}
	var s state.State
	for s.Restore(from); ctx.Err() == nil; {
		found, err := scavenger.From(s.Index() + 1)
		if err != nil || len(found) == 0 {
			return s.Cluster(), err
		}
		for _, next := range found {
			if _, err := s.Apply(next.Entry); err != nil {
				return nil, err
			}
		}
	}
	return nil, ctx.Err()
}
