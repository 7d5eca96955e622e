package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// CheckArchiveBeforeRecovery fails if a restore of the archive would lose less.
func CheckArchiveBeforeRecovery(ctx context.Context, out io.Writer, open bucket.Opener, r *folder.Recovery) error {
	if r.Cluster.Archive == nil {
		return nil
	}
	before := &wire.Cluster{Archive: r.Cluster.Archive, IndexKey: r.Cluster.IndexKey, Epoch: r.Before.Epoch, Recoveries: r.Cluster.Recoveries}
	committed, furthest, err := archive.LastCommitted(ctx, open, before)
	if err != nil {
		return sayArchiveUnread(out, err.Error())
	}
	if furthest != committed {
		return fmt.Errorf("the archive holds more than this folder: another epoch has records of its own there, through position %d. "+
			"Use a folder of that epoch, or restore the archive; to give those records up, add --drop-archived", furthest.Position)
	}
	if end := committed; wire.CompareEnds(end, r.End) > 0 {
		return fmt.Errorf("the archive holds more than this folder: it ends at term %d, entry %d, with position %d. "+
			"Use a newer folder, or restore the archive; to give those entries up, add --drop-archived", end.Term, end.Index, end.Position)
	}
	return nil
}

func sayArchiveUnread(out io.Writer, why string) error {
	_, err := fmt.Fprintf(out, "The archive may hold more, but could not be read: %s\n", why)
	return err
}
