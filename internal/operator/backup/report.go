package backup

import (
	"context"
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// reportTo is what this backup would say to a cluster in some state.
func (r *run) reportTo(cluster *wire.Cluster, position uint64) *api.BackupReport {
	label := r.folder.Label
	// A log that release 0.1.0 kept knows how far its backup reaches, but not which that is.
	inherits := cluster.Backup.GetFolder() == "" && cluster.BackedUp > 0 && !label.Extra
	return &api.BackupReport{ID: label.ID, Folder: r.Path, Position: position, Rely: r.Rely || inherits}
}

func (r *run) clusterNow(ctx context.Context) (*wire.Cluster, error) {
	answer, err := r.cluster.fetch(ctx, &wire.Fetch{Piece: wire.Fetch_CHECKPOINT})
	return answer.GetCheckpoint().GetCluster(), err
}

// holdRetention makes retention wait for a backup that it is to follow, before the
// copy begins. Otherwise a trim could pass the copy's end before the report of it.
func (r *run) holdRetention(ctx context.Context) error {
	cluster, err := r.clusterNow(ctx)
	if err != nil {
		return err
	}
	var held uint64
	if last := r.folder.Log.Last(); !r.folder.Label.Finished.IsZero() {
		if last.Index < cluster.Trim.GetIndex() {
			return nil // it may be unable to go on, and must not displace one that can
		}
		held = min(last.Position, cluster.BackedUp)
	}
	report := r.reportTo(cluster, held)
	if !state.Follows(cluster, report) || state.Names(cluster, report) {
		return nil
	}
	return r.send(ctx, api.Command{ReportBackup: report})
}

// report lets retention pass what is now backed up, if this is the backup that it follows.
func (r *run) report(ctx context.Context) error {
	cluster, err := r.clusterNow(ctx)
	if err != nil {
		return err
	}
	report := r.reportTo(cluster, r.result.Last)
	if r.result.Relied = state.Follows(cluster, report); !r.result.Relied {
		r.result.Follows = fmt.Sprintf("%s, which reaches position %d", state.NameBackup(cluster), cluster.BackedUp)
		return nil
	}
	return r.send(ctx, api.Command{ReportBackup: report})
}

func (r *run) send(ctx context.Context, command api.Command) error {
	return r.cluster.Admin(ctx, r.folder.Label.LogID, r.folder.Label.Epoch, command)
}
