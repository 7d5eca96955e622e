// Package server is the shell around a node: its goroutines, sockets and files.
package server

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/server/cpu"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/labdisk"
	"github.com/weirlog/weir/internal/storage/marker"
)

// Release is the one that this source belongs to.
const Release = "0.6.0"

// Version is Release, unless the build or the program knows better.
var Version = Release

// closeWait is how long a stopping validator waits for its clients, and then for its disk.
const closeWait = 2 * time.Second

// Run serves until ctx ends or the validator fails. At the end of ctx it
// answers what it has accepted, and hands over if it leads.
func Run(ctx context.Context, cfg *config.Validator, log *slog.Logger) error {
	foundingToken, err := hex.DecodeString(cfg.FoundingTokenSHA256)
	if err != nil {
		return err
	}
	identities, err := archive.ReadIdentities(cfg.ArchiveIdentity)
	if err != nil {
		return fmt.Errorf("archive_identity %w", err)
	}
	dir, err := disk.OpenDir(cfg.Data)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := folder.CheckServable(dir); err != nil {
		return err
	}
	watched, err := disk.Watch(dir, holdsData)
	if err != nil {
		return err
	}
	defer watched.Close()
	l := newLoop()
	defer l.stop()
	mark, release, err := l.openMarker(cfg, log)
	if err != nil {
		return err
	}
	defer release() //nolint:errcheck // the marker is already complete
	if cfg.TrustOwnDisk {
		log.Warn(TrustWarning)
	}
	room, err := fitDescriptors(cfg, log)
	if err != nil {
		return err
	}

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
		Name: cfg.Name, Address: cfg.Listen.Peer, TLS: cfg.PeerTLS, Log: log, MaxHandshakes: room.Visitors,
		New: func() *wire.Message { return new(wire.Message) }, Vouch: l.vouch, Deliver: l.deliver, Standing: l.standing,
	})
	if err != nil {
		return err
	}
	defer l.links.Close()
	defer l.stop()
	l.links.SetPeers(cfg.Peers) // now, or while the folder is read, any process could pass for a peer

	v := &validator{loop: l, intake: intake, foundingToken: foundingToken, checks: checks}
	v.tokens.resume(stampPath(cfg))
	options := node.Options{
		Name: cfg.Name, Seeds: cfg.Peers, Regions: cfg.Regions, JoinEpoch: cfg.JoinEpoch, FoundingTokenSHA256: foundingToken, Version: Version, TargetDelay: cfg.TargetDelay,
		Disk: watched, Lost: watched.Lost, Host: l, Now: time.Now, Random: secureRandom(), Log: log,
		Wake: l.wake, WakeIngress: l.ingress.wake, Refresh: l.refresh, RunChecks: checks.Run, AwaitTurn: checks.AwaitTurn, CheckWait: checks.Wait, CoreWait: intake.Wait,
		Timings: v.stages.Note, AskArchive: func(cluster *wire.Cluster) { go l.askArchive(ctx, cluster, log) },
		Marker: mark, Mount: marker.MountOf(cfg.Data), TrustOwnDisk: cfg.TrustOwnDisk || cfg.Drill, // a drill takes no writes
		ClientPorts: &wire.ClientPorts{Http: cfg.Listen.HTTP, Grpc: cfg.Listen.GRPC, Kafka: cfg.Listen.Kafka, ArchiveKey: len(identities) > 0},
	}
	if cfg.Lab != nil {
		if err := v.addFaultHooks(cfg.Lab, &options); err != nil {
			return err
		}
	}
	options.LastRush = ReadRush(dir)
	if l.node, err = node.Open(options); err != nil {
		return err
	}
	v.Reader = l.node.Reader
	v.rationQuestions()
	v.readHistory(ctx, identities)
	go l.watchFolder(watched)
	go l.watchPeers(ctx, cfg.File, log)
	return v.serve(ctx, cfg, dir, room, log)
}

func (v *validator) serve(ctx context.Context, cfg *config.Validator, dir disk.FS, room limits.Descriptors, log *slog.Logger) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go v.tokens.keepStamped(ctx, stampPath(cfg))
	go v.confirmTokens(ctx)
	v.workers.Go(func() { v.timeLags(ctx) })
	if !cfg.Drill { // which must not take over the live cluster's archive
		v.workers.Go(func() { v.keepArchive(ctx, cfg.Name, log) })
	}
	looping, endLooping := context.WithCancel(context.WithoutCancel(ctx))
	var saving sync.WaitGroup
	saving.Go(func() { v.keepReports(looping, dir, log) })
	saving.Go(func() { v.keepRush(ctx, dir) })
	ports, err := openClientPorts(cfg, room, v, log, cancel)
	if err == nil {
		log.Info("serving", "validator", cfg.Name, "http", cfg.Listen.HTTP, "grpc", cfg.Listen.GRPC, "peer", cfg.Listen.Peer)
		err = v.run(ctx)
		v.links.Close() // so that peers need not wait to notice
		err = errors.Join(err, ports.close())
	}
	cancel()
	v.stop()
	endLooping()

	closed := make(chan error, 1)
	go func() {
		v.workers.Wait()
		err := v.node.SaveCommit()
		saving.Wait()
		closed <- errors.Join(err, v.node.Close())
	}()
	select {
	case closeErr := <-closed:
		return errors.Join(err, closeErr)
	case <-time.After(closeWait):
		return errors.Join(err, errors.New("the disk did not finish its work; the next start will recover"))
	}
}

// addFaultHooks puts the lab's disk under the node, where flow control cannot see it.
func (v *validator) addFaultHooks(lab *config.Lab, options *node.Options) error {
	slowed, err := labdisk.Wrap(options.Disk, lab.Journal)
	if err != nil {
		return err
	}
	var clock labClock
	options.TimeOfDay = clock.now
	v.setFaults = func(f api.Faults) {
		clock.set(f)
		slowed.Set(diskCondition(f))
		v.links.SetFaults(linkFaults(f))
	}
	v.setFaults(lab.Faults())
	v.labColdBytes = slowed.ColdBytes
	options.Disk, options.Lab, options.SegmentBytes, options.IndexSpan = slowed, true, lab.SegmentBytes, lab.IndexSpan
	return nil
}

func secureRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // it never fails
	return rand.New(rand.NewChaCha8(seed))
}
