package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
)

// Import adds all that a backup holds to an archive, and changes nothing in the backup.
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
	source := archive.Source{Log: f.Log, Index: f.index, State: s.Snapshot(), Applied: f.Log.Last(), Commanded: s.Commanded(), Start: f.Log.Base()}
	source.TimesThrough = f.readerOf(s).TimesOfExactly
	if source.Trim, err = f.dispensable(); err != nil {
		return nil, err
	}
	uploader := archive.Uploader{Name: "the backup", Sizes: archive.DefaultSizes}
	return uploader.Import(ctx, b, source, recipients, func(position uint64) { progress.Set("uploading records", position, source.Applied.Position) })
}
