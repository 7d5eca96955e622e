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
	if _, err := r.listOwnerFiles(ctx); err != nil {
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
	err = r.catchUp(ctx, func() error { return nil }, func() error { reached(r.manifest.End.Position); return nil })
	if errors.Is(err, ErrBehind) && newest != nil { // it holds all of this already
		return newest, nil
	}
	return r.manifest, err
}

// catchUp does rounds until the manifest holds the whole source. Each begins with prepare, and calls stored if it has made a manifest.
func (r *round) catchUp(ctx context.Context, prepare, stored func() error) error {
	for {
		r.more, r.changed = false, false
		err := r.open(ctx)
		if err == nil {
			err = prepare()
		}
		if err == nil {
			err = r.extend(ctx)
		}
		switch {
		case err != nil:
			return err
		case r.more || r.manifest.Name != r.setting.Progress.GetManifest():
			r.setting.Progress = r.progress()
			if err := stored(); err != nil {
				return err
			}
		case !r.manifest.Restorable():
			return errors.New("the backup lacks the IDs of the records before its first")
		default:
			return nil
		}
	}
}
