package state

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// waitsForBackup is true if the operator has asked for that, or the log has a
// backup and the operator has not declined. Release 0.1.0 knew only the first.
func waitsForBackup(c *wire.Cluster) bool {
	return c.GetRetainUntilBackedUp() || c.Level() >= record.Level2 && hasBackup(c) && !c.GetTrimPastBackup()
}

// BackupLimit is the position that no trim may pass, for the sake of the backup and of the archive.
func BackupLimit(c *wire.Cluster) uint64 {
	if waitsForBackup(c) {
		return min(c.BackedUp, archiveLimit(c))
	}
	return archiveLimit(c)
}

// leastBareEntries keeps a trim's own entry from calling for the next trim.
const leastBareEntries = 1000

// MayTrimBare reports whether a trim may go on from one mark to a later one, over entries that hold no record.
// A backup's end, and the reading of an archive, are known only as positions, so they may lack those entries.
func MayTrimBare(c *wire.Cluster, from, through record.Mark) bool {
	return c.GetArchive() == nil && !waitsForBackup(c) &&
		through.Position == from.Position && through.Position > 0 && through.Index >= from.Index+leastBareEntries
}

// Retention returns the settings in force.
func Retention(c *wire.Cluster) api.Retention {
	r := api.Retention{MaxBytes: c.GetRetainBytes(), MaxSeconds: c.GetRetainSeconds()}
	if waits := waitsForBackup(c); waits || c.GetTrimPastBackup() {
		r.OnlyBackedUp = &waits
	}
	if c.Level() >= record.Level3 {
		r.RememberIDSeconds = new(RememberSeconds(c))
	}
	return r
}

// SetRetention changes a draft of the cluster.
func SetRetention(draft *wire.Cluster, r *api.RetentionChange) {
	if draft.Level() < record.Level3 { // stored commands of those levels remove a limit that they leave out
		draft.RetainBytes, draft.RetainSeconds = 0, 0
	}
	draft.RetainBytes, draft.RetainSeconds = valueOr(r.MaxBytes, draft.RetainBytes), valueOr(r.MaxSeconds, draft.RetainSeconds)
	if r.RememberIDSeconds != nil {
		setRemember(draft, *r.RememberIDSeconds)
	}
	switch {
	case draft.Level() < record.Level2:
		draft.RetainUntilBackedUp = valueOr(r.OnlyBackedUp, false)
	case r.OnlyBackedUp != nil:
		draft.RetainUntilBackedUp, draft.TrimPastBackup = *r.OnlyBackedUp, !*r.OnlyBackedUp
	}
}

func (s *State) trim(through *wire.Mark) (api.CommandResult, error) {
	draft := s.draft()
	if err := checkArchived(draft, through); err != nil {
		return api.CommandResult{}, err
	}
	if through.Position > BackupLimit(draft) {
		return reject("the backup reaches only position %d, and retention may not pass it: "+
			"back up again, or give up those records with `weir retention --only-backed-up=false`", draft.BackedUp)
	}
	before := draft.Trim.GetPosition()
	if hold, by := s.Consumers().Hold(); through.Position > max(hold, before) {
		return reject("consumer %s has read only through position %d, and retention waits for it: "+
			"let it catch up, or run `weir consumer set %[1]s --hold-retention=false`", by, hold)
	}
	if through.Index > draft.Trim.GetIndex() {
		if through.Position > Checked(draft) { // which is tried only for a trim that nothing else forbids
			return reject("the archive has been read again only through position %d; repeat the trim", Checked(draft))
		}
		draft.Trim = through
		MoveHorizon(draft, s.Date())
		s.cluster.Store(draft)
	}
	return done(trimmedText, draft.Trim.GetPosition()-before, draft.Trim.GetPosition()+1)
}
