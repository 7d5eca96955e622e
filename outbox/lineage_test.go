package outbox_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
)

func (s *shop) restartOn(disk *memdisk.Disk) {
	must(s.t, s.Close())
	s.cfg = s.cfg.On(disk)
	s.open()
}

// awaitCheck returns once the log has vouched for the folder.
func (s *shop) awaitCheck() {
	waitFor(s.t, "the check of the folder", func() bool {
		_, err := s.Get("unknown")
		return client.HasReason(err, api.NotFound)
	})
}

var copies = map[string]func(*memdisk.Disk) *memdisk.Disk{"of its files": (*memdisk.Disk).Copy, "of its disk": (*memdisk.Disk).Clone}

func TestAnOldCopyOfTheFolderPaysNothingTwice(t *testing.T) {
	t.Parallel()
	for name, copyOf := range copies {
		t.Run(name, func(t *testing.T) {
			disk, old := memdisk.New(), memdisk.New()
			s := newShop(t, outbox.Config{}.On(disk))
			s.commit("a")
			must(t, s.Still(func() { old = copyOf(disk) }))
			s.commit("b")

			s.log.SetDown(true)
			s.restartOn(old)
			s.put("b", "c")
			s.restartOn(old) // with its own IDs now above the original's
			s.log.SetDown(false)
			waitFor(t, "the notice", func() bool { return s.Status().Forgot })
			s.restartOn(old)
			wantRefusal(t, outbox.Forgot)(s.Put("d", []byte("d")))
			if transfer, err := s.Cancel("b"); err != nil || len(s.log.Payloads()) != 2 {
				t.Fatalf("the repeat is %+v, %v, and the log holds %q", transfer, err, s.log.Payloads())
			}
			must(t, old.Remove("OUTDATED"))
			s.await("c", outbox.Committed)
			s.restartOn(old)
			s.commit("d")
			if got := s.log.Payloads(); len(got) != 4 {
				t.Errorf("the log holds %q", got)
			}
		})
	}
}

func TestAnEmptyOrMissingFolderDoesNotOpen(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.commit("a")
	must(t, s.Close())
	empty := t.TempDir()
	for _, s.cfg.Dir = range []string{empty, filepath.Join(empty, "missing")} {
		if _, err := outbox.Open(s.cfg); err == nil || !strings.Contains(err.Error(), "weir outbox init") {
			t.Fatalf("it opened with %v", err)
		}
	}
	if left, err := os.ReadDir(empty); err != nil || len(left) > 0 {
		t.Errorf("it has left %v, %v", left, err)
	}
}

func TestAnEmptyFolderInThePlaceOfAnotherPaysNothingTwice(t *testing.T) {
	t.Parallel()
	for name, transfers := range map[string]int{"made there": -1, "moved there": 1, "moved there after many transfers": 50} {
		t.Run(name, func(t *testing.T) {
			beneath := t.TempDir()
			must(t, outbox.Create(beneath))
			s := newShop(t, outbox.Config{})
			for i := range transfers {
				s.commit(fmt.Sprint(i))
			}
			if must(t, s.Close()); transfers >= 0 {
				to := filepath.Join(t.TempDir(), "moved")
				must(t, os.Rename(s.cfg.Dir, to))
				s.cfg.Dir = to
			}
			s.open()
			s.commit("a")
			paid := len(s.log.Payloads())
			must(t, s.Close())
			must(t, os.Rename(s.cfg.Dir, filepath.Join(t.TempDir(), "unmounted")))
			must(t, os.Mkdir(s.cfg.Dir, 0o700))
			if _, err := outbox.Open(s.cfg); err == nil {
				t.Fatal("it has opened a bare mount point")
			}

			// Somebody had made an outbox there before the disk was mounted.
			must(t, errors.Join(os.Remove(s.cfg.Dir), os.Rename(beneath, s.cfg.Dir)))
			s.log.SetDown(true)
			s.open()
			s.put("a")
			s.wantHeld()
			wantRefusal(t, outbox.Forgot)(s.Put("b", []byte("b")))
			if _, err := s.Cancel("a"); err != nil || len(s.log.Payloads()) != paid {
				t.Fatalf("cancelling the repeat gave %v, and the log holds %q", err, s.log.Payloads())
			}
		})
	}
}

