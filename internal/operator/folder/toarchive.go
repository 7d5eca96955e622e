package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// Import adds all that a backup of release 0.4.0 or earlier holds to an archive, and changes nothing in the backup.
func Import(ctx context.Context, dir disk.FS, b bucket.Bucket, recipients []string, progress *Progress) (m *archive.Manifest, err error) {
	f, err := Inspect(dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	s, err := f.lastState(ctx)
	if err == nil {
		err = f.useFinishedIDs(false, progress)
	}
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(f.LostStart(), f.Broken(), f.checkSealed()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	source := archive.Source{Log: f.Log, Index: f.index, State: s.Snapshot(), Applied: f.Log.Last(), Commanded: s.Commanded(), Start: f.Log.Base(), AsOf: f.Label.Finished}
	source.TimesThrough = f.readerOf(s).TimesOfExactly
	if source.Trim, err = f.dispensable(); err != nil {
		return nil, err
	}
	return upload(ctx, source, b, recipients, progress)
}

// ImportArchive is Import for a backup in the archive's format.
func ImportArchive(ctx context.Context, a *archive.Archive, b bucket.Bucket, recipients []string, progress *Progress) (*archive.Manifest, error) {
	s, err := a.StateAtEnd(ctx)
	if err != nil {
		return nil, err
	}
	from, stop := readArchive(ctx, a, a.FirstIDs, nil)
	defer stop()
	log := &archive.FetchedLog{Start: from.start, Last: a.End.Index, Fetch: func(index uint64) ([]*raftpb.Entry, error) { return from.Entries(ctx, index) }}
	return upload(ctx, archive.Source{
		Log: log, Index: firstIDs{from}, State: s.Snapshot(), Applied: record.Mark(a.End), Commanded: a.End.Index, Start: from.start,
		AsOf: a.CompleteAsOf(), TimesThrough: func(uint64) ([]byte, error) { return a.TimesBefore, nil },
	}, b, recipients, progress)
}

// firstIDs is an archive.Index of the IDs before a backup's start, and no others. The cluster adds those of its next trim.
type firstIDs struct{ *fromArchive }

func (f firstIDs) Sealed() uint64    { return f.start.Position }
func (f firstIDs) Forgotten() uint64 { return f.FirstIDs.Reach }

func (f firstIDs) Export(at ids.Export) ([]byte, ids.Export, error) {
	return ids.ExportFrom([32]byte(f.Snapshot.Checkpoint.Cluster.IndexKey), func([]byte) ([]byte, error) { return f.nextPiece() }, at)
}

func upload(ctx context.Context, source archive.Source, b bucket.Bucket, recipients []string, progress *Progress) (*archive.Manifest, error) {
	uploader := archive.Uploader{Name: "the backup", Sizes: archive.DefaultSizes}
	return uploader.Import(ctx, b, source, recipients, func(position uint64) { progress.Set("uploading records", position, source.Applied.Position) })
}
