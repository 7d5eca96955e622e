package validator

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	// An uploader waits for witnesses as long as its round took, and at least leastWitnessWait.
	leastWitnessWait = 5 * time.Second
	// A validator that the others outrun may still be looking for earlier manifests.
	looksAtOnce, longestLook = 16, time.Minute
)

// lookForPeers answers uploaders that ask whether this validator finds their manifests, until ctx ends.
func (v *Service) lookForPeers(ctx context.Context) {
	places := semaphore.NewWeighted(looksAtOnce)
	call.Do(ctx, v.gate.Loop, func() {
		v.node.LookForManifests(func(manifest string, answer func(found bool)) {
			setting := v.node.State.Cluster().GetArchive()
			if setting == nil || !places.TryAcquire(1) {
				answer(false)
				return
			}
			go func() {
				defer places.Release(1)
				looking, cancel := context.WithTimeout(ctx, longestLook)
				defer cancel()
				err := archive.Look(looking, v.OpenBucket, setting.Location, manifest)
				call.Do(ctx, v.gate.Loop, func() { answer(err == nil) })
			}()
		})
	})
}

// addWitnesses has a report say who finds its manifest. If too few do, the log relies on none of it until more have looked.
// The report does not stand if the uploader then misses the manifest too. The fault is the bucket's, and the next round will name it.
func (v *Service) addWitnesses(ctx context.Context, cluster *wire.Cluster, report *wire.ArchiveReport, roundTook time.Duration) (stands bool) {
	if !state.NeedsWitnesses(cluster, report.Progress) {
		return true
	}
	waiting, cancel := context.WithTimeout(ctx, max(roundTook, leastWitnessWait))
	defer cancel()
	self := []string{report.Progress.Uploader}
	found, ok := call.Ask(waiting, v.gate.Loop, func(answer func([]string)) {
		found, answered := slices.Clone(self), false
		hear := func(peer string, finds, last bool) {
			if answered {
				return
			} else if finds {
				found = append(found, peer)
			}
			if answered = last || state.AreMostValidators(cluster, found); answered {
				answer(found)
			}
		}
		if !v.node.AskForManifest(report.Progress.Manifest, hear) {
			answer(found)
		}
	})
	if report.FoundBy = found; !ok {
		report.FoundBy = self
	}
	return state.AreMostValidators(cluster, report.FoundBy) || archive.Look(ctx, v.OpenBucket, cluster.Archive.Location, report.Progress.Manifest) == nil
}