func TestAnOldCopyFindsTheIDsThatWereRenewedSince(t *testing.T) {
	disk, old := memdisk.New(), memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.awaitCheck()
	s.log.SetDown(true)
	s.put("a")
	must(t, s.Still(func() { old = disk.Clone() }))
	s.forgetAll()
	s.log.SetDown(false)
	s.drain()
	s.log.Judge(nil)
	s.commit("b")

	s.restartOn(old)
	waitFor(t, "the notice", func() bool { return s.Status().Forgot })
	must(t, old.Remove("OUTDATED"))
	if s.await("a", outbox.Committed).Position != 1 {
		t.Errorf("the log holds %q", s.log.Payloads())
	}
}

func TestACopyCannotCancelWhatTheOriginalMayHaveSent(t *testing.T) {
	disk, old := memdisk.New(), memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.awaitCheck()
	s.log.SetDown(true)
	s.put("a")
	must(t, s.Still(func() { old = disk.Copy() }))
	s.log.SetDown(false)
	s.drain()
	s.log.SetDown(true)
	s.restartOn(old)
	wantRefusal(t, outbox.AlreadySent)(s.Cancel("a"))
	s.log.SetDown(false)
	s.wantLog("a")
}

func TestNoStartCallsAReferenceUnknownUntilTheLogHasVouchedForIt(t *testing.T) {
	t.Parallel()
	for name, copyOf := range copies {
		t.Run(name, func(t *testing.T) {
			disk := memdisk.New()
			s := newShop(t, outbox.Config{}.On(disk))
			s.commit("a")
			must(t, s.Close())
			s.log.SetDown(true)
			s.restartOn(copyOf(disk))
			wantRefusal(t, outbox.Forgot)(s.Get("b"))
			wantRefusal(t, outbox.Forgot)(s.Cancel("b"))
			s.log.SetDown(false)
			s.commit("c")
			wantRefusal(t, api.NotFound)(s.Cancel("b"))
		})
	}
}

func TestASnapshotDoubtsWhatItsOriginalHasSentSince(t *testing.T) {
	t.Parallel()
	for _, checked := range []bool{true, false} {
		t.Run(fmt.Sprint("checked=", checked), func(t *testing.T) {
			disk := memdisk.New()
			s := newShop(t, outbox.Config{}.On(disk))
			s.awaitCheck()
			if s.log.SetDown(true); !checked {
				s.restartOn(disk)
			}
			s.put("a")
			must(t, s.Close())
			old := disk.Clone()
			s.log.SetDown(false)
			s.open()
			s.drain()

			s.log.HideLater()
			s.forgetAll()
			if s.restartOn(old); !checked {
				waitFor(t, "the notice", func() bool { return s.Status().Forgot })
				must(t, old.Remove("OUTDATED"))
			}
			if s.drain(); len(s.log.Payloads()) != 1 {
				t.Errorf("the log holds %q", s.log.Payloads())
			}
		})
	}
}

// beside opens a second outbox of the same gateway.
func (s *shop) beside() *shop {
	other := &shop{t: s.t, log: s.log, cfg: s.cfg.On(memdisk.New())}
	other.cfg.Dir = s.t.TempDir()
	time.Sleep(2 * time.Millisecond) // so that it is made after every ID so far
	must(s.t, other.cfg.Create())
	other.open()
	other.awaitCheck()
	s.t.Cleanup(func() { _ = other.Close() })
	return other
}

func TestAnotherWriterHidesNoOldCopy(t *testing.T) {
	t.Parallel()
	for name, hide := range map[string]func(s *shop){
		"by its many IDs": func(s *shop) { other := s.beside(); other.putMany(1100); other.drain(); s.commit("b") },
		"under a trim":    func(s *shop) { s.commit("b"); s.beside().commit("other"); s.log.HideLater() },
	} {
		t.Run(name, func(t *testing.T) {
			disk, old := memdisk.New(), memdisk.New()
			s := newShop(t, outbox.Config{}.On(disk))
			s.commit("a")
			must(t, s.Still(func() { old = disk.Clone() }))
			hide(s)
			paid := len(s.log.Payloads())
			s.log.SetDown(true)
			s.restartOn(old)
			s.put("b")
			s.log.SetDown(false)
			if waitFor(t, "a verdict", func() bool { return s.Status().Forgot || s.Status().Waiting == 0 }); len(s.log.Payloads()) != paid {
				t.Error("it has paid twice")
			}
		})
	}
}

