// Package folder works on a data folder that no validator is using: it
// describes, verifies, fills, restores, vouches for and recovers one. A backup of release
// 0.4.0 or earlier is such a folder too, with a label that keeps validators off it.
package folder

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// readBytes is how much of the log is in memory for one step of work.
const readBytes = 1 << 20

// Folder is an open data folder or backup.
type Folder struct {
	Label Label
	Log   *logstore.Log
	// Snapshot has no Checkpoint if the folder holds no whole one.
	Snapshot state.Snapshot

	dir          disk.FS
	segmentBytes int64
	found        logstore.Recovery
	noState      error            // why the first copy of the state is unusable
	saved        []state.Snapshot // what each copy holds
	reader       *reader.Reader
	index        *ids.Index // nil until the index's key is known
}

// Inspect opens a folder, and changes nothing in it.
func Inspect(dir disk.FS) (*Folder, error) {
	return open(dir, logstore.OpenReadOnly, logstore.Options{})
}

// Open opens a folder for writing. Zero segmentBytes means the default.
func Open(dir disk.FS, segmentBytes int64, simulated Simulated) (*Folder, error) {
	return open(dir, logstore.Open, simulated.logOptions(segmentBytes))
}

type logOpener func(disk.FS, logstore.Options) (*logstore.Log, logstore.Recovery, error)

func open(dir disk.FS, openLog logOpener, o logstore.Options) (f *Folder, err error) {
	f = &Folder{dir: dir, segmentBytes: cmp.Or(o.SegmentBytes, logstore.DefaultSegmentBytes)}
	if f.Label, err = ReadLabel(dir); err != nil {
		return nil, err
	}
	o.Archive = f.Label.Kind == Backup
	if f.Log, f.found, err = openLog(dir, o); err != nil {
		return nil, err
	}
	f.reader = reader.New(f.Log, &state.State{}, batches.DefaultCacheBytes)
	f.reader.Publish(f.Log.Last())

	if err = f.loadState(); err == nil && f.Snapshot.Checkpoint != nil {
		err = f.openIndex(f.cluster())
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *Folder) openIndex(cluster *wire.Cluster) (err error) {
	if f.index == nil {
		f.index, err = f.indexIn(f.dir, cluster)
	}
	return err
}

func (f *Folder) indexIn(dir disk.FS, cluster *wire.Cluster) (*ids.Index, error) {
	return ids.Open(dir, f.reader.Source(), ids.Options{Key: [32]byte(cluster.IndexKey)})
}

// Close releases the files, but not the folder's lock.
func (f *Folder) Close() error {
	if f.index != nil {
		return errors.Join(f.index.Close(), f.Log.Close())
	}
	return f.Log.Close()
}

func (f *Folder) cluster() *wire.Cluster { return f.Snapshot.Checkpoint.GetCluster() }

// Lost says what the log has lost, if there is any sign of that. A move loses nothing.
func (f *Folder) Lost() error {
	if f.found.Suspect == "" || f.found.OnlyMoved {
		return nil
	}
	return fmt.Errorf("the log may have lost something: %s", f.found.Suspect)
}

// LostStart fails for a backup that lacks some of its first files.
func (f *Folder) LostStart() error {
	first, cause := f.Log.Base().Position+1, f.found.LostStart
	if cause == "" && f.found.UnknownStart && first > f.Label.First {
		cause = "no file says that they were pruned"
	}
	if cause == "" || f.Label.Kind != Backup {
		return nil
	}
	return fmt.Errorf("the backup has lost records before position %d: %s", first, cause)
}

// checkState fails unless the folder holds a checkpoint from which its log follows on.
func (f *Folder) checkState() error {
	switch checkpoint := f.Snapshot.Checkpoint; {
	case f.Label.Kind == Backup && f.Label.Finished.IsZero():
		return errors.New("this backup has never been finished; run `weir backup` again")
	case checkpoint == nil && f.Log.Last().Index == 0:
		return errors.New("the folder holds no log")
	case checkpoint == nil:
		return f.noState
	case checkpoint.Index < f.Log.Base().Index:
		return errors.Join(f.LostStart(), fmt.Errorf("the checkpoint is at entry %d, but the log starts after entry %d", checkpoint.Index, f.Log.Base().Index))
	}
	return nil
}

// checkSealed fails if the folder has forgotten IDs that it has no records for.
func (f *Folder) checkSealed() error { return f.checkSealedThrough(f.Log.Base().Position) }

func (f *Folder) checkSealedThrough(base uint64) error {
	if sealed := f.index.Sealed(); sealed < base {
		return fmt.Errorf("the IDs of trimmed records are missing or damaged, from position %d on; the log starts at %d", sealed+1, base+1)
	}
	return nil
}

// walk reads the log from an index on. It passes over each entry that fails its
// checksum, unless damaged returns an error.
func (f *Folder) walk(ctx context.Context, from uint64, visit func([]*raftpb.Entry) error, damaged func(index uint64) error) error {
	return f.walkThrough(ctx, from, f.Log.Last().Index, visit, damaged)
}

func (f *Folder) walkThrough(ctx context.Context, from, last uint64, visit func([]*raftpb.Entry) error, damaged func(index uint64) error) error {
	for next := from; next <= last; {
		if err := ctx.Err(); err != nil {
			return err
		}
		entries, err := f.Log.Entries(next, last+1, readBytes)
		if _, isDamage := errors.AsType[*logstore.DamageError](err); isDamage {
			err = damaged(next)
			next++
		} else if err == nil {
			err = visit(entries)
			next += uint64(len(entries))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// describeEntry names an entry in the terms that an operator knows.
func (f *Folder) describeEntry(index uint64) string {
	before, errBefore := f.Log.MarkAt(index - 1)
	mark, err := f.Log.MarkAt(index)
	if err != nil || errBefore != nil || before.Position == mark.Position {
		return fmt.Sprintf("entry %d", index)
	}
	return fmt.Sprintf("entry %d (positions %d to %d)", index, before.Position+1, mark.Position)
}

// dispensable is the last place, at or before the cluster's trim point, through
// which the folder holds the IDs and so can do without the records.
func (f *Folder) dispensable() (record.Mark, error) {
	trim, sealed := f.cluster().Trim.Value(), f.index.Sealed()
	switch base := f.Log.Base(); {
	case trim.Index <= base.Index || sealed <= base.Position:
		return base, nil
	case trim.Position <= sealed:
		return trim, nil
	}
	index, err := f.Log.IndexOf(sealed + 1)
	if err != nil {
		return record.Mark{}, err
	}
	return f.Log.MarkAt(index - 1)
}

func applyAll(s *state.State, entries []*raftpb.Entry) error {
	for _, e := range entries {
		if _, err := s.Apply(e); err != nil {
			return err
		}
	}
	return nil
}

// Simulated replaces the machine's randomness and clock. It is zero outside a simulation.
type Simulated struct {
	Random func() uint64
	Now    func() time.Time
}

func (s Simulated) logOptions(segmentBytes int64) logstore.Options {
	return logstore.Options{SegmentBytes: segmentBytes, Salt: s.Draw(), Now: s.Now}
}

// Draw returns a random number. Outside a simulation, nobody can predict it.
func (s Simulated) Draw() uint64 {
	if s.Random != nil {
		return s.Random()
	}
	var bytes [8]byte
	_, _ = rand.Read(bytes[:]) // it never fails
	return binary.LittleEndian.Uint64(bytes[:])
}

func (s Simulated) now() time.Time {
	if s.Now != nil {
		return s.Now()
	}
	return time.Now()
}
