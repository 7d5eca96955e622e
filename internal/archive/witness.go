package archive

import (
	"context"
	"io"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/bucket"
)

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
