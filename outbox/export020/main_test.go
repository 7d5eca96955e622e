package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sample is a copy of a folder that release 0.2.0 wrote. Each transfer's reference is its state.
func sample(t *testing.T) (cfg outbox.Config, store string) {
	log, dir := fakelog.New(), t.TempDir()
	log.SetDown(true)
	must(t, os.CopyFS(dir, os.DirFS("../../test/formats/testdata/v2/outbox")))
	cfg = outbox.Config{Dir: dir, Key: fakelog.Key, Log: slog.New(slog.DiscardHandler)}
	cfg.Cluster.Transports = log.Cluster().Transports
	return cfg, filepath.Join(dir, "store")
}

func wantSample(t *testing.T, cfg outbox.Config, mayForget bool) {
	t.Helper()
	box, err := outbox.Open(cfg)
	must(t, err)
	defer box.Close()
	if box.Status().Forgot && mayForget {
		return
	}
	for reference, state := range map[string]outbox.State{"committed": outbox.Committed, "waiting": outbox.Waiting, "cancelled": outbox.Cancelling} {
		if transfer, err := box.Get(outbox.Name{Reference: reference, Created: time.Now()}); err != nil || transfer.State != state {
			t.Fatalf("the %s transfer is %+v, %v", reference, transfer, err)
		}
	}
}

func TestAnExportHandsTheFolderFromOneReleaseToTheOther(t *testing.T) {
	cfg, store := sample(t)
	for _, cfg.Init = range []bool{true, false} {
		if _, err := outbox.Open(cfg); !errors.Is(err, outbox.ErrNeedsExport) {
			t.Fatal("before the export, it opened with ", err)
		}
	}
	for range 2 {
		must(t, export(store))
		if old, err := open(store); err == nil {
			t.Fatal("release 0.2.0 could still open the store, and closed it with ", old.db.Close())
		}
		wantSample(t, cfg, false)
	}
}

func TestADamagedStoreIsNeverTakenForWhole(t *testing.T) {
	_, store := sample(t)
	files, err := os.ReadDir(store)
	must(t, err)
	for _, file := range files {
		for _, fromEnd := range []int{0, 3, 30, 100, 700} {
			t.Run(fmt.Sprint(file.Name(), "-", fromEnd), func(t *testing.T) {
				t.Parallel()
				cfg, store := sample(t)
				path := filepath.Join(store, file.Name())
				data, err := os.ReadFile(path)
				if must(t, err); fromEnd == 0 {
					must(t, os.Remove(path))
				} else if fromEnd <= len(data) {
					data[len(data)-fromEnd] ^= 1
					must(t, os.WriteFile(path, data, 0o600))
				}
				if export(store) == nil {
					wantSample(t, cfg, true)
				} else if _, err := outbox.Open(cfg); !errors.Is(err, outbox.ErrNeedsExport) {
					t.Fatal("the export failed, and then it opened with ", err)
				}
			})
		}
	}
}
