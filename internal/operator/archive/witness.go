package archive

import (
	"context"
	"io"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/bucket"
)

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
