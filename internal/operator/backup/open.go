package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
)

// Open returns the archive that the folder's label names. It is nil for any other folder, such as a backup of an earlier release.
func (f Folder) Open(ctx context.Context) (*archive.Archive, error) {
	label, err := folder.ReadLabel(f.Files)
	switch {
	case err != nil || label.Format != folder.ObjectsFormat:
		return nil, err
	case label.Manifest == "":
		return nil, errors.New("this backup has never been finished; run `weir backup` again")
	}
	a, err := archive.Open(ctx, f.Objects, nil, label.Manifest)
	if err == nil && label.Finished.After(a.CompleteAsOf()) { // a run that finds nothing new stores no manifest
		a.AsOf = &label.Finished
	}
	return a, err
}

// Restore is folder.Restore.
func (f Folder) Restore(ctx context.Context, into disk.FS, o folder.RestoreOptions, progress *folder.Progress) (*folder.Recovery, error) {
	a, err := f.Open(ctx)
	if err != nil {
		return nil, err
	} else if a == nil {
		return folder.Restore(ctx, f.Files, into, o, progress)
	}
	recovery, err := folder.RestoreArchive(ctx, a, into, o, progress)
	return recovery, asDamage(err)
}

// Verify is folder.Verify, so it takes a validator's folder too.
func (f Folder) Verify(ctx context.Context, progress *folder.Progress) (folder.Verdict, error) {
	a, err := f.Open(ctx)
	if err != nil {
		return folder.Verdict{}, err
	} else if a == nil {
		return folder.Verify(ctx, f.Files, progress)
	}
	return folder.VerifyArchive(ctx, a, progress, folder.CheckLabels(f.Files))
}

// Import is folder.Import.
func (f Folder) Import(ctx context.Context, b bucket.Bucket, recipients []string, progress *folder.Progress) (*archive.Manifest, error) {
	a, err := f.Open(ctx)
	if err != nil {
		return nil, err
	} else if a == nil {
		return folder.Import(ctx, f.Files, b, recipients, progress)
	}
	return folder.ImportArchive(ctx, a, b, recipients, progress)
}

func asDamage(err error) error {
	if archive.ReasonOf(err) == api.ArchiveDamaged {
		return fmt.Errorf("%w: %w", folder.ErrDamaged, err)
	}
	return err
}
