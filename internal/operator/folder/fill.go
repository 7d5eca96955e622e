package folder

import (
	"context"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/ids"
)

// syncEvery is the most that an interrupted copy loses.
const syncEvery = 16 << 20

// A copy of IDs asks maxPassedOver times for the rest of a file, and then starts over with another.
const (
	maxPassedOver = 100
	maxRestarts   = 3
)

// Source is committed data to fill a folder from: a cluster, or a backup.
type Source interface {
	// Entries returns at least one entry, from an index on.
	Entries(ctx context.Context, from uint64) ([]*raftpb.Entry, error)
	// IDs answers a request of the ID index.
	IDs(ctx context.Context, request []byte) ([]byte, error)
	// SealedThrough is a position through which it can give IDs.
	SealedThrough() uint64
}

// FillLog extends the log through an index, and syncs it.
func (f *Folder) FillLog(ctx context.Context, source Source, through *wire.Mark, progress *Progress) error {
	var unsynced int64
	for last := f.Log.Last(); last.Index < through.Index; last = f.Log.Last() {
		progress.Set("copying records", last.Position, through.Position)
		entries, err := source.Entries(ctx, last.Index+1)
		if err != nil {
			return err
		}
		entries = entries[:min(uint64(len(entries)), through.Index-last.Index)]
		if err := f.Log.Append(entries, f.found.State); err != nil {
			return err
		}
		for _, e := range entries {
			unsynced += int64(len(e.Data))
		}
		if unsynced >= min(syncEvery, f.segmentBytes) {
			if unsynced, err = 0, f.sync(); err != nil {
				return err
			}
		}
	}
	f.reader.Publish(f.Log.Last())
	return f.sync()
}

// sync closes a full segment at once. The log would leave that to the next
// append of the same run, which for a small backup never comes.
func (f *Folder) sync() error {
	if segments := f.Log.Segments(); segments[len(segments)-1].Bytes >= f.segmentBytes {
		return f.Log.Rotate()
	}
	return f.Log.Sync()
}

// FillIDs gets the IDs of the records before the log's start, and of those through
// the position last that the source has sealed, which a restore then need not index.
func (f *Folder) FillIDs(ctx context.Context, source Source, cluster *wire.Cluster, last uint64, progress *Progress) error {
	if err := f.planIDs(cluster); err != nil {
		return err
	}
	through := func() uint64 { return max(f.Log.Base().Position, min(source.SealedThrough(), last)) }
	if err := f.fetchIDs(ctx, source, through, progress); err != nil {
		return err
	}
	return f.mergeIDs(ctx, progress)
}

func (f *Folder) planIDs(cluster *wire.Cluster) error {
	if err := f.openIndex(cluster); err != nil {
		return err
	}
	// While the folder has a record, it keeps any whole ID that it has for it.
	horizon := cluster.GetHorizon()
	f.index.SetPlan(ids.Plan{Horizon: min(horizon.GetPosition(), f.Log.Base().Position), HorizonMilli: horizon.GetUnixMilli()})
	return nil
}

// fetchIDs asks for its goal before each piece, since a source may turn to a validator that has sealed less.
func (f *Folder) fetchIDs(ctx context.Context, source Source, goal func() uint64, progress *Progress) error {
	for passedOver, restarts := 0, 0; ; {
		through := goal()
		request := f.index.Want(through)
		if request == nil {
			return nil
		}
		progress.Set("copying IDs", f.index.Sealed(), through)
		reply, err := source.IDs(ctx, request)
		if err != nil {
			return err
		}
		// A tombstone must come from one validator, and behind a proxy each answer may be another's.
		if f.index.StartsOver(request, reply) {
			if passedOver++; passedOver <= maxPassedOver {
				continue
			}
			if restarts++; restarts > maxRestarts {
				return fmt.Errorf("the IDs from position %d on keep coming from different validators; name one with --endpoint", f.index.Sealed()+1)
			}
		}
		sealed := f.index.Sealed()
		if err := f.index.Accept(reply); err != nil {
			return err
		}
		if passedOver = 0; f.index.Sealed() > sealed {
			restarts = 0
		}
	}
}

