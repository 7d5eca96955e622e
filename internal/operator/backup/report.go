package backup

import (
	"context"
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// report lets retention pass what is now backed up, if this is the backup that it follows.
func (r *run) report(ctx context.Context) error {
	answer, err := r.cluster.fetch(ctx, &wire.Fetch{Piece: wire.Fetch_CHECKPOINT})
	if err != nil {
		return err
	}
	cluster, label := answer.Checkpoint.Cluster, r.folder.Label
	report := &api.BackupReport{ID: label.ID, Folder: r.Path, Position: r.result.Last, Rely: r.Rely}
	// A log that release 0.1.0 kept knows how far its backup reaches, but not which that is.
	report.Rely = report.Rely || cluster.Backup.GetFolder() == "" && cluster.BackedUp > 0 && !label.Extra
	if r.result.Relied = state.Follows(cluster, report); !r.result.Relied {
		r.result.Follows = fmt.Sprintf("%s, which reaches position %d", state.NameBackup(cluster), cluster.BackedUp)
		return nil
	}
	if label.Extra {
		label.Extra = false
		if err := label.Write(r.dir); err != nil {
			return err
		}
	}
	command := api.Command{ReportBackup: report}
	if cluster.Level() < record.Level2 {
		command = api.Command{BackedUp: &api.Through{Position: report.Position}}
	}
	return r.cluster.Admin(ctx, label.LogID, label.Epoch, command)
}
