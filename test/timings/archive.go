package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/cluster"
)

const identityFile, recipientFile = "archive.key", "archive.pub"

// clusterOptions opens every port, and makes the archive's key in a folder.
func clusterOptions(dir string) (cluster.Options, error) {
	options := cluster.Options{GRPC: true, Kafka: true, ArchiveIdentity: filepath.Join(dir, identityFile)}
	secret, err := age.GenerateHybridIdentity()
	if err != nil {
		return options, err
	}
	if err := os.WriteFile(options.ArchiveIdentity, []byte(secret.String()), 0o600); err != nil {
		return options, err
	}
	return options, os.WriteFile(filepath.Join(dir, recipientFile), []byte(secret.Recipient().String()), 0o600)
}

// archive lists the operations on an encrypted folder, after which the validators hold nothing up to a position.
func (s *site) archive(ctx context.Context, small, large stretch, last uint64) []row {
	vault, identity := "file://"+s.path("vault"), s.path(identityFile)
	rare := search{name: "a gateway's " + load{rareRecords, small.bytes}.String(), from: 1, filter: api.Filter{Gateway: rareGateway}, records: rareRecords}
	rows := []row{s.lookup(small), s.read(small.first(100).whole()), s.read(small.whole()), s.read(large.whole()), s.read(rare), s.tail(small.whole())}
	for i := range rows {
		rows[i].operation += " from the archive"
	}
	return after(func() error { return s.archiveAndTrim(ctx, vault, last) }, slices.Concat(rows, []row{
		command("Verify that archive", ready(s.weir(1, "verify", vault, "--identity", identity))),
		command("Restore that archive", s.drill(vault, "--identity", identity)),
	}))
}

func (s *site) archiveAndTrim(ctx context.Context, vault string, last uint64) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	recipient, err := os.ReadFile(s.path(recipientFile))
	if err != nil {
		return err
	}
	if err := os.Mkdir(s.path("vault"), 0o700); err != nil {
		return err
	}
	s.archiving = true
	for _, step := range []job{
		s.weir(0, "archive", "set", vault, "--recipient", string(recipient)),
		s.weir(0, "archive", "status", "--wait", "5m"),
		s.weir(0, "trim", "--through", last, "--yes"),
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	for i := 0; i < s.Size(); pause.For(ctx, 20*time.Millisecond) {
		if status, err := s.Status(ctx, i); err != nil {
			return err
		} else if status.FirstPosition > last {
			i++
		}
	}
	return nil
}

// stopArchiving keeps uploads out of the later rows.
func (s *site) stopArchiving(ctx context.Context) error {
	if !s.archiving {
		return nil
	}
	return s.weir(0, "archive", "off", "--yes")(ctx)
}
