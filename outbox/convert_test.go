package outbox_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/weirlog/weir/api"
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
	for _, state := range []outbox.State{outbox.Committed, outbox.Waiting, outbox.Cancelled} {
		if transfer, err := box.Get(string(state)); err != nil || transfer.State != state {
			t.Fatalf("the %s transfer is %+v, %v", state, transfer, err)
		}
	}
	if status := box.Status(); status.Waiting+status.Committed+status.Cancelled != 3 || status.Forgot {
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

func TestAConvertedFolderIsInDoubtLikeAnyCopy(t *testing.T) {
	t.Parallel()
	box, err := outbox.Open(firstFolder(t))
	must(t, err)
	defer box.Close()
	wantRefusal(t, outbox.AlreadySent)(box.Cancel(string(outbox.Waiting)))
	wantRefusal(t, outbox.Forgot)(box.Cancel("later"))
}

func TestAConvertedFolderTakesAnyLaterIDForItsOwn(t *testing.T) {
	t.Parallel()
	s := &shop{t: t, cfg: firstFolder(t)}
	s.open()
	held := s.Status()
	must(t, s.Close())
	s.log = fakelog.NewAs(held.LogID, held.Epoch)
	records := make([]api.Record, 100)
	for i := range records {
		records[i] = api.Record{Position: uint64(5001 + i), Gateway: fakelog.Key.Gateway, ID: api.ID{0xf0, 6: 0x70, 8: 0x80, 15: byte(i)}}
	}
	s.log.Replace(slices.Concat(make([]api.Record, 5000), records)) // so that they follow the sample's commit
	s.cfg.Cluster = s.log.Cluster()
	s.open()
	defer s.Close()
	if waitFor(t, "a verdict", func() bool { return s.Status().Forgot || s.Status().Waiting == 0 }); !s.Status().Forgot {
		t.Error("it has sent what waited")
	}
}
