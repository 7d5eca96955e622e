package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// Import archives the whole of a source that no cluster is running on. After an interruption, a first import starts again.
func (u *Uploader) Import(ctx context.Context, b bucket.Bucket, source Source, recipients []string, reached func(position uint64)) (*Manifest, error) {
	r := &round{Uploader: u, Source: source, store: store{b}, cluster: source.State.Checkpoint.Cluster, setting: &wire.Archive{Recipients: recipients}}
	if _, err := r.ownClaims(ctx); err != nil {
		return nil, err
	}
	newest, err := r.newest(ctx)
	if err != nil {
		return nil, err
	}
	if newest != nil {
		if _, descends := state.InfoOf(r.cluster).KeptSince(newest.Epoch); !descends || source.Start.Index < newest.Start.Index {
			return nil, fmt.Errorf("the archive holds epoch %d from position %d on, and this backup does not follow that; "+
				"import backups oldest first and before the cluster's own uploads, or give this one a location of its own", newest.Epoch, newest.Start.Position+1)
		}
	}
	for {
		r.more = false
		err := r.open(ctx)
		if err == nil {
			err = r.extend(ctx)
		}
		switch {
		case errors.Is(err, errBehind) && newest != nil: // it holds all of this already
			return newest, nil
		case err != nil:
			return nil, err
		case r.more || r.manifest.Name != r.setting.Progress.GetManifest():
			r.setting.Progress = r.progress()
			reached(r.manifest.End.Position)
		case !r.manifest.restorable():
			return nil, errors.New("the backup lacks the IDs of the records before its first")
		default:
			return r.manifest, nil
		}
	}
}
