package folder

import (
	"context"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// fillAndIndexLog is FillLog that also indexes the records' IDs as they pass. A validator
// would otherwise have to read the whole log back before it could start.
func (f *Folder) fillAndIndexLog(ctx context.Context, source Source, end record.Mark, progress *Progress) error {
	if covered := f.index.Covered(); covered < f.Log.Last().Position { // an earlier attempt copied these
		from, err := f.Log.IndexOf(covered + 1)
		if err != nil {
			return err
		}
		progress.Set("indexing IDs", 0, 0)
		damaged := func(index uint64) error {
			return fmt.Errorf("an earlier restore left %s damaged; empty the data folder, and restore again", f.describeEntry(index))
		}
		if err := f.walk(ctx, from, f.indexEntries, damaged); err != nil {
			return err
		}
	}
	if err := f.FillLog(ctx, indexing{source, f, end.Index}, wire.MarkOf(end), progress); err != nil {
		return err
	}
	f.index.BoundReplay(math.MaxInt32, 0) // the last keys are written too
	return f.writeIndex()
}

// indexing is a Source that adds what it gives, through the entry last, to a folder's ID index.
type indexing struct {
	Source
	folder *Folder
	last   uint64
}

func (s indexing) Entries(ctx context.Context, from uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Source.Entries(ctx, from)
	if err != nil {
		return nil, err
	}
	entries = entries[:min(uint64(len(entries)), s.last-from+1)]
	return entries, s.folder.indexEntries(entries)
}

func (f *Folder) indexEntries(entries []*raftpb.Entry) error {
	for _, e := range entries {
		batch, err := record.Open(e)
		if err != nil {
			return err
		}
		if batch.Count > 0 && batch.First > f.index.Covered()+1 {
			return fmt.Errorf("%w: no record holds position %d", ErrDamaged, f.index.Covered()+1)
		}
		f.index.Add(batch.First, batch.Heads)
		if err := f.writeIndex(); err != nil {
			return err
		}
	}
	return nil
}

// writeIndex does the index's work that cannot wait for spare time.
func (f *Folder) writeIndex() error {
	for f.index.Urgency() >= ids.Due {
		if _, err := f.index.Work(syncEvery, false); err != nil {
			return err
		}
	}
	return nil
}
