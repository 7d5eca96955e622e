package backup

import (
	"context"
	"math"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// Reader gives a backup's records as a validator would.
type Reader interface {
	Info() api.Info
	// Span is the positions that it holds. Unless whole, it once reached further.
	Span() (first, last uint64, whole bool)
	Read(ctx context.Context, from uint64, limit int, filter api.Filter) (api.Page, error)
	Lookup(ctx context.Context, gateway string, id api.ID) (api.Record, error)
	Close() error
}

// Reader changes nothing in the folder.
func (f Folder) Reader(ctx context.Context) (Reader, error) {
	a, err := f.Open(ctx)
	if err != nil {
		return nil, err
	} else if a == nil {
		return folder.OpenOldBackup(ctx, f.Files)
	}
	s, err := a.StateAtEnd(ctx)
	return objectReader{a.Manifest, archive.NewHistory(ctx, archive.HistoryOptions{
		State: s, Manifest: func() string { return a.Name }, Last: func() uint64 { return a.End.Position },
		Bucket: func() (bucket.Bucket, error) { return a.Bucket, nil },
	})}, asDamage(err)
}

type objectReader struct {
	manifest *archive.Manifest
	history  *archive.History
}

func (r objectReader) Info() api.Info { return state.InfoOf(r.history.State.Cluster()) }
func (r objectReader) Close() error   { return nil }

func (r objectReader) Span() (first, last uint64, whole bool) {
	return r.manifest.Start.Position + 1, r.manifest.End.Position, true
}

func (r objectReader) Read(ctx context.Context, from uint64, limit int, filter api.Filter) (page api.Page, err error) {
	first, last, _ := r.Span()
	if from == 0 && filter.IsZero() {
		from = first
	}
	if from = max(from, 1); from > last {
		_, err := reader.NumberOf(&r.history.State.Gateways, filter.Gateway)
		return api.Page{Next: from, Last: last}, err
	}
	place, err := r.history.Seek(ctx, from, filter)
	if err != nil {
		return page, asDamage(err)
	}
	return folder.Collect(r.Info(), func(visit func(*api.Record)) (api.Page, error) { return place.Scan(from, limit, filter, visit) })
}

func (r objectReader) Lookup(ctx context.Context, gateway string, id api.ID) (api.Record, error) {
	_, last, _ := r.Span()
	found, err := r.history.Search(ctx, gateway, id, last+1, math.MaxInt)
	if err == nil && found.Position == 0 {
		return found, folder.ErrAbsent(last)
	}
	return found, asDamage(err)
}
