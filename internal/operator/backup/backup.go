// Package backup copies a running cluster into a folder, a little more each time, and reads such folders.
//
// A backup is an archive's objects, with a label that names its manifest. The order
// of the writes makes every moment safe to stop at: objects first, then the
// label, and only then any deletion, and the word to the cluster that it may trim.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
)

// maxFreshStarts is how often a run begins again when retention overtakes it.
const maxFreshStarts = 10

// A run reads back checkFactor times what the last one added, and at least leastCheckBytes.
// So the check laps what the cluster retains some four times before that is trimmed.
const (
	checkFactor     = 4
	leastCheckBytes = 256 << 20
)

const startAnew = "Keep this backup, whose intact part `weir restore --salvage` can save, and back up into a new folder with --rely"

// DefaultSizes have short rounds, since one is the most that an interruption loses.
var DefaultSizes = func() archive.Sizes {
	sizes := archive.DefaultSizes
	sizes.Round, sizes.ObjectTime = sizes.AtOnce, time.Second
	return sizes
}()

// Options says what a run does besides catching up.
type Options struct {
	// Prune deletes the records that the cluster has trimmed.
	Prune bool
	// Repair checks the whole backup, and not just the next part.
	Repair bool
	// Path is where the folder is. A copy of a backup elsewhere counts as another.
	Path string
	// Rely makes this the backup that retention follows, in place of any other.
	Rely bool
	// Once answers ErrUndecided: retention is not to wait for this backup. Where that is not asked, it changes nothing.
	Once bool
	// Sizes and LeastCheckBytes are zero for the defaults.
	Sizes           archive.Sizes
	LeastCheckBytes int64
	Simulated       folder.Simulated
}

// Result is the backup after a run.
type Result struct {
	folder.Summary
	// Copied counts the records that this run added, and Repaired the files that it replaced.
	Copied   uint64 `json:"copied"`
	Repaired int    `json:"repaired"`
	// Relied is set if retention follows this backup. If not, Follows describes any that it does.
	Relied  bool   `json:"relied"`
	Follows string `json:"follows,omitempty"`
	// HoldsArchived is set if retention waits for this backup unasked, although the log has an archive.
	HoldsArchived bool `json:"-"`
}

type run struct {
	Options
	Place
	cluster  *cluster
	progress *folder.Progress

	// passed is set if retention is to go on as if this backup did not exist.
	passed bool
	label  folder.Label
	// held is the label's manifest, and listed its objects as last counted.
	held   *archive.Manifest
	listed map[string]int
	// old is set while the folder is a finished backup of an earlier release.
	old *folder.Folder
	// snapshot has all that had committed by asOf.
	snapshot state.Snapshot
	asOf     time.Time
	result   Result
}

// Run brings a backup up to every write acknowledged before the call.
func Run(ctx context.Context, place Place, cfg client.Config, o Options, progress *folder.Progress) (Result, error) {
	validators, err := dial(cfg)
	if err != nil {
		return Result{}, err
	}
	defer validators.close()
	return RunOn(ctx, place, validators, o, progress)
}

// RunOn is Run for a cluster that is reached in any way.
func RunOn(ctx context.Context, place Place, validators Validators, o Options, progress *folder.Progress) (Result, error) {
	o.Sizes = cmp.Or(o.Sizes, DefaultSizes)
	r := &run{Options: o, Place: place, progress: progress}
	unusable := r.examine(ctx)
	defer r.closeOld()
	r.cluster = &cluster{Validators: validators, logID: r.label.LogID, epoch: r.label.Epoch}
	progress.Set("reaching the cluster", 0, 0)
	if unusable != nil {
		return Result{}, r.failAfterLoss(ctx, unusable)
	}
	end, whole := r.end()
	if whole {
		r.cluster.end = &end
	}
	if err := r.lowerReport(ctx, r.holds()); err != nil {
		return Result{}, err
	}
	if err := r.prepare(ctx); err != nil {
		return Result{}, err
	}
	short := r.catchUp(ctx)
	if short != nil && !errors.Is(short, archive.ErrNoRoom) {
		return r.result, short
	}
	r.result.Copied = r.result.Last - min(r.result.Last, cmp.Or(end.Position, r.result.First-1))
	if err := r.report(ctx); err != nil {
		return r.result, fmt.Errorf("the backup is whole through position %d, but the cluster has not been told so: %w", r.result.Last, err)
	}
	return r.result, r.adviseOnRoom(short)
}

func (r *run) catchUp(ctx context.Context) error {
	if err := r.holdRetention(ctx); err != nil {
		return err
	}
	if r.held != nil && r.held.Epoch != r.cluster.epoch {
		r.label.Draft = "" // it has promised nothing, and may take the room that a prune needs
	}
	b := &archive.Backup{
		Bucket: r.Objects, Sizes: r.Sizes, Last: cmp.Or(r.label.Draft, r.label.Manifest), Prune: r.Prune, Room: r.room,
		Check: archive.Check{Laps: r.label.Checks, Bytes: max(checkFactor*r.label.Added, cmp.Or(r.LeastCheckBytes, leastCheckBytes))},
	}
	if r.Repair {
		b.Bytes = math.MaxInt64
	}
	b.Stored = func(m *archive.Manifest, pruned bool) error { return r.commit(ctx, m, b.Laps, pruned) }
	err := r.tidy(ctx) // which makes room, and mends a manifest that a listing would miss
	before := r.listed
	if err == nil || archive.ReasonOf(err) == api.ArchiveDamaged {
		err = r.copyAll(ctx, b)
	}
	if err == nil || errors.Is(err, archive.ErrNoRoom) {
		r.label.Checks = b.Laps
		err = cmp.Or(r.finish(ctx, before, err == nil), errUnmended(r.result.Last, b.Unmended), err)
	}
	if err != nil && (b.InDoubt || len(b.Unmended) > 0 || errors.Is(err, folder.ErrDamaged)) {
		if b.Damaged != r.label.Checks.Damaged { // or the next run might not look there, and report the backup as whole
			r.label.Checks.Damaged = b.Damaged
			err = errors.Join(err, r.label.Write(r.Files))
		}
		return r.failAfterLoss(ctx, err)
	}
	return err
}

