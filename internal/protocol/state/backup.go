package state

import (
	"bytes"
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

const maxFolderBytes = 4096

// hasBackup reports whether the log has been backed up, in this epoch or an earlier one.
func hasBackup(c *wire.Cluster) bool { return c.GetBackedUp() > 0 || c.GetBackup() != nil }

// Follows reports whether retention goes by the backup that a report is of: the
// first of its epoch, or the last that the operator chose to rely on.
func Follows(c *wire.Cluster, r *api.BackupReport) bool {
	return r.Rely || Names(c, r) || c.Backup.GetFolder() == "" && c.BackedUp == 0
}

// Names reports whether the log already names the backup that a report is of.
func Names(c *wire.Cluster, r *api.BackupReport) bool {
	return c.Backup.GetFolder() == r.Folder && bytes.Equal(c.Backup.GetId(), r.ID[:])
}

// NameBackup describes the backup that retention follows.
func NameBackup(c *wire.Cluster) string {
	if c.Backup.GetFolder() == "" {
		return "an earlier backup"
	}
	return fmt.Sprintf("the backup that was made in %q", c.Backup.Folder)
}

func reportBackup(draft *wire.Cluster, r *api.BackupReport) (api.CommandResult, error) {
	if !Follows(draft, r) {
		return reject("retention follows %s; set rely to replace that by this one", NameBackup(draft))
	}
	draft.Backup, draft.BackedUp = &wire.Backup{Id: r.ID[:], Folder: r.Folder}, r.Position
	return backedUp(draft)
}

// setBackedUp takes a position from a backup that does not say which it is.
func setBackedUp(draft *wire.Cluster, position uint64) (api.CommandResult, error) {
	switch {
	case draft.Level() < record.Level2:
		position = max(draft.BackedUp, position)
	case position > draft.BackedUp && draft.Backup.GetFolder() != "":
		return reject("retention follows %s, and only that may raise the position; use report_backup with rely to replace it", NameBackup(draft))
	case draft.Backup == nil && draft.BackedUp > 0:
		draft.Backup = &wire.Backup{} // so that retention still waits at position zero
	}
	draft.BackedUp = position
	return backedUp(draft)
}

func backedUp(c *wire.Cluster) (api.CommandResult, error) {
	return done("the log is backed up through position %d", c.BackedUp)
}
