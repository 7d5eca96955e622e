package archive

import (
	"context"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/record"
)

// LastCommitted is the last entry that the archive shows a cluster to have committed in its present epoch, or zero.
func LastCommitted(ctx context.Context, b bucket.Bucket, cluster *wire.Cluster) (record.Mark, error) {
	names, err := Manifests(ctx, b, 1)
	if err != nil {
		return record.Mark{}, err
	}
	m, err := Describe(ctx, b, names[0])
	if err == nil {
		err = m.authenticate(cluster.IndexKey)
	}
	if err != nil || m.Epoch != cluster.Epoch {
		return record.Mark{}, err
	}
	return record.Mark(m.End), nil
}
