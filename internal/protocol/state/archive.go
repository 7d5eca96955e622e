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

// Witnessed is Archived, or nil until a majority of the validators have found it. It might otherwise lie on one host's disk.
func Witnessed(c *wire.Cluster) *wire.ArchiveProgress {
	if !AreMostValidators(c, c.GetArchive().GetWitnesses()) {
		return nil
	}
	return Archived(c)
}

// AreMostValidators reports whether some witnesses are enough.
func AreMostValidators(c *wire.Cluster, witnesses []string) bool {
	found, others := 0, 0
	for _, m := range c.GetRoster().GetMembers() {
		switch {
		case m.Replica:
		case slices.Contains(witnesses, m.Name):
			found++
		case c.Level() < record.Level5 || counts(c, m): // a newcomer cannot look until it has caught up
			others++
		}
	}
	return found > others
}

// NeedsWitnesses reports whether an uploader must ask who finds its manifest, since the log would rely on more of the archive.
// Any host may have mounted another volume since the last.
func NeedsWitnesses(c *wire.Cluster, progress *wire.ArchiveProgress) bool {
	return c.Level() >= record.Level6 && progress != nil && (progress.Manifest != Archived(c).GetManifest() || progress.Checked > Checked(c))
}

// OldestKept is the first position that the validators or the archive hold.
func OldestKept(c *wire.Cluster) uint64 {
	if progress := c.GetArchive().GetProgress(); progress != nil {
		return min(progress.After, c.Trim.GetPosition()) + 1
	}
	return c.GetTrim().GetPosition() + 1
}

// LacksWitness reports whether the log waits to hear that a validator finds the last manifest.
func LacksWitness(c *wire.Cluster, name string) bool {
	return Archived(c) != nil && Witnessed(c) == nil && !slices.Contains(c.Archive.Witnesses, name)
}

// Checked is the position through which the archive, if there is one, has been read again for a trim.
func Checked(c *wire.Cluster) uint64 {
	if c.GetArchive() == nil {
		return math.MaxUint64
	}
	return max(Witnessed(c).GetChecked(), c.Trim.GetPosition())
}

// archiveLimit is the position that no trim may pass, for the archive's sake.
func archiveLimit(c *wire.Cluster) uint64 {
	switch {
	case c.GetArchive() == nil:
		return math.MaxUint64
	case c.Archive.Problem != nil: // the cluster may hold the only copy of what was once read back
		return c.Trim.GetPosition()
	}
	return max(Witnessed(c).GetPosition(), c.Trim.GetPosition())
}

// checkArchived refuses a trim that would pass the archive.
func checkArchived(c *wire.Cluster, through *wire.Mark) error {
	switch progress := Witnessed(c); {
	case c.Archive == nil || through.Index <= c.Trim.GetIndex():
	case c.Archive.Problem != nil:
		return api.Errorf(api.Rejected, "nothing is trimmed while the archive has a problem: %s", c.Archive.Problem.Message)
	case through.Index > progress.GetIndex():
		return api.Errorf(api.Rejected, "the archive reaches only position %d, and no trim may pass it", progress.GetPosition())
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
		draft.Archive = &wire.Archive{Location: set.Location, Recipients: set.Recipients, Version: s.index}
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
	if r.Witness != "" || notShared(r.Problem) {
		return LacksWitness(c, r.Witness) && (r.Problem == nil || c.Archive.Problem == nil)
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
	a := draft.Archive
	if r.Witness != "" {
		a.Witnesses = append(a.Witnesses, r.Witness)
	} else if r.Problem != nil || !notShared(a.Problem) { // which no uploader can see
		a.Problem = r.Problem
	}
	if r.Progress != nil {
		lostTrack := r.LostTrack && draft.Level() >= record.Level5
		if len(r.FoundBy) > 0 && draft.Level() >= record.Level6 {
			a.Witnesses = r.FoundBy
		} else if (Witnessed(draft) == nil || lostTrack) && r.Progress.Manifest != a.Progress.GetManifest() {
			a.Witnesses = []string{r.Progress.Uploader}
		}
		a.Progress, a.Version = r.Progress, s.index
	}
	if notShared(a.Problem) && Witnessed(draft) != nil {
		a.Problem = nil
	}
	s.cluster.Store(draft)
	return Applied{}
}

func notShared(p *wire.ArchiveProblem) bool { return p.GetReason() == string(api.ArchiveNotShared) }
