package validator

import (
	"context"
	"log/slog"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	lookAtArchiveEvery = 250 * time.Millisecond
	// dateWait is how long a round waits for the leader's word that it has all the log.
	dateWait = time.Second
)

// KeepArchive does this validator's share of the uploads, until ctx ends.
func (v *Service) KeepArchive(ctx context.Context, name string, log *slog.Logger) {
	go func() { // apart, since a round may hang
		for pause.For(ctx, time.Second) {
			v.archiveStatus()
		}
	}()
	go v.answerCalls(ctx)
	v.lookForPeers(ctx)
	duty, uploader := archive.Duty{Name: name}, archive.Uploader{Name: name, Sizes: archive.DefaultSizes}
	uploader.OnMend = func(damage error) {
		log.Warn("the archive's store has lost an object, which is uploaded again", "error", damage)
	}
	var logged string
	for more := false; more || pause.For(ctx, lookAtArchiveEvery); {
		view := v.archiveView(ctx)
		if view == nil {
			more = false
			continue
		}
		cluster := view.Snapshot.Checkpoint.Cluster
		if duty.WitnessDue(time.Now(), cluster) {
			looking, end := v.whileArchivedIn(ctx, cluster.Archive.Location)
			v.reportArchive(ctx, archive.Witness(looking, v.OpenBucket, cluster, name))
			end()
			continue
		}
		if more = duty.Due(time.Now(), new(v.archiveSource(ctx, view)), view.Current, view.Leader, more); !more {
			continue
		}
		source, ok := v.datedSource(ctx)
		if !ok {
			continue
		}
		cluster = source.State.Checkpoint.Cluster
		b, err := v.OpenBucket(cluster.Archive.Location) // each time, so that changed credentials take effect
		report := archive.Failure(cluster, err)
		if more = false; err == nil {
			round, end := v.whileArchivedIn(ctx, cluster.Archive.Location)
			began := time.Now()
			report, more = uploader.Step(round, b, source)
			stands := v.addWitnesses(round, cluster, report, time.Since(began))
			if end(); !stands {
				more = false
				continue
			}
		}
		if reason := report.Problem.GetReason(); ctx.Err() != nil {
			return
		} else if reason != logged && reason != "" {
			log.Warn("the archive has a problem, which holds retention", "reason", reason, "error", report.Problem.Message)
		}
		logged = report.Problem.GetReason()
		more = v.reportArchive(ctx, report) && more
	}
}

// answerCalls tells a restore that cannot reach this cluster that it still works, until ctx ends.
// Every validator looks, since any but a majority may lack the bucket.
func (v *Service) answerCalls(ctx context.Context) {
	var manifest string
	for pause.For(ctx, archive.RoundEvery) {
		cluster, before := v.node.State.Cluster(), manifest
		if manifest = state.Archived(cluster).GetManifest(); manifest == "" || manifest != before { // uploads speak for themselves
			continue
		}
		looking, end := v.whileArchivedIn(ctx, cluster.Archive.Location)
		_ = archive.AnswerCall(looking, v.OpenBucket, cluster, func() bool { // the rounds report what is wrong with the bucket
			_, works := v.gate.Barrier(looking, dateWait)
			return works
		})
		end()
	}
}

// whileArchivedIn ends when another location is set, so that one which hangs does not hold up its successor.
func (v *Service) whileArchivedIn(ctx context.Context, location string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for pause.For(ctx, lookAtArchiveEvery) {
			if v.node.State.Cluster().GetArchive().GetLocation() != location {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// datedSource has a date only if the leader confirms it. A validator that is cut off still uploads what it has.
func (v *Service) datedSource(ctx context.Context) (source archive.Source, ok bool) {
	began := time.Now()
	_, confirmed := v.gate.Barrier(ctx, dateWait)
	view := v.archiveView(ctx)
	if view == nil {
		return source, false
	}
	if source = v.archiveSource(ctx, view); confirmed {
		source.AsOf = began
	}
	return source, true
}

func (v *Service) archiveSource(ctx context.Context, view *node.ArchiveView) archive.Source {
	return archive.Source{
		Log: view.Log, Index: view.Index, State: view.Snapshot, Applied: view.Applied, Commanded: view.Commanded,
		Start: view.Trim, Trim: view.Trim, TrimDue: view.TrimDue, CheckExpired: view.CheckExpired,
		Busy: view.Limiting, Taken: v.usage().Bytes, TimesThrough: v.TimesOfExactly,
		Pace: func(position uint64, bytes int) {
			_ = v.AwaitDisk(ctx, position)
			v.Sent(position, bytes)
		},
	}
}

func (v *Service) archiveView(ctx context.Context) (view *node.ArchiveView) {
	if v.node.State.Cluster().GetArchive() != nil {
		view, _ = call.Get(ctx, v.gate.Loop, v.node.ArchiveView)
	}
	return view
}

// reportArchive returns true once this validator has applied the report.
func (v *Service) reportArchive(ctx context.Context, report *wire.ArchiveReport) bool {
	if !state.IsNews(v.node.State.Cluster(), report) {
		return false
	}
	_, err := v.command(ctx, &wire.Command{ArchiveReport: report})
	_, current := v.gate.Barrier(ctx, readWait)
	return current && err == nil
}

func (v *Service) archiveStatus() *api.ArchiveStatus {
	cluster := v.node.State.Cluster()
	a, progress := cluster.GetArchive(), state.Witnessed(cluster)
	if a == nil {
		return nil
	}
	lag := v.archiveLag.Observe(time.Now(), v.Committed(), max(progress.GetPosition(), cluster.Trim.GetPosition()))
	return &api.ArchiveStatus{
		Location: a.Location, Encrypted: len(a.Recipients) > 0, Manifest: progress.GetManifest(),
		FirstPosition: state.OldestKept(cluster), Position: progress.GetPosition(), Uploader: progress.GetUploader(),
		LagSeconds: lag.Round(time.Millisecond).Seconds(), ScrubbedPosition: progress.GetScrubbed().GetPosition(),
		Problem: api.ArchiveProblem(a.Problem.GetReason()), Message: a.Problem.GetMessage(),
	}
}
