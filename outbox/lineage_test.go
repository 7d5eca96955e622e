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

func TestAnEmptyFolderInThePlaceOfAnotherPaysNothingTwice(t *testing.T) {
	move := func(s *shop) {
		must(s.t, s.Close())
		to := filepath.Join(s.t.TempDir(), "moved")
		must(s.t, os.Rename(s.cfg.Dir, to))
		s.cfg.Dir = to
		s.open()
	}
	for name, past := range map[string]func(*shop){
		"made there":  func(*shop) {},
		"moved there": func(s *shop) { s.commit("x"); move(s) },
		"moved there after many transfers": func(s *shop) {
			for i := range 50 {
				s.commit(fmt.Sprint(i))
			}
			move(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, outbox.Config{})
			past(s)
			s.commit("a")
			paid := len(s.log.Payloads())
			must(t, s.Close())
			must(t, os.Rename(s.cfg.Dir, filepath.Join(t.TempDir(), "unmounted")))
			must(t, os.Mkdir(s.cfg.Dir, 0o700))
			s.log.SetDown(true)
			s.open()
			s.put("a")
			s.log.SetDown(false)
			waitFor(t, "the notice or a commit", func() bool { return s.Status().Forgot || len(s.log.Payloads()) > paid })
			wantRefusal(t, outbox.Forgot)(s.Put("b", []byte("b")))
			if _, err := s.Cancel("a"); err != nil || len(s.log.Payloads()) != paid {
				t.Fatalf("cancelling the repeat gave %v, and the log holds %q", err, s.log.Payloads())
			}
		})
	}
}

// As on two machines that write as one gateway.
func TestASecondOutboxAtTheSamePathIsHeldOnceAndTheFirstNever(t *testing.T) {
	first, second := memdisk.New(), memdisk.New()
	s := newShop(t, outbox.Config{}.On(first))
	s.commit("a")
	must(t, s.Close())
	must(t, os.RemoveAll(s.cfg.Dir))
	s.cfg = s.cfg.On(second)
	s.open()
	waitFor(t, "the notice", func() bool { return s.Status().Forgot })
	must(t, second.Remove("OUTDATED"))
	for i, disk := range []*memdisk.Disk{second, first, second, first} {
		s.restartOn(disk)
		s.commit(fmt.Sprint(i))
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
