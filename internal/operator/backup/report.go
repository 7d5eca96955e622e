package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
)

// reportTo is what this backup would say to a cluster in some state.
func (r *run) reportTo(cluster *wire.Cluster, position uint64) *api.BackupReport {
	return &api.BackupReport{ID: r.label.ID, Folder: r.Path, Position: position, Rely: r.Rely || inherits(cluster, r.label)}
}

// inherits is for a log that release 0.1.0 kept, which knows how far its backup reaches, but not which that is.
func inherits(cluster *wire.Cluster, label folder.Label) bool {
	return cluster.Backup.GetFolder() == "" && cluster.BackedUp > 0 && !label.Extra
}

// ErrUndecided ends a first run that could be a timer's or the only one. Retention must wait for the former, and would wait for ever for the latter.
var ErrUndecided = errors.New("this log has an archive and a retention, which waits for no backup yet; " +
	"give --rely if a timer will keep this backup current, or --rely=false for a copy that retention may pass")

// checkIntent comes before the run has changed anything.
func (r *run) checkIntent(cluster *wire.Cluster) error {
	retention := state.Retention(cluster)
	trims := retention.MaxBytes > 0 || retention.MaxSeconds > 0
	if r.passed = trims && cluster.Archive != nil && retention.OnlyBackedUp == nil && !r.Rely; r.passed && !r.Once {
		return ErrUndecided
	}
	return nil
}

// isFollowed reports whether retention goes by this backup, once it has this report.
func (r *run) isFollowed(cluster *wire.Cluster, report *api.BackupReport) bool {
	return !r.passed && state.Follows(cluster, report)
}

// lowerReport takes back what the cluster believes of this folder beyond a position. A
// folder with no label is taken for what is left of the backup that was made at its path.
func (r *run) lowerReport(ctx context.Context, position uint64) error {
	cluster, err := r.clusterNow(ctx)
	if err != nil || cluster.BackedUp <= position {
		return err
	}
	label := r.label
	report := &api.BackupReport{ID: label.ID, Folder: r.Path, Position: position}
	if label.Kind == folder.Backup {
		report.Rely = inherits(cluster, label) && position == 0
	} else {
		copy(report.ID[:], cluster.Backup.GetId())
	}
	if !state.Follows(cluster, report) {
		return nil
	}
	return r.cluster.Admin(ctx, r.cluster.logID, r.cluster.epoch, api.Command{ReportBackup: report})
}

// failAfterLoss keeps retention from deleting what may now be the only copy, and returns the failure.
func (r *run) failAfterLoss(ctx context.Context, failure error) error {
	if err := r.lowerReport(ctx, 0); err != nil {
		return fmt.Errorf("%w. The cluster could not be told, so its retention may still rely on this folder: %s", failure, err.Error())
	}
	return failure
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
	if last, _ := r.end(); r.finished() {
		if last.Index < cluster.Trim.GetIndex() {
			return nil // it may be unable to go on, and must not displace one that can
		}
		held = min(r.holds(), cluster.BackedUp)
	}
	report := r.reportTo(cluster, held)
	if !r.isFollowed(cluster, report) || state.Names(cluster, report) {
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
	if r.result.Relied = r.isFollowed(cluster, report); !r.result.Relied {
		if !state.Follows(cluster, report) {
			r.result.Follows = fmt.Sprintf("%s, which reaches position %d", state.NameBackup(cluster), cluster.BackedUp)
		}
		return nil
	}
	r.result.HoldsArchived = cluster.Archive != nil && !cluster.TrimPastBackup && !r.Rely
	return r.send(ctx, api.Command{ReportBackup: report})
}

func (r *run) send(ctx context.Context, command api.Command) error {
	return r.cluster.Admin(ctx, r.cluster.logID, r.cluster.epoch, command)
}
