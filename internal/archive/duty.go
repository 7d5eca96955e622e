package archive

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	// RoundEvery trades what a disaster loses against the number of objects and requests.
	RoundEvery = 5 * time.Second
	// A fast log has a round for every roundBytes. Its records are then still in memory, and no round takes the cores for long.
	roundBytes = 32 << 20
	// An idle log still has rounds, which check the bucket and scrub it.
	idleRoundEvery = time.Minute
	// The uploader has so long to report on work that waits. The others then join in, one at a time.
	takeOverAfter, joinEvery = 15 * time.Second, 3 * time.Second
)

// Duty decides when one validator does a round. It only saves work: safety never depends on it.
type Duty struct {
	Name string

	version, versionBefore, taken uint64
	reportedAt, workSince, doneAt time.Time
	witnessed                     string
	witnessedAt                   time.Time
	// The cursors were first seen as they are now with the entry movedBy.
	cursors string
	movedBy uint64
}

// WitnessDue reports whether the validator is to look for the last manifest now.
func (d *Duty) WitnessDue(now time.Time, cluster *wire.Cluster) bool {
	manifest := state.Archived(cluster).GetManifest()
	if !state.LacksWitness(cluster, d.Name) || manifest == d.witnessed && now.Sub(d.witnessedAt) < RoundEvery {
		return false
	}
	d.witnessed, d.witnessedAt = manifest, now
	return true
}

// Due takes the validators that could upload, the most suitable first, and must be called often.
// With more, the last round has left work.
func (d *Duty) Due(now time.Time, source *Source, candidates []string, leader string, more bool) bool {
	cluster := source.State.Checkpoint.Cluster
	if cluster.Archive.Version != d.version {
		d.versionBefore, d.version, d.reportedAt, d.workSince = d.version, cluster.Archive.Version, now, now
	}
	if cursors := cursorsOf(source.State); cursors != d.cursors {
		d.cursors, d.movedBy = cursors, source.Applied.Index
	}
	progress, trimWaits := state.Archived(cluster), source.TrimDue > state.Checked(cluster) || source.CheckExpired
	// A round that began before they moved gives one more report. The one after that has seen them.
	cursorsWait := d.movedBy > max(progress.GetIndex(), d.versionBefore)
	if !more && !trimWaits && !cursorsWait && cluster.Archive.Problem == nil && progress.GetIndex() > 0 && !source.Exceeds(progress.Index, progress.Position) && now.Sub(d.reportedAt) < idleRoundEvery {
		d.workSince = now
		return false
	}
	wait, uploader := time.Duration(0), progress.GetUploader()
	if uploader != leader && slices.Contains(candidates, uploader) {
		candidates = append([]string{uploader}, slices.DeleteFunc(slices.Clone(candidates), func(name string) bool { return name == uploader })...)
		if uploader != d.Name {
			wait = takeOverAfter - joinEvery
		}
	}
	// A revocation waits for its upload.
	urgent := more || leader != "" && cluster.Archive.Problem == nil && (trimWaits || source.Taken-d.taken >= roundBytes || source.Commanded > progress.GetIndex())
	turn := slices.Index(candidates, d.Name)
	if turn < 0 || now.Sub(d.workSince) < wait+time.Duration(turn)*joinEvery || !urgent && now.Sub(d.doneAt) < RoundEvery {
		return false
	}
	d.doneAt, d.taken = now, source.Taken
	return true
}
