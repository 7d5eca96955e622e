package state

import (
	"math"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// Archived is what the archive holds of the present epoch, or nil. What it held
// of an earlier one counts for nothing, since that may have been undone.
func Archived(c *wire.Cluster) *wire.ArchiveProgress {
	if progress := c.GetArchive().GetProgress(); progress.GetEpoch() == c.GetEpoch() {
		return progress
	}
	return nil
}

// archiveLimit is the position that no trim may pass, for the archive's sake.
func archiveLimit(c *wire.Cluster) uint64 {
	switch {
	case c.GetArchive() == nil:
		return math.MaxUint64
	case c.Archive.Problem != nil: // the cluster may hold the only copy of what was once read back
		return c.Trim.GetPosition()
	}
	return max(Archived(c).GetPosition(), c.Trim.GetPosition())
}

// checkArchived refuses a trim that would pass the archive.
func checkArchived(c *wire.Cluster, through *wire.Mark) error {
	switch progress := Archived(c); {
	case c.Archive == nil || through.Index <= c.Trim.GetIndex():
	case c.Archive.Problem != nil:
		return api.Errorf(api.Rejected, "nothing is trimmed while the archive has a problem: %s", c.Archive.Problem.Message)
	case through.Index > progress.GetIndex():
		return api.Errorf(api.Rejected, "the archive reaches only position %d, and no trim may pass it", progress.GetPosition())
	}
	return nil
}

// CheckArchive refuses a setting that some validator could not apply.
func CheckArchive(level record.Level) error {
	if level < record.Level4 {
		return api.Errorf(api.Rejected, "an archive needs the log at level 4, so finish the upgrade to release 0.5.0 first")
	}
	return nil
}

func (s *State) setArchive(draft *wire.Cluster, set *api.SetArchive) (api.CommandResult, error) {
	switch old := draft.Archive; {
	case old.GetLocation() == set.Location && slices.Equal(old.GetRecipients(), set.Recipients) && !set.Replace:
	case old.GetProgress() != nil && !set.Replace:
		return reject("the log is archived in %s, and that differs in its location or its keys; give --replace to leave that archive", old.Location)
	case set.Location == "":
		draft.Archive = nil
	default:
		draft.Archive = &wire.Archive{Location: set.Location, Recipients: set.Recipients, Version: s.index, SetAt: s.index}
	}
	if draft.Archive == nil {
		return done("the log is not archived")
	}
	return done("the log is to be archived in %s", set.Location)
}

// IsNews reports whether a report changes the state. It does only if its sender knew the latest
// progress. So of two uploaders one learns that it has lost, and a late report changes nothing.
func IsNews(c *wire.Cluster, r *wire.ArchiveReport) bool {
	if c.Archive == nil || r.Version != c.Archive.Version || r.Epoch != c.Epoch {
		return false
	}
	// A passing fault hides no lasting problem, and validators that all fail add only one entry.
	known, reason := c.Archive.Problem.GetReason(), r.Problem.GetReason()
	return r.Progress != nil || known == "" || reason != known && reason != string(api.ArchiveUnavailable)
}

func (s *State) reportArchive(r *wire.ArchiveReport) Applied {
	if !IsNews(s.Cluster(), r) {
		return Applied{Err: api.Errorf(api.Rejected, "the archive has changed since this report was begun")}
	}
	draft := s.draft()
	if draft.Archive.Problem = r.Problem; r.Progress != nil {
		draft.Archive.Progress, draft.Archive.Version = r.Progress, s.index
	}
	s.cluster.Store(draft)
	return Applied{}
}
