package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// tried is how many of the newest manifests may be unreadable, as a store that tears uploads leaves them.
const tried = 16

// ErrBehind passes, unless the log has lost entries that it had committed.
var ErrBehind = errors.New("the archive reaches further than the log")

// resume returns the part of the archive that this log continues, as a manifest of the present epoch.
func (r *round) resume(ctx context.Context) (*Manifest, error) {
	ownerFiles, err := r.listOwnerFiles(ctx)
	if err != nil {
		return nil, err
	}
	newest, err := r.newest(ctx)
	if err != nil {
		return nil, err
	}
	// The listing may be stale, or lead with another branch. The log knows a manifest that its trims have not passed.
	known := newest
	r.lostTrack = r.reliedOn() != r.setting.Progress.GetManifest()
	if name := r.reliedOn(); name != "" && len(ownerFiles) == 0 && !r.isBackup {
		return nil, errEmptied
	} else if name != "" && (newest == nil || name != newest.Name) {
		if known, err = r.ownManifest(ctx, name); ReasonOf(err) == api.ArchiveDamaged && newest != nil && r.shared(newest) >= r.Start.Position {
			known, r.checked, r.lostTrack = newest, r.Trim.Position, true // the cluster still holds all that only the lost one listed
		} else if err != nil {
			return nil, err
		}
	}
	if known == nil {
		ownerFile, err := r.takeBucket(ctx, ownerFiles)
		return r.begin(ownerFile), err
	}
	if !slices.Contains(ownerFiles, known.OwnerFile) && !r.isBackup { // whose every run looks for all its objects
		return nil, errEmptied
	}
	earlier, err := r.earlierEpochs(known, cmp.Or(newest, known))
	if err != nil {
		return nil, err
	}
	switch {
	case newest == nil || !r.further(newest, known):
	case known.Epoch != r.cluster.Epoch || newest.Mend == known.Mend && r.shareChecked(ctx, newest, known):
		known = newest
	default: // its uploader lost a race with a mend or a trim, and may list an object that is damaged or was never read
		if err := r.checkJoin(newest); err != nil {
			return nil, err
		}
	}
	// Another branch may have left this one's line before the trim point, but it names that line's last manifest.
	for i, e := range slices.Backward(earlier) {
		if _, descends := state.InfoOf(r.cluster).KeptSince(e.Epoch); !descends || r.reachesStart(known) {
			continue
		}
		if e, err = r.lastOf(ctx, e, i); err != nil {
			return nil, err
		}
		if last, err := r.ownManifest(ctx, e.Manifest); err != nil {
			return nil, err
		} else if r.reachesStart(last) || r.shared(last) > r.shared(known) {
			known = last
		}
	}
	m, err := r.continuing(known)
	if err == nil {
		m.Earlier = earlier
	}
	return m, err
}

// reliedOn names the manifest that the log knows of, unless no majority has ever found it and no trim needs it.
func (r *round) reliedOn() string {
	progress := r.setting.Progress
	if r.setting.Problem.GetReason() == string(api.ArchiveNotShared) && progress.GetAfter() == r.Start.Position {
		return ""
	}
	return progress.GetManifest()
}

func (r *round) newest(ctx context.Context) (*Manifest, error) {
	began := time.Now()
	names, err := r.firstManifests(ctx, manifestsFolder, tried)
	r.latency.read = time.Since(began)
	if err != nil {
		return nil, fmt.Errorf("listing the archive: %w", err)
	}
	for i, name := range names {
		r.listedFirst = names[0]
		if m, err := r.ownManifest(ctx, name); ReasonOf(err) != api.ArchiveDamaged || i == tried-1 {
			return m, err
		}
	}
	return nil, nil
}

func (r *round) ownManifest(ctx context.Context, name string) (*Manifest, error) {
	m, err := r.getManifest(ctx, name)
	if err != nil {
		return nil, err
	}
	return m, m.authenticate(r.cluster.IndexKey)
}

func (r *round) further(a, b *Manifest) bool {
	if a.Epoch == b.Epoch {
		return a.End.Index > b.End.Index
	}
	// An epoch that was restored with all its history may have begun the archive earlier.
	startsEarlier := a.Start.Position < b.Start.Position && r.shared(a) >= r.Start.Position
	return b.Epoch != r.cluster.Epoch && (a.Epoch == r.cluster.Epoch || r.shared(a) > r.shared(b) || startsEarlier)
}

// shareChecked reports whether two manifests list the same objects as far as a trim may go.
// Names are random, so with the same Mend they do if the last of those is the same.
func (r *round) shareChecked(ctx context.Context, a, b *Manifest) bool {
	last := func(m *Manifest) (name string, err error) {
		for ref, err := range r.objects(ctx, m.Records, func(ref *Ref) bool { return ref.After.Position < r.checked && r.checked <= ref.Through.Position }) {
			return ref.Name, err
		}
		return "", nil
	}
	inA, errA := last(a)
	inB, errB := last(b)
	return inA == inB && errA == nil && errB == nil
}

func (r *round) shared(m *Manifest) uint64 { return m.sharedWith(r.cluster) }

