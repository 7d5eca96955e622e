package server

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/storage/marker"
)

// TrustWarning is for a configuration with trust_own_disk.
const TrustWarning = "trust_own_disk is on, so a start on a snapshot of this disk can erase acknowledged writes"

const (
	checkMarkerEvery = 250 * time.Millisecond
	checkPeersEvery  = time.Second
	retryServedEvery = 10 * time.Second
)

var errUnproved = hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator has yet to prove that its disk is not an old snapshot; ask another")

// openMarker does without one on a host that has no place for it, which costs only time.
func (l *loop) openMarker(cfg *config.Validator, log *slog.Logger) (m *marker.Marker, release func() error, err error) {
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
		go l.keepMarker(file, log)
	}
	served, err := marker.OpenServed(cfg.Data, m)
	if err != nil {
		log.Warn("cannot tell whether a restore has taken writes on this host", "error", err)
	}
	go l.keepServed(m, served, log)
	return m, func() error { return errors.Join(served.Save(m.Served()), closeFile()) }, nil
}

// keepServed writes off the loop, which must not wait for another disk.
func (l *loop) keepServed(m *marker.Marker, file *marker.ServedFile, log *slog.Logger) {
	for wait := checkMarkerEvery; ; {
		select {
		case <-l.stopped:
			return
		case <-time.After(wait):
		}
		served, _ := ask(context.Background(), l, func(answer func(marker.History)) { answer(m.Served()) })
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
	for {
		select {
		case <-l.stopped:
			return
		case <-time.After(checkMarkerEvery):
		}
		ask(context.Background(), l, func(done func(struct{})) {
			deleted, err := file.Keep()
			if err != nil && !failing {
				log.Warn("the marker's file is gone, so the next restart will count as a reboot", "error", err)
			} else if err == nil && deleted {
				log.Warn("something deleted the marker's file, so it was made again; set runtime_dir to a folder that nothing cleans")
			}
			failing = err != nil
			done(struct{}{})
		})
	}
}

// watchPeers keeps the node up to date with the peers in its configuration. A file that is being edited may be wrong for a moment.
func (l *loop) watchPeers(ctx context.Context, file string, log *slog.Logger) {
	const editTakes = 5 // checks
	failures := 0
	for {
		select {
		case <-l.stopped:
			return
		case <-time.After(checkPeersEvery):
		}
		if cfg, err := config.Load(file); err != nil {
			if failures++; failures == editTakes && file != "" {
				log.Warn("the configuration no longer loads, so changes to it have no effect and the next start will fail", "error", err)
			}
		} else {
			failures = 0
			ask(ctx, l, func(done func(struct{})) {
				l.node.OnConfiguredPeers(cfg.Peers)
				done(struct{}{})
			})
		}
	}
}

// askArchive is node.Options.AskArchive.
func (l *loop) askArchive(ctx context.Context, cluster *wire.Cluster, log *slog.Logger) {
	committed, furthest, err := archive.LastCommitted(ctx, cluster)
	if err != nil {
		log.Warn("the archive cannot say whether the voters' disks are old", "error", err)
	}
	ask(ctx, l, func(done func(struct{})) {
		l.node.OnArchiveEnd(committed, furthest, err)
		done(struct{}{})
	})
}

func (l *loop) vouch(ctx context.Context, vouch *wire.Vouch) *wire.VouchAnswer {
	// A validator that is still opening its folder has no loop yet.
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if answer, ok := ask(ctx, l, func(answer func(*wire.VouchAnswer)) { answer(l.node.Vouch(vouch)) }); ok {
		return answer
	}
	return &wire.VouchAnswer{Waiting: "it is starting or stopping"}
}
