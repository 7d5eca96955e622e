package outbox_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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

func TestAnOldCopyOfTheFolderPaysNothingTwice(t *testing.T) {
	t.Parallel()
	for name, copyOf := range map[string]func(*memdisk.Disk) *memdisk.Disk{"of its files": (*memdisk.Disk).Copy, "of its disk": (*memdisk.Disk).Clone} {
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

func TestAnOldCopyFindsTheIDsThatWereRenewedSince(t *testing.T) {
	disk, old := memdisk.New(), memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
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

func TestACopyCallsNoReferenceUnknownUntilTheLogHasVouchedForIt(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("a")
	must(t, s.Close())
	s.log.SetDown(true)
	s.restartOn(disk.Copy())
	wantRefusal(t, outbox.Forgot)(s.Get("b"))
	wantRefusal(t, outbox.Forgot)(s.Cancel("b"))
	s.log.SetDown(false)
	s.commit("c")
	wantRefusal(t, api.NotFound)(s.Cancel("b"))
}

func TestAMovedFolderGoesOnBesideAnotherOutboxOfItsGateway(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("a")
	must(t, s.Close())
	other := shop{t: t, log: s.log, cfg: s.cfg.On(memdisk.New())}
	other.cfg.Dir = t.TempDir()
	must(t, other.cfg.Create())
	other.open()
	defer other.Close()
	other.commit("b", "c")
	s.restartOn(disk.Copy())
	s.commit("d")
}

// lookupsBlocked is a log behind a proxy that passes no lookup.
type lookupsBlocked struct{ client.Transport }

func (lookupsBlocked) LookupOwn(context.Context, api.OwnLookup) (api.Record, uint64, error) {
	return api.Record{}, 0, fmt.Errorf("%w: 403 Forbidden", client.ErrUnreachable)
}

func TestAProxyThatPassesNoLookupHoldsOnlyACopy(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("a")
	s.cfg.Cluster = client.Config{Transports: []client.Transport{lookupsBlocked{s.cfg.Cluster.Transports[0]}}, Timeout: 20 * time.Millisecond}
	s.restartOn(disk)
	s.commit("b")
	must(t, s.Close())
	s.restartOn(disk.Copy())
	s.put("c")
	waitFor(t, "the problem", func() bool { return strings.Contains(fmt.Sprint(s.Status().Problems), "403") })
	s.wantLog("a", "b")
}
