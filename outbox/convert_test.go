package outbox_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
	"github.com/weirlog/weir/outbox/internal/firststore"
)

// firstFolder is a copy of the sample that release 0.2.0 wrote. Each transfer's reference and payload are its state.
func firstFolder(t *testing.T) outbox.Config {
	log, dir := fakelog.New(), t.TempDir()
	log.SetDown(true)
	must(t, os.CopyFS(dir, os.DirFS("../test/formats/testdata/v2/outbox")))
	return outbox.Config{Dir: dir, Cluster: log.Cluster(), Key: fakelog.Key, Log: slog.New(slog.DiscardHandler)}
}

func wantSample(t *testing.T, box *outbox.Outbox) {
	t.Helper()
	for reference, state := range map[string]outbox.State{"committed": outbox.Committed, "waiting": outbox.Waiting, "cancelled": outbox.Cancelling} {
		if transfer, err := box.Get(named(reference)); err != nil || transfer.State != state {
			t.Fatalf("the %s transfer is %+v, %v", reference, transfer, err)
		}
	}
	if status := box.Status(); status.Waiting+status.Committed+status.Cancelling != 3 || status.Forgot {
		t.Fatalf("the status is %+v", status)
	}
}

func TestAConversionThatFailsAtAnyPointIsDoneAgain(t *testing.T) {
	t.Parallel()
	for n, converted := int64(1), false; !converted; n++ {
		var count atomic.Int64
		cfg := firstFolder(t)
		box, err := outbox.Open(around(cfg, func(_ string, operation func() error) error {
			if count.Add(1) >= n {
				return syscall.ENOSPC
			}
			return operation()
		}))
		if converted = err == nil; converted {
			_ = box.Close()
		}
		box, err = outbox.Open(cfg)
		must(t, err)
		wantSample(t, box)
		must(t, box.Close())
		if first, err := firststore.Open(filepath.Join(cfg.Dir, "store")); err == nil {
			t.Fatal("release 0.2.0 could open the new store, and closed it with ", first.Close())
		} else if !strings.Contains(err.Error(), "unknown format") {
			t.Fatal(err)
		}
	}
}

func TestADamagedStoreOfTheFirstFormatIsNeverTakenForWhole(t *testing.T) {
	t.Parallel()
	files, err := os.ReadDir(filepath.Join(firstFolder(t).Dir, "store"))
	must(t, err)
	for _, file := range files {
		for _, fromEnd := range []int{0, 3, 30, 100, 700} {
			t.Run(fmt.Sprint(file.Name(), "-", fromEnd), func(t *testing.T) {
				cfg := firstFolder(t)
				if path := filepath.Join(cfg.Dir, "store", file.Name()); fromEnd == 0 {
					must(t, os.Remove(path))
				} else {
					spoil(t, path, func(data []byte) int { return len(data) - fromEnd })
				}
				box, err := outbox.Open(cfg)
				if err != nil {
					if _, gone := os.Stat(filepath.Join(cfg.Dir, "store", firststore.Barrier)); !errors.Is(gone, os.ErrNotExist) {
						t.Fatal("it failed, and yet gave up the old files: ", err)
					}
					return
				}
				if !box.Status().Forgot {
					wantSample(t, box)
				}
				must(t, box.Close())
			})
		}
	}
}