func TestWhatOthersWroteWhileAnOutboxRanOrBeforeItWasMadeMayBeTrimmed(t *testing.T) {
	s := newShop(t, outbox.Config{}.On(memdisk.New()))
	s.commit("a")
	s.log.HideLater()
	time.Sleep(2 * time.Millisecond) // IDs are dated to the millisecond
	s.beside().commit("b")
	s.log.HideLater()
	time.Sleep(2 * time.Millisecond)
	must(t, s.Close())
	s.open()
	s.commit("c")
}

func TestAMovedFolderGoesOnBesideAnotherOutboxOfItsGateway(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("a")
	must(t, s.Close())
	s.beside().commit("b", "c")
	s.restartOn(disk.Copy())
	s.commit("d")
}

// lookupsFail is a log whose lookups get no complete answer while a switch is set.
type lookupsFail struct {
	client.Transport
	failing *atomic.Bool
	with    error
}

func (l lookupsFail) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	if l.failing.Load() {
		return api.Record{}, 0, l.with
	}
	return l.Transport.LookupOwn(ctx, request)
}

func TestNothingIsSentUntilAValidatorHasAnswered(t *testing.T) {
	t.Parallel()
	for said, failure := range map[string]error{
		"403":      fmt.Errorf("%w: 403 Forbidden", client.ErrUnreachable),
		"deadline": context.DeadlineExceeded,
		"no such":  api.Errorf(api.UnknownGateway, "no such gateway"),
		"forged":   api.Errorf(api.BadSignature, "forged"),
		"too old":  api.Errorf(api.UpgradeNeeded, "too old"),
	} {
		t.Run(said, func(t *testing.T) {
			var failing atomic.Bool
			disk, old := memdisk.New(), memdisk.New()
			s := newShop(t, outbox.Config{}.On(disk))
			s.commit("a")
			must(t, s.Still(func() { old = disk.Clone() }))
			s.commit("b")
			failing.Store(true)
			s.cfg.Cluster = client.Config{Transports: []client.Transport{lookupsFail{s.cfg.Cluster.Transports[0], &failing, failure}}, Timeout: 20 * time.Millisecond}
			s.restartOn(old)
			s.put("b")
			waitFor(t, "the problem", func() bool {
				return strings.Contains(fmt.Sprint(s.Status().Problems), said) || s.Status().Waiting == 0
			})
			failing.Store(false)
			if waitFor(t, "a verdict", func() bool { return s.Status().Forgot || s.Status().Waiting == 0 }); len(s.log.Payloads()) != 2 {
				t.Errorf("the log holds %q", s.log.Payloads())
			}
		})
	}
}

func TestAProxyThatPassesNoLookupHoldsOnlyAnOutboxThatHasStartedSince(t *testing.T) {
	t.Parallel()
	for name, copyOf := range copies {
		t.Run(name, func(t *testing.T) {
			var failing atomic.Bool
			disk := memdisk.New()
			s := newShop(t, outbox.Config{CheckEvery: time.Millisecond}.On(disk))
			blocked := lookupsFail{s.cfg.Cluster.Transports[0], &failing, fmt.Errorf("%w: 403 Forbidden", client.ErrUnreachable)}
			s.cfg.Cluster = client.Config{Transports: []client.Transport{blocked}, Timeout: 20 * time.Millisecond}
			s.restart()
			s.commit("a")
			failing.Store(true)
			s.commit("b")
			must(t, s.Close())
			s.restartOn(copyOf(disk))
			s.put("c")
			waitFor(t, "the problem", func() bool { return strings.Contains(fmt.Sprint(s.Status().Problems), "403") })
			s.wantLog("a", "b")
			failing.Store(false)
			s.drain()
			s.wantLog("a", "b", "c")
		})
	}
}
