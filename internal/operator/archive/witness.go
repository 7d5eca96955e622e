package archive

import (
	"context"
	"io"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// watchFor outlasts a change of uploader. An archive that has had no upload for quietAfter is not watched, whatever the clocks' errors.
const watchFor, quietAfter = takeOverAfter + RoundEvery, time.Hour

// Grows reports whether a cluster still uploads to the archive. It cannot tell that of an idle one.
func (a *Archive) Grows(ctx context.Context) (bool, error) {
	before, err := Manifests(ctx, a.Bucket, 1)
	if err != nil {
		return false, err
	}
	if newest, err := a.getManifest(ctx, before[0]); err == nil && time.Since(newest.Time) > quietAfter {
		return false, nil
	}
	for began := time.Now(); time.Since(began) < watchFor && pause.For(ctx, time.Second); {
		if now, err := Manifests(ctx, a.Bucket, 1); err != nil || now[0] != before[0] {
			return err == nil, err
		}
	}
	return false, ctx.Err()
}

// Witness reports whether a validator finds the manifest that another has uploaded.
// A path, or an endpoint's name, may lead to a different place on each host.
func Witness(ctx context.Context, open func(location string) (bucket.Bucket, error), cluster *wire.Cluster, name string) *wire.ArchiveReport {
	progress := cluster.Archive.Progress
	b, err := open(cluster.Archive.Location)
	if err == nil {
		err = store{b}.read(ctx, Object{Name: progress.Manifest}, io.Discard)
	}
	if err != nil {
		return Failure(cluster, problemf(api.ArchiveNotShared, "%s cannot read what %s has uploaded: %v", name, progress.Uploader, err))
	}
	report := Failure(cluster, nil)
	report.Witness = name
	return report
}
