// Package server is the shell around a node: its goroutines, sockets and files.
package server

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/server/cpu"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/labdisk"
	"github.com/weirlog/weir/internal/storage/marker"
	"github.com/weirlog/weir/internal/validator"
	"github.com/weirlog/weir/internal/validator/confirm"
)

// Release is the one that this source belongs to.
const Release = "0.7.0"

// Version is Release, unless the build or the program knows better.
var Version = Release

// closeWait is how long a stopping validator waits for its clients, and then for its disk.
const closeWait = 2 * time.Second

// Run serves until ctx ends or the validator fails. At the end of ctx it
// answers what it has accepted, and hands over if it leads.
func Run(ctx context.Context, cfg *config.Validator, log *slog.Logger) error {
	return Machine{OpenBucket: bucket.Open}.Run(ctx, cfg, log)
}

// Run is the package's, on this machine.
func (m Machine) Run(ctx context.Context, cfg *config.Validator, log *slog.Logger) error {
	start, err := prepare(cfg, log)
	if err != nil {
		return err
	}
	foundingToken, identities, room := start.foundingToken, start.identities, start.room
	dir, watched, err := m.openFolder(cfg.Data)
	if err != nil {
		return err
	}
	defer watched.Close()
	if err := folder.CheckServable(dir); err != nil {
		return err
	}
	l := newLoop()
	l.machine = m
	defer l.stop()
	mark, release, err := l.openMarker(cfg, log)
	if err != nil {
		return err
	}
	defer release() //nolint:errcheck // the marker is already complete

	checks, err := cpu.NewChecks()
	if err != nil {
		return err
	}
	defer checks.Close()
	intake, err := cpu.NewIntake()
	if err != nil {
		return err
	}
	defer intake.Close()

	l.links, err = transport.Listen(transport.Options[*wire.Message]{
		Name: cfg.Name, Address: cfg.Listen.Peer, TLS: cfg.PeerTLS, Network: m.Network, Log: log, MaxHandshakes: room.Visitors,
		New: func() *wire.Message { return new(wire.Message) }, Vouch: l.vouch, Deliver: l.deliver, Standing: l.standing,
	})
	if err != nil {
		return err
	}
	defer l.links.Close()
	defer l.stop()
	l.links.SetPeers(cfg.Peers) // now, or while the folder is read, any process could pass for a peer

	var stages metrics.Stages
	serving := validator.Options{
		Turning: l.Healthy, Checks: checks, OpenBucket: m.OpenBucket, Identities: identities, FoundingTokenSHA256: foundingToken, OutboxTurn: api.TurnLength,
	}
	options := node.Options{
		Name: cfg.Name, Seeds: cfg.Peers, Regions: cfg.Regions, JoinEpoch: cfg.JoinEpoch, FoundingTokenSHA256: foundingToken, Version: Version, TargetDelay: cfg.TargetDelay,
		Disk: watched, Lost: watched.Lost, Host: l, Now: time.Now, Random: secureRandom(), Log: log,
		Wake: l.wake, WakeIngress: l.ingress.wake, Refresh: l.refresh, RunChecks: checks.Run, AwaitTurn: checks.AwaitTurn, CheckWait: checks.Wait, CoreWait: intake.Wait,
		Timings: stages.Note, AskArchive: func(cluster *wire.Cluster) { go l.askArchive(ctx, cluster, log) },
		Marker: mark, HostID: marker.HostOf(cfg), Uptime: m.uptime, TrustOwnDisk: cfg.TrustOwnDisk || cfg.Drill, // a drill takes no writes
		ClockSettled: m.uptime() >= clockSettles,
		ClientPorts:  &wire.ClientPorts{Http: cfg.Listen.HTTP, Grpc: cfg.Listen.GRPC, Kafka: cfg.Listen.Kafka, ArchiveKey: len(identities) > 0},
	}
	if cfg.Lab != nil {
		if err := l.addFaultHooks(cfg.Lab, &options, &serving); err != nil {
			return err
		}
	}
	options.LastRush = ReadRush(dir)
	if l.node, err = node.Open(options); err != nil {
		return err
	}
	l.gate = &confirm.Gate{Node: l.node, Loop: l.Queue, Recalled: l.recalled, Ready: l.ready, Removed: l.removed.Load, Displaced: l.links.Displaced}
	resumeTokens(&l.gate.Tokens, stampPath(cfg))
	go l.watchFolder(watched)
	go l.watchPeers(ctx, cfg.File, log)
	return l.serve(ctx, cfg, dir, front{validator.New(ctx, l.gate, serving), m, intake, &stages, room}, log)
}

func (l *loop) serve(ctx context.Context, cfg *config.Validator, dir disk.FS, f front, log *slog.Logger) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go keepStamped(ctx, &l.gate.Tokens, stampPath(cfg))
	go l.gate.KeepTokensConfirmed(ctx)
	l.workers.Go(func() { f.core.DealRecords(ctx) })
	l.workers.Go(func() { f.core.TimeLags(ctx) })
	if !cfg.Drill { // which must not take over the live cluster's archive
		l.workers.Go(func() { f.core.KeepArchive(ctx, cfg.Name, log) })
	}
	looping, endLooping := context.WithCancel(context.WithoutCancel(ctx))
	var saving sync.WaitGroup
	saving.Go(func() { l.keepReports(looping, dir, log) })
	saving.Go(func() { l.keepRush(ctx, dir) })
	ports, err := f.open(cfg, log, cancel)
	if err == nil {
		log.Info("serving", "validator", cfg.Name, "http", cfg.Listen.HTTP, "grpc", cfg.Listen.GRPC, "peer", cfg.Listen.Peer)
		err = l.run(ctx)
		l.links.Close() // so that peers need not wait to notice
		err = errors.Join(err, ports.close())
	}
	cancel()
	l.stop()
	endLooping()

	closed := make(chan error, 1)
	go func() {
		l.workers.Wait()
		err := l.node.SaveCommit()
		saving.Wait()
		closed <- errors.Join(err, l.node.Close())
	}()
	select {
	case closeErr := <-closed:
		return errors.Join(err, closeErr)
	case <-time.After(closeWait):
		return errors.Join(err, errors.New("the disk did not finish its work; the next start will recover"))
	}
}

// addFaultHooks puts the lab's disk under the node, where flow control cannot see it.
func (l *loop) addFaultHooks(lab *config.Lab, options *node.Options, serving *validator.Options) error {
	slowed, err := labdisk.Wrap(options.Disk, lab.Journal)
	if err != nil {
		return err
	}
	var clock labClock
	options.TimeOfDay = clock.now
	serving.LabFaults = func(f api.Faults) {
		clock.set(f)
		slowed.Set(diskCondition(f))
		l.links.SetFaults(linkFaults(f))
	}
	serving.LabFaults(lab.Faults())
	serving.LabColdBytes, serving.OutboxTurn = slowed.ColdBytes, cmp.Or(lab.OutboxTurn, serving.OutboxTurn)
	options.Disk, options.Lab, options.SegmentBytes, options.IndexSpan = slowed, true, lab.SegmentBytes, lab.IndexSpan
	return nil
}

func secureRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // it never fails
	return rand.New(rand.NewChaCha8(seed))
}
