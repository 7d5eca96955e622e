// Package backup copies a running cluster into a folder, a little more each time.
//
// The order of the writes makes every moment safe to stop at: records first,
// then IDs, then the checkpoint, and only then the word to the cluster that it
// may trim. Nothing that an earlier run finished is ever replaced by less.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// maxFreshStarts is how often a first backup begins again when retention overtakes it.
const maxFreshStarts = 10

// A run reads back checkFactor times what it copied, and at least leastCheckBytes.
// So the check laps what the cluster retains some four times before that is trimmed.
const (
	checkFactor     = 4
	leastCheckBytes = 256 << 20
)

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
	// SegmentBytes and LeastCheckBytes are zero for the defaults.
	SegmentBytes, LeastCheckBytes int64
	Simulated                     folder.Simulated
}

// Result is the backup after a run.
type Result struct {
	folder.Summary
	// Copied counts the records that this run added, and Repaired the entries that it mended.
	Copied   uint64 `json:"copied"`
	Repaired int    `json:"repaired"`
	// Relied is set if retention follows this backup. If not, Follows describes the one that it does.
	Relied  bool   `json:"relied"`
	Follows string `json:"follows,omitempty"`
}

// gapError reports that no validator in reach holds what the backup needs next.
type gapError struct {
	// Next is that entry. Oldest is the place after which some validator holds the log.
	Next   uint64
	Oldest *wire.Mark
}

func (e *gapError) Unwrap() error { return folder.ErrGone }

func (e *gapError) Error() string {
	return fmt.Sprintf("the cluster has trimmed entry %d, and the validators in reach hold records only from position %d", e.Next, e.Oldest.Position+1)
}

// Run brings the backup in dir up to every write acknowledged before the call.
func Run(ctx context.Context, dir disk.FS, cfg client.Config, o Options, progress *folder.Progress) (Result, error) {
	validators, err := dial(cfg)
	if err != nil {
		return Result{}, err
	}
	defer validators.close()
	return RunOn(ctx, dir, validators, o, progress)
}

// RunOn is Run for a cluster that is reached in any way.
func RunOn(ctx context.Context, dir disk.FS, validators Validators, o Options, progress *folder.Progress) (Result, error) {
	found, unusable := examine(dir)
	r := &run{Options: o, dir: dir, cluster: &cluster{Validators: validators, logID: found.label.LogID, epoch: found.label.Epoch}, progress: progress}
	progress.Set("reaching the cluster", 0, 0)
	if unusable != nil {
		return Result{}, r.failAfterLoss(ctx, found.label, unusable)
	}
	if found.broken == nil {
		r.cluster.end = &found.last
	}
	if err := r.lowerReport(ctx, found.label, found.holds()); err != nil {
		return Result{}, errors.Join(found.broken, err)
	}
	err := r.prepare(ctx, found)
	if err == nil {
		r.folder, err = folder.Open(dir, o.SegmentBytes, o.Simulated)
	}
	if err != nil {
		return Result{}, err
	}
	if err = r.catchUp(ctx); err != nil && r.folder.Damaged() {
		err = r.failAfterLoss(ctx, r.folder.Label, err)
	}
	if err := errors.Join(err, r.folder.Close()); err != nil {
		return r.result, err
	}
	if err := r.report(ctx); err != nil {
		return r.result, fmt.Errorf("the backup is whole through position %d, but the cluster has not been told so: %w", r.result.Last, err)
	}
	return r.result, r.short
}

// prepare readies the folder for writing, once the cluster has shown that it can fill it.
func (r *run) prepare(ctx context.Context, found condition) error {
	answer, err := r.cluster.fetch(ctx, &wire.Fetch{Piece: wire.Fetch_CHECKPOINT})
	if err == nil && found.copied && found.broken != nil {
		// The mend may replace the only file that shows this to be a copy.
		err = r.labelAnew(found.label)
	}
	if err == nil && found.broken != nil && !found.label.Finished.IsZero() {
		found, err = r.mend(ctx, found, answer.Applied)
	}
	switch {
	case err != nil:
		return err
	case found.label.Kind != folder.Backup:
		return r.labelAnew(folder.Label{Kind: folder.Backup, LogID: r.cluster.logID, Epoch: r.cluster.epoch, Extra: answer.Checkpoint.Cluster.BackedUp > 0})
	case found.broken == nil && found.copied:
		// A copy is another backup, even at the same path on another disk.
		if err := r.labelAnew(found.label); err != nil {
			return err
		}
		return logstore.Vouch(r.dir, logstore.Options{Archive: true})
	}
	// What is still broken was never finished, or was cut by an earlier release. It is fetched from the break on.
	return nil
}

// labelAnew gives the folder an ID of its own.
func (r *run) labelAnew(label folder.Label) error {
	binary.LittleEndian.PutUint64(label.ID[:], r.Simulated.Draw())
	binary.LittleEndian.PutUint64(label.ID[8:], r.Simulated.Draw())
	return label.Write(r.dir)
}

type run struct {
	Options
	dir      disk.FS
	folder   *folder.Folder
	cluster  *cluster
	progress *folder.Progress
	result   Result
	// short is errStoppedShort or nil.
	short error
}