func errUnmended(last uint64, parts []archive.Ref) error {
	if len(parts) == 0 {
		return nil
	}
	var named []string
	for _, part := range parts {
		named = append(named, part.Positions())
	}
	return fmt.Errorf("the backup now reaches position %d, but it has damage that the cluster can no longer mend, so retention no longer relies on it: %s. %s",
		last, strings.Join(named, ", "), startAnew)
}

// copyAll begins again, from the cluster's new start, whenever a trim overtakes it.
func (r *run) copyAll(ctx context.Context, b *archive.Backup) error {
	for starts := 0; ; starts++ {
		source, err := r.source(ctx)
		if err == nil {
			err = b.Run(ctx, source)
		}
		r.result.Repaired, b.Repaired = r.result.Repaired+b.Repaired, 0
		end, _ := r.end()
		gap, _ := errors.AsType[*gapError](err)
		switch reason := archive.ReasonOf(err); {
		case reason == api.ArchiveDiverged || errors.Is(err, archive.ErrBehind):
			return fmt.Errorf("the backup's entry %d is not in the cluster's log, so the cluster's disks have gone back in time; keep this backup as it is", end.Index)
		case (reason == api.ArchiveDamaged || reason == api.ArchiveGap) && r.label.Draft != "" && starts < maxFreshStarts:
			b.Last, r.label.Draft = r.label.Manifest, "" // it has promised nothing
		case reason == api.ArchiveDamaged:
			return fmt.Errorf("%w: %w. %s", folder.ErrDamaged, err, startAnew)
		case gap == nil:
			return err
		case r.finished() && gap.Oldest.Index > end.Index:
			return fmt.Errorf("this backup ends at position %d, and cannot go on without a gap: %w. It can still be restored. "+
				"Back up into a new folder with --rely, so that retention waits for that", end.Position, gap)
		case starts >= maxFreshStarts:
			return fmt.Errorf("retention keeps overtaking the backup: %w; `weir retention --only-backed-up` makes it wait", gap)
		}
	}
}

// commit makes a manifest the backup's.
func (r *run) commit(ctx context.Context, m *archive.Manifest, checks archive.Laps, pruned bool) error {
	if r.label.Checks, r.label.Draft = checks, m.Name; m.Restorable() {
		r.label.Format, r.label.Manifest, r.label.Draft, r.label.Epoch, r.held = folder.ObjectsFormat, m.Name, "", m.Epoch, m
		r.label.OldFiles = r.label.OldFiles || r.old != nil
	}
	if err := r.label.Write(r.Files); err != nil || !pruned {
		return err
	}
	return r.tidy(ctx)
}

// finish takes the objects that the backup had before the run.
func (r *run) finish(ctx context.Context, before map[string]int, current bool) error {
	if err := r.tidy(ctx); err != nil {
		return err
	}
	if r.label.Added = 0; current {
		r.label.Finished = r.asOf
	}
	for name, bytes := range r.listed {
		r.label.Added += int64(bytes - before[name])
	}
	r.result.Summary = folder.SummaryOf(&archive.Archive{Manifest: r.held, Snapshot: r.snapshot})
	if r.result.LogBytes = r.bytes(); !r.result.KeysSuspended { // as in SummaryOf
		r.result.Finished = r.label.Finished
	}
	return r.label.Write(r.Files)
}

func (r *run) bytes() (sum int64) {
	for name, bytes := range r.listed {
		if !archive.IsVital(name) {
			sum += int64(bytes)
		}
	}
	return sum
}

// tidy mends single copies, and deletes all that the label's manifest does not list. A reader puts that off until a later run.
func (r *run) tidy(ctx context.Context) (err error) {
	if r.held == nil {
		return nil
	}
	if r.listed, err = archive.Listed(ctx, r.Objects, r.held); err != nil {
		return fmt.Errorf("%w: %w. %s", folder.ErrDamaged, err, startAnew)
	}
	mended, err := archive.MendCopies(ctx, r.Objects, r.listed)
	if r.result.Repaired += mended; err != nil || r.label.Draft != "" || r.HasReaders() {
		return err
	}
	unlisted := func(name string) bool {
		_, listed := r.listed[strings.TrimPrefix(name, archive.SparePrefix)]
		return !listed && archive.IsObject(name)
	}
	for _, below := range archive.HashedFolders { // manifests come first, so that none is left to list what is gone
		if err := errors.Join(r.Delete(below, unlisted), r.Delete(archive.SparePrefix+below, unlisted)); err != nil {
			return err
		}
	}
	return r.deleteOld()
}
