package backup

// A backup of release 0.4.0 or earlier has the files of a data folder. The first run on one copies its
// entries into objects, with the cluster's in place of any that it has lost, and only then deletes those files.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

const (
	pieceBytes = 1 << 20
	// recipeFile was kept by the manual's recipe for rclone, whose copies added up to the whole history only in the old format.
	recipeFile = "uploads"
)

var oldPrefixes = []string{"log-", "ids-", "times-", "state-", "spare-state-"}

// refuseRecipe is for a folder in either format, since the recipe may have begun a new one.
func (r *run) refuseRecipe() error {
	names, err := r.Files.List()
	if slices.Contains(names, recipeFile) {
		return errors.New("this folder feeds an archive through rclone, which no longer works: " +
			"upload it once more, fetch that archive, give it to `weir archive import`, and then delete the file `uploads` here")
	}
	return err
}

// prepareOld reports whether the folder needs an ID of its own.
func (r *run) prepareOld() (another bool, err error) {
	if born, err := r.born(); err == nil && r.label.Born != 0 { // an earlier run has judged it
		return born != r.label.Born, nil
	}
	return r.old.Copied()
}

// withOld puts the old files before the cluster's log.
func (r *run) withOld(source archive.Source) (archive.Source, error) {
	old, live := r.old, source.Log
	if end, _ := r.end(); end.Index > source.Applied.Index {
		return source, archive.ErrBehind
	}
	if last := old.Log.Last(); last.Index >= source.Start.Index {
		if err := source.CheckContinues(old.Log, last); err != nil {
			return source, err
		}
	}
	first := old.Log.Base().Position + 1
	lost := old.LostStart()
	if lost != nil || old.Log.Last().Index == 0 {
		first, lost = max(old.Label.First, 1), cmp.Or(lost, old.Broken())
	}
	switch {
	case r.Prune || source.Start.Position < first: // the cluster holds all that is wanted
	case lost != nil:
		return source, fmt.Errorf("%w: %w. %s", folder.ErrDamaged, lost, startAnew)
	default:
		source.Start = old.Log.Base()
	}
	if err := r.checkRoomToConvert(source.Start.Index); err != nil {
		return source, err
	}
	scavenger, err := logstore.Scavenge(r.Files)
	log := &archive.FetchedLog{Start: source.Start, Last: source.Applied.Index, Fetch: func(from uint64) ([]*raftpb.Entry, error) {
		entries, err := old.Log.Entries(from, math.MaxUint64, pieceBytes)
		if r.showProgress(entries, source.Applied); err == nil && len(entries) > 0 {
			return entries, nil
		} else if from > live.Base().Index {
			return live.Entries(from, source.Applied.Index+1, math.MaxInt)
		}
		found, err := scavenger.From(from)
		if err == nil && (len(found) == 0 || found[0].Mark.Index != from) {
			err = fmt.Errorf("%w: it has lost entry %d, and the cluster has trimmed that. %s", folder.ErrDamaged, from, startAnew)
		}
		for _, f := range found {
			entries = append(entries, f.Entry)
		}
		return entries, err
	}}
	source.Log, source.TimesThrough = log, func(position uint64) ([]byte, error) { return timesThrough(position, log, r.snapshot), nil }
	return source, err
}

func (r *run) checkRoomToConvert(after uint64) error {
	var needed int64
	for _, segment := range r.old.Log.Segments() {
		if segment.Last.Index > after {
			needed += segment.Bytes
		}
	}
	if free, err := r.Files.Free(); err == nil && free < needed && r.label.Draft == "" {
		return fmt.Errorf("converting this backup of an earlier release needs %d MiB of free space for a while, and its disk has %d; "+
			"enlarge that, or keep the backup as it is and start a new folder with --rely", needed>>20+1, free>>20)
	}
	return nil
}

func (r *run) closeOld() {
	if r.old != nil {
		_ = r.old.Close() // nothing was written
	}
}

// deleteOld is for when the label names a manifest, and nobody reads the folder.
func (r *run) deleteOld() error {
	if !r.label.OldFiles {
		return nil
	}
	err := disk.RemoveMatching(r.Files, func(name string) bool {
		return slices.ContainsFunc(oldPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	})
	if err = errors.Join(err, r.Files.SyncDir()); err == nil {
		r.label.OldFiles = false
	}
	return err
}