// reachesStart reports whether a manifest lists all of this log's own entries through its start.
// The position alone does not show that, since two branches may part among the commands after a record.
func (r *round) reachesStart(m *Manifest) bool {
	switch shared := r.shared(m); {
	case shared < r.Start.Position || m.End.Index < r.Start.Index:
		return false
	case shared > r.Start.Position || m.Epoch == r.cluster.Epoch || r.Start.Index <= m.Start.Index:
		return true
	}
	return slices.ContainsFunc(r.cluster.Recoveries, func(left *wire.Recovery) bool {
		return left.FromEpoch == m.Epoch && (r.Start.Term <= left.LastTerm || left.LastTerm == 0) // which old releases did not note
	})
}

// sharedWith is the position through which a manifest lists a log's own records.
func (m *Manifest) sharedWith(cluster *wire.Cluster) uint64 {
	info, at := state.InfoOf(cluster), api.Cursor{Epoch: m.Epoch, Term: m.End.Term, Position: m.End.Position}
	for _, e := range slices.Backward(m.Earlier) {
		if _, descends := info.KeptSince(at.Epoch); !descends {
			at = api.Cursor{Epoch: e.Epoch, Position: min(at.Position, e.KeptThrough)}
		}
	}
	return info.Rewind(at).Position
}

// earlierEpochs lets each epoch take the archive over once. One that has since lost it to another takes it back only if it is set anew.
func (r *round) earlierEpochs(known, newest *Manifest) ([]EarlierEpoch, error) {
	established := known.Epoch == r.cluster.Epoch && known.Restorable()
	switch {
	case newest.Epoch == r.cluster.Epoch || !newest.Restorable():
		return newest.Earlier, nil
	case established && len(newest.Earlier) < len(known.Earlier):
		return known.Earlier, nil
	case established:
		return nil, problemf(api.ArchiveDiverged, "a cluster that was restored as epoch %d has taken over the archive; only one of the two may go on in it", newest.Epoch)
	}
	return append(slices.Clip(newest.Earlier), EarlierEpoch{newest.Epoch, newest.Name, r.shared(newest), newest.End.Position}), nil
}

func (r *round) begin(ownerFile string) *Manifest {
	return &Manifest{
		Format: format, LogID: api.LogID(r.cluster.LogId), Epoch: r.cluster.Epoch, OwnerFile: ownerFile, Encrypted: len(r.recipients) > 0,
		Start: Mark(r.Start), End: Mark(r.Start),
	}
}

func (r *round) continuing(old *Manifest) (*Manifest, error) {
	m, shared := r.begin(old.OwnerFile), r.shared(old)
	switch {
	case old.Epoch != m.Epoch && r.Start.Index < old.Start.Index: // the log holds more history than the archive
		return m, nil
	case !r.reachesStart(old):
		return nil, problemf(api.ArchiveGap, "the archive holds this log only through position %d, and the log has been trimmed past that; set another location", shared)
	case old.Epoch == m.Epoch:
		return old, r.checkJoin(old)
	case shared > r.Start.Position:
		index, err := r.Log.IndexOf(shared)
		if err != nil {
			return nil, r.unreadable(err)
		}
		end, err := r.Log.MarkAt(index)
		if err == nil && end.Position > shared {
			end, err = r.Log.MarkAt(index - 1)
		}
		if m.End = Mark(end); err != nil {
			return nil, r.unreadable(err)
		}
	}
	m.Start, m.TimesBefore, m.Records = old.Start, old.TimesBefore, clip(old.Records, m.End)
	m.FirstIDs, m.IDs = old.FirstIDs, old.FirstIDs
	// The limit of an undone write would bar it from being sent again.
	if old.IDs != nil && old.IDs.Reach <= shared && old.IDs.Through.Index <= min(r.Trim.Index, m.End.Index) {
		m.IDs = old.IDs
	}
	if !tiles(m.Records, m.Start, m.End) {
		return nil, errOtherEntry(m.End)
	}
	return m, nil
}

// lastBatch tells apart two logs of one shape, as a voter makes whose old disk is trusted. It is nil if the batch cannot be read.
func lastBatch(log Log, end Mark) []byte {
	index, err := log.IndexOf(end.Position)
	if err != nil {
		return nil
	}
	entries, err := log.Entries(index, index+1, 0)
	if err != nil {
		return nil
	}
	hash := sha256.Sum256(entries[0].GetData())
	return hash[:]
}

func (r *round) checkJoin(m *Manifest) error {
	end := m.End
	if end.Index > r.Applied.Index {
		return ErrBehind
	}
	own, err := r.Log.MarkAt(end.Index)
	if err != nil {
		return r.unreadable(err)
	}
	if batch := lastBatch(r.Log, end); Mark(own) != end || batch != nil && m.LastBatch != nil && !bytes.Equal(batch, m.LastBatch) {
		return errOtherEntry(end)
	}
	return nil
}

// CheckContinues fails unless a source has the same entries as another log, at the end of that.
func (s Source) CheckContinues(log Log, end record.Mark) error {
	r := &round{Uploader: &Uploader{Name: "the cluster"}, Source: s}
	return r.checkJoin(&Manifest{End: Mark(end), LastBatch: lastBatch(log, Mark(end))})
}

func errOtherEntry(at Mark) error {
	return problemf(api.ArchiveDiverged, "the archive and the log differ at entry %d, so the cluster's disks have gone back in time; keep the archive, and set another location", at.Index)
}

func (r *round) unreadable(err error) error {
	return fmt.Errorf("reading the log of %s: %w", r.Name, err)
}
