package folder

import (
	"context"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/ids"
)

// syncEvery is the most that an interrupted copy loses.
const syncEvery = 16 << 20

// Source is committed data to fill a folder from: a backup or an archive.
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
	through := max(f.Log.Base().Position, min(source.SealedThrough(), last))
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

func (f *Folder) fetchIDs(ctx context.Context, source Source, through uint64, progress *Progress) error {
	for request := f.index.Want(through); request != nil; request = f.index.Want(through) {
		progress.Set("copying IDs", f.index.Sealed(), through)
		reply, err := source.IDs(ctx, request)
		if err == nil {
			err = f.index.Accept(reply)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