func (r *run) catchUp(ctx context.Context) error {
	f := r.folder
	if err := r.holdRetention(ctx); err != nil {
		return err
	}
	before := f.Log.Bytes()
	snapshot, err := r.copyLog(ctx)
	finished := r.cluster.Now()
	if errors.Is(err, errStoppedShort) {
		snapshot, finished, r.short = f.Snapshot, f.Label.Finished, err
	} else if err != nil {
		return err
	}
	budget := max(checkFactor*(f.Log.Bytes()-before), cmp.Or(r.LeastCheckBytes, leastCheckBytes))
	if r.Repair {
		budget = math.MaxInt64
	}
	if err := f.ClearBroken(); err != nil {
		return err
	}
	if err := f.CheckIDs(budget, r.progress); err != nil {
		return err
	}
	if err := f.FillIDs(ctx, r.cluster, snapshot.Checkpoint.Cluster, f.Log.Last().Position, r.progress); err != nil {
		return err
	}
	if err := f.SaveSnapshot(snapshot); err != nil {
		return err
	}
	if err := f.Finish(finished, r.Prune); err != nil {
		return err
	}
	if r.result.Summary, err = f.Summary(); err != nil {
		return err
	}
	f.IndexTimes(ctx, r.progress)
	return r.check(ctx, budget)
}

func (r *run) check(ctx context.Context, budgetBytes int64) error {
	findings, err := r.folder.CheckLog(ctx, r.cluster, budgetBytes, r.progress)
	if r.result.Repaired = findings.Repaired; err != nil {
		return err
	}
	if err := r.folder.Label.Write(r.dir); err != nil || len(findings.Unmended) == 0 {
		return err
	}
	return fmt.Errorf("the backup now reaches position %d, but it has damage that the cluster can no longer mend, so retention no longer relies on it: %s. %s",
		r.result.Last, strings.Join(findings.Unmended, ", "), startAnew)
}

// copyLog returns the cluster's present state, once the log reaches it.
func (r *run) copyLog(ctx context.Context) (state.Snapshot, error) {
	f := r.folder
	for starts := 0; ; starts++ {
		snapshot, end, err := r.fetchSnapshot(ctx)
		if err != nil {
			return snapshot, err
		}
		had := f.Log.Last()
		if err := r.checkJoin(ctx, f.Log, end); err != nil {
			return snapshot, err
		}
		if f.Label.Epoch != r.cluster.epoch { // before any entry of that epoch
			f.Label.Epoch = r.cluster.epoch
			if err := f.Label.Write(r.dir); err != nil {
				return snapshot, err
			}
		}
		err = r.fillLog(ctx, snapshot.Checkpoint.Cluster, end)
		gap, isGap := errors.AsType[*gapError](err)
		switch {
		case !isGap:
			r.result.Copied = f.Log.Last().Position - had.Position
			return snapshot, err
		case !f.Label.Finished.IsZero():
			return snapshot, fmt.Errorf("this backup ends at position %d, and cannot go on without a gap: %w. It can still be restored. "+
				"Back up into a new folder with --rely, so that retention waits for that", f.Log.Last().Position, err)
		case starts == maxFreshStarts:
			return snapshot, fmt.Errorf("retention keeps overtaking the backup: %w; `weir retention --only-backed-up` makes it wait", err)
		}
		// A first backup has promised nothing yet, so it starts where the cluster does.
		if err := f.Log.Reset(gap.Oldest.Value()); err != nil {
			return snapshot, err
		}
	}
}

const wentBack = "so the cluster's disks have gone back in time; keep this backup as it is"

// checkJoin fails unless the cluster's log goes on from the backup's last entry.
func (r *run) checkJoin(ctx context.Context, log *logstore.Log, end *wire.Mark) error {
	base, had := log.Base(), log.Last()
	if had.Index > end.Index {
		return fmt.Errorf("the backup reaches entry %d, but the cluster only entry %d, %s", had.Index, end.Index, wentBack)
	}
	if had.Index == base.Index {
		return nil
	}
	// A voter whose old disk is trusted can win a term twice, and two logs can then even have one command
	// at one index. Their last batches still differ, since a batch holds its time and position.
	if had.Position > base.Position {
		index, err := log.IndexOf(had.Position)
		if err == nil && index != had.Index {
			if err := r.compareEntry(ctx, log, index, had); err != nil {
				return err
			}
		}
	}
	return r.compareEntry(ctx, log, had.Index, had)
}

// compareEntry fails if the cluster has another entry at an index than the backup, which ends at had.
func (r *run) compareEntry(ctx context.Context, log *logstore.Log, index uint64, had record.Mark) error {
	differs := fmt.Errorf("the backup's entry %d is not the cluster's, %s", index, wentBack)
	theirs, err := r.cluster.Entries(ctx, index)
	switch {
	case errors.Is(err, folder.ErrGone) && trimmedAtOtherEntry(err, had):
		return differs
	case errors.Is(err, folder.ErrGone):
		return nil // copying tells whether that leaves a gap
	case err != nil:
		return err
	case index == had.Index && theirs[0].GetTerm() != had.Term:
		return differs
	}
	// An entry that cannot be read is mended later in the run.
	if own, err := log.Entries(index, index+1, 0); err == nil && !bytes.Equal(own[0].GetData(), theirs[0].GetData()) {
		return differs
	}
	return nil
}

// fetchSnapshot also returns the place in the log that the snapshot is of.
func (r *run) fetchSnapshot(ctx context.Context) (snapshot state.Snapshot, end *wire.Mark, err error) {
	r.progress.Set("copying gateways and settings", 0, 0)
	var assembly state.Assembly
	for request := assembly.Next(); request != nil; request = assembly.Next() {
		answer, err := r.cluster.fetch(ctx, request)
		if err == nil && request.Piece == wire.Fetch_CHECKPOINT {
			assembly.OnCheckpoint(answer.Checkpoint, r.folder.Snapshot.Pages)
			end = answer.Applied
		} else if err == nil {
			err = assembly.OnPage(int(request.At), answer.Page)
		}
		if err != nil {
			return snapshot, nil, err
		}
	}
	return assembly.Take(), end, nil
}
