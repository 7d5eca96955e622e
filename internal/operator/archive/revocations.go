package archive

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// While an archive is set, no revocation succeeds before a manifest holds it. So the newest one knows
// of them all, unless the cluster has left the archive. It notes that there before it does.

func leftName(setting *wire.Archive) string { return fmt.Sprintf("left/%d", setting.SetAt) }

// Leave notes that later revocations will not reach the archive.
func Leave(ctx context.Context, b bucket.Bucket, setting *wire.Archive) error {
	if err := b.Put(ctx, leftName(setting), []byte("The cluster has stopped adding to this archive.\n")); err != nil {
		return err
	}
	return b.Get(ctx, leftName(setting), io.Discard)
}

// KnowsRevocations takes the setting as of the archive's end, and the location at which it was opened. A copy elsewhere may be stale.
func (a *Archive) KnowsRevocations(ctx context.Context, setting *wire.Archive, location string) (bool, error) {
	if !a.newest || a.Imported || setting == nil || setting.Location != location {
		return false, nil
	}
	err := a.Get(ctx, leftName(setting), io.Discard)
	if errors.Is(err, bucket.ErrNotFound) {
		return true, nil
	}
	return false, err
}