// mergeIDs keeps the runs few, since every backup may add one.
func (f *Folder) mergeIDs(ctx context.Context, progress *Progress) error {
	progress.Set("merging IDs", 0, 0)
	for f.index.Urgency() != ids.Idle && ctx.Err() == nil {
		if _, err := f.index.Work(syncEvery, true); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// Finish labels a backup as caught up. With prune it then deletes the segments that
// the cluster has trimmed, as far as their IDs are here.
func (f *Folder) Finish(now time.Time, prune bool) (err error) {
	start := f.Log.Base()
	if prune {
		if start, err = f.dispensable(); err != nil {
			return err
		}
	}
	f.Label.Finished, f.Label.First = now.UTC().Truncate(time.Second), start.Position+1
	f.Label.IDsBefore, f.Label.NewestFile = f.index.Sealed()+1, f.Log.NewestFile()
	f.Label.FileEnds = f.mendableEnds()
	if err := f.Label.Write(f.dir); err != nil || !prune {
		return err
	}
	return f.Log.Prune(start.Index)
}

// PruneEarly ends a backup where it is, and prunes it. It saves the state at that end, with the cluster's present trim,
// unless that lies further on: the IDs that it took could then bar writes that a restore undoes.
func (f *Folder) PruneEarly(ctx context.Context, source Source, now *wire.Cluster, progress *Progress) error {
	last := f.Log.Last()
	f.reader.Publish(last)
	if err := f.sync(); err != nil {
		return err
	}
	snapshot, err := f.stateAt(ctx, asSource{Folder: f}, last)
	if err != nil {
		return err
	}
	c := proto.CloneOf(snapshot.Checkpoint.Cluster)
	if snapshot.Checkpoint.Cluster = c; now.Trim.GetIndex() <= last.Index {
		c.Trim, c.Horizon, c.Remembered = now.Trim, now.Horizon, now.Remembered
	}
	if err := f.SaveSnapshot(snapshot); err != nil {
		return err
	}
	// Each file makes room for the IDs of the next.
	for _, segment := range f.Log.Segments() {
		through := min(segment.Last.Position, c.Trim.GetPosition())
		if err := f.planIDs(c); err != nil {
			return err
		}
		if err := f.fetchIDs(ctx, source, func() uint64 { return through }, progress); err != nil {
			return err
		}
		if err := f.Finish(f.Label.Finished, true); err != nil || through == c.Trim.GetPosition() {
			return err
		}
	}
	return nil
}

// mendableEnds lists the last entry of each closed file that holds any after the cluster's trim point.
func (f *Folder) mendableEnds() (ends []uint64) {
	segments := f.Log.Segments()
	for _, segment := range segments[:len(segments)-1] {
		if segment.Last.Index >= f.cluster().Trim.GetIndex() {
			ends = append(ends, segment.Last.Index)
		}
	}
	return ends
}

// reporter returns a visitor for walk that only reports how far it has come.
func (f *Folder) reporter(progress *Progress) func([]*raftpb.Entry) error {
	return func(entries []*raftpb.Entry) error {
		mark, err := f.Log.MarkAt(entries[0].GetIndex())
		progress.Set("checking records", mark.Position, f.Log.Last().Position)
		return err
	}
}

// asSource gives a folder's contents to another.
type asSource struct {
	*Folder
	start uint64 // the other takes the records after this position
}

func (s asSource) Entries(ctx context.Context, from uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Log.Entries(from, math.MaxUint64, readBytes)
	if err != nil {
		return nil, fmt.Errorf("%w: reading %s: %w", ErrDamaged, s.describeEntry(from), err)
	}
	return entries, ctx.Err()
}

func (s asSource) IDs(ctx context.Context, request []byte) ([]byte, error) {
	reply, err := s.index.Serve(request)
	if err != nil {
		return nil, fmt.Errorf("%w: reading its IDs: %w", ErrDamaged, err)
	}
	return reply, ctx.Err()
}

// SealedThrough keeps back the tombstones of records that the other folder is to hold.
func (s asSource) SealedThrough() uint64 { return s.index.SealedAfter(s.start) }
