package server

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/marker"
	"github.com/weirlog/weir/internal/validator/confirm"
)

// TrustWarning is for a configuration with trust_own_disk.
const TrustWarning = "trust_own_disk is on, so a start on a snapshot of this disk can erase acknowledged writes"

const (
	checkMarkerEvery = 250 * time.Millisecond
	checkPeersEvery  = time.Second
	retryServedEvery = 10 * time.Second
)

// openMarker does without one on a host that has no place for it, which costs only time.
func (l *loop) openMarker(cfg *config.Validator, log *slog.Logger) (m *marker.Marker, release func() error, err error) {
	if l.machine.Marker != nil {
		return l.machine.Marker, func() error { return nil }, nil
	}
	file, err := marker.Open(cfg)
	closeFile := func() error { return nil }
	switch {
	case errors.Is(err, marker.ErrNoFolder):
		log.Warn("every restart will count as a reboot; set runtime_dir to a folder on tmpfs", "error", err)
		m = new(marker.Marker)
	case err != nil:
		return nil, nil, err
	default:
		m, closeFile = file.Marker, file.Close
		m.CheckMount(marker.MountOf(cfg.Data))
		go l.keepMarker(file, log)
	}
	served, err := marker.OpenServed(cfg.Data, m)
	if err = errors.Join(err, served.Share(cfg, m)); err != nil {
		log.Warn("cannot tell whether a restore has taken writes on this host", "error", err)
	}
	go l.keepServed(m, served, log)
	return m, func() error { return errors.Join(served.Save(m.Served()), closeFile()) }, nil
}

// keepServed writes off the loop, which must not wait for another disk.
func (l *loop) keepServed(m *marker.Marker, file *marker.ServedFiles, log *slog.Logger) {
	for wait := checkMarkerEvery; l.runsAfter(wait); {
		served, _ := call.Get(context.Background(), l.Queue, m.Served)
		err := file.Save(served)
		if err != nil && wait != retryServedEvery {
			log.Warn("after a reboot, this host will not know that this restore has taken writes; let the validator write that folder", "error", err)
		}
		if wait = checkMarkerEvery; err != nil {
			wait = retryServedEvery
		}
	}
}

// keepMarker guards against cleaners of temporary files. It works on the loop, which alone changes the marker.
func (l *loop) keepMarker(file *marker.File, log *slog.Logger) {
	failing := false
	for l.runsAfter(checkMarkerEvery) {
		call.Do(context.Background(), l.Queue, func() {
			deleted, err := file.Keep()
			if err != nil && !failing {
				log.Warn("the marker's file is gone, so the next restart will count as a reboot", "error", err)
			} else if err == nil && deleted {
				log.Warn("something deleted the marker's file, so it was made again; set runtime_dir to a folder that nothing cleans")
			}
			failing = err != nil
		})
	}
}

// watchPeers keeps the node up to date with the peers in its configuration, and with its certificate. A file that is being edited may be wrong for a moment.
func (l *loop) watchPeers(ctx context.Context, file string, log *slog.Logger) {
	const editTakes = 5 // checks
	failures := 0
	for l.runsAfter(checkPeersEvery) {
		if cfg, err := config.Load(file); err != nil {
			if failures++; failures == editTakes && file != "" {
				log.Warn("the configuration no longer loads, so changes to it have no effect and the next start will fail", "error", err)
			}
		} else {
			failures = 0
			dated := pki.Dated(cfg.PeerTLS)
			call.Do(ctx, l.Queue, func() {
				l.node.OnConfiguredPeers(cfg.Peers)
				l.node.OnCertificate(dated)
			})
		}
	}
}

// askArchive is node.Options.AskArchive.
func (l *loop) askArchive(ctx context.Context, cluster *wire.Cluster, log *slog.Logger) {
	committed, furthest, err := archive.LastCommitted(ctx, l.machine.OpenBucket, cluster)
	if err != nil {
		log.Warn("the archive cannot say whether the voters' disks are old", "error", err)
	}
	call.Do(ctx, l.Queue, func() { l.node.OnArchiveEnd(committed, furthest, err) })
}

func (l *loop) vouch(ctx context.Context, vouch *wire.Vouch) *wire.VouchAnswer {
	// A validator that is still opening its folder has no loop yet.
	ctx, cancel := context.WithTimeout(ctx, confirm.ReadWait)
	defer cancel()
	if answer, ok := call.Get(ctx, l.Queue, func() *wire.VouchAnswer { return l.node.Vouch(vouch) }); ok {
		return answer
	}
	return &wire.VouchAnswer{Waiting: "it is starting or stopping"}
}

func (l *loop) standing(ctx context.Context) wire.Standing {
	standing, _ := call.Ask(ctx, l.Queue, func(answer func(wire.Standing)) { l.node.Standing(answer) })
	return standing
}
