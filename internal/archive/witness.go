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

// Grows reports whether a cluster is seen to upload to a location. An idle one is not, nor is any if the location is out of reach.
func Grows(ctx context.Context, location string) bool {
	ctx, cancel := context.WithTimeout(ctx, watchFor)
	defer cancel()
	b, err := bucket.Open(location)
	if err != nil {
		return false
	}
	before, err := Manifests(ctx, b, 1)
	if err != nil {
		return false
	}
	if newest, err := Describe(ctx, b, before[0]); err == nil && time.Since(newest.Time) > quietAfter {
		return false
	}
	for pause.For(ctx, time.Second) {
		if now, err := Manifests(ctx, b, 1); err == nil && now[0] != before[0] {
			return true
		}
	}
	return false
}

// Look fails unless this host can read a manifest. A path, or an endpoint's name, may lead to a different place on each.
func Look(ctx context.Context, open bucket.Opener, location, manifest string) error {
	b, err := open(location)
	if err != nil {
		return err
	}
	return store{b}.read(ctx, Object{Name: manifest}, io.Discard)
}

// Witness reports whether a validator finds the manifest that another has uploaded.
func Witness(ctx context.Context, open bucket.Opener, cluster *wire.Cluster, name string) *wire.ArchiveReport {
	progress := cluster.Archive.Progress
	if err := Look(ctx, open, cluster.Archive.Location, progress.Manifest); err != nil {
		return Failure(cluster, problemf(api.ArchiveNotShared, "%s cannot read what %s has uploaded: %v", name, progress.Uploader, err))
	}
	report := Failure(cluster, nil)
	report.Witness = name
	return report
}
