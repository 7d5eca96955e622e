package outbox_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

var (
	places    = flag.Int64("places", 8, "at how many places to spoil each file, beside its ends")
	hangAfter = flag.Duration("hang-after", patience, "how long the tests of faults wait before they call it a hang")
)

// ledger is a merchant's own account of what its outbox has told it.
type ledger struct {
	t   *testing.T
	log *fakelog.Log
	cfg outbox.Config
	// ids has the accepted transfers. Those whose cancelling got no answer are left out.
	ids map[string]api.ID
	// cancelled has those that were cancelled in a run which never reached the log.
	cancelled map[string]bool
}

func newLedger(t *testing.T) *ledger {
	l := &ledger{t: t, log: fakelog.New(), ids: map[string]api.ID{}, cancelled: map[string]bool{}}
	l.cfg = outbox.Config{Dir: t.TempDir(), Cluster: l.log.Cluster(), Key: fakelog.Key, Log: slog.New(slog.DiscardHandler)}.Small()
	return l
}

func payloadOf(reference string) []byte { return fmt.Appendf(nil, "%-100s", reference) }

// inTime fails the test if work hangs.
func (l *ledger) inTime(what string, work func()) {
	done := make(chan struct{})
	go func() { defer close(done); work() }()
	select {
	case <-done:
	case <-time.After(*hangAfter):
		l.t.Fatal("HANG:", what)
	}
}

func settled(box *outbox.Outbox) bool {
	select {
	case <-box.Done():
		return true
	default:
		return box.Status().Waiting+box.Status().Cancelling == 0
	}
}

func (l *ledger) drain(box *outbox.Outbox) {
	for deadline := time.Now().Add(*hangAfter); !settled(box); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatalf("STRANDED: %+v", box.Status())
		}
	}
}

// trade is one run of the outbox, which takes n transfers and cancels some if the log is down.
// It stops at the first error. The caller closes the outbox, unless that is nil.
func (l *ledger) trade(cfg outbox.Config, name string, n int, down bool) (box *outbox.Outbox, err error) {
	l.log.SetDown(down)
	l.inTime("taking transfers", func() {
		box, err = outbox.Open(cfg)
		for i := 0; i < n && err == nil; i++ {
			var transfer outbox.Transfer
			reference := fmt.Sprint(name, "-", i)
			if transfer, err = box.Put(named(reference), payloadOf(reference)); err != nil {
				return
			}
			if !down || i%10 != 9 {
				l.ids[reference] = transfer.ID
			} else if _, err = box.Cancel(named(reference)); err == nil {
				l.cancelled[reference] = true
			}
		}
	})
	if err == nil && !down {
		l.drain(box)
	}
	return box, err
}

func (l *ledger) close(box *outbox.Outbox) (err error) {
	if box != nil {
		l.inTime("closing", func() { err = box.Close() })
	}
	return err
}

// audit opens the folder, and fails unless each transfer gets into the log once. The merchant
// repeats them all. It returns how many the outbox had named as lost.
func (l *ledger) audit() int {
	l.log.SetDown(false)
	var (
		box *outbox.Outbox
		err error
	)
	if len(l.ids) == 0 { // a fault may have cut its creation short
		if err := l.cfg.Create(); !errors.Is(err, outbox.ErrExists) {
			must(l.t, err)
		}
	}
	if l.inTime("opening", func() { box, err = outbox.Open(l.cfg) }); err != nil {
		l.t.Fatal("STRANDED: ", err)
	}
	defer l.close(box)
	l.drain(box)
	lost, err := box.List(outbox.Lost, "")
	if err != nil {
		l.t.Fatal("STRANDED: ", err)
	}
	sent := strings.Join(l.log.Payloads(), "")
	for reference := range l.ids {
		if !strings.Contains(sent, reference+" ") && !slices.ContainsFunc(lost, func(t outbox.Transfer) bool { return t.Reference == reference }) {
			l.t.Fatalf("SILENT: %s is neither sent nor named", reference)
		}
	}
	for reference, id := range l.ids {
		if transfer, _ := box.Get(named(reference)); transfer.ID != id || transfer.AcceptedAt.IsZero() {
			l.t.Fatalf("SILENT: %s has been forgotten", reference)
		} else if _, err := box.Put(named(reference), payloadOf(reference)); err != nil {
			l.t.Fatal("STRANDED: ", err)
		}
	}
	l.drain(box)
	times := map[string]int{}
	for _, payload := range l.log.Payloads() {
		reference := strings.TrimSpace(payload)
		if times[reference]++; times[reference] > 1 || l.cancelled[reference] || payload != string(payloadOf(reference)) {
			l.t.Fatalf("SILENT: the log should not hold %q", payload)
		}
	}
	for reference := range l.ids {
		if times[reference] == 0 {
			l.t.Fatalf("STRANDED: %s is not in the log", reference)
		}
	}
	return len(lost)
}

// history runs the outbox three times, and returns it open, with transfers in every state.
func (l *ledger) history(cfg outbox.Config, n int) (box *outbox.Outbox, err error) {
	err = cfg.Create()
	for run := 0; run < 3 && err == nil; run++ {
		if err = l.close(box); err != nil {
			return nil, err
		}
		box, err = l.trade(cfg, fmt.Sprint("run", run), n, run > 0)
	}
	return box, err
}

// harms returns the ways to spoil a file, by name.
func harms(name string, data []byte) map[string]func(*memdisk.Disk) error {
	all := map[string]func(*memdisk.Disk) error{"deleted": func(d *memdisk.Disk) error { return d.Remove(name) }}
	size := int64(len(data))
	if size == 0 {
		return all
	}
	all["halved"] = func(d *memdisk.Disk) error { return mirror.WriteOne(d, name, data[:size/2]) }
	all["zeroed"] = func(d *memdisk.Disk) error { return mirror.WriteOne(d, name, make([]byte, size)) }
	all["bad-sector"] = func(d *memdisk.Disk) error { return d.SpoilSector(name, size-1) }
	offsets := []int64{0, max(size-20, 0), size - 1}
	for i := range *places {
		offsets = append(offsets, size*(i+1)/(*places+1))
	}
	for _, offset := range offsets {
		all[fmt.Sprint("flip-", offset)] = func(d *memdisk.Disk) error { return d.FlipByte(name, offset, 1<<(offset%8)) }
	}
	return all
}

// afterAKill returns a ledger whose folder is as a kill leaves it.
func afterAKill(t *testing.T) *ledger {
	l := newLedger(t)
	box, err := l.history(l.cfg, 28)
	must(t, err)
	image := t.TempDir()
	must(t, box.Still(func() { err = os.CopyFS(image, os.DirFS(l.cfg.Dir)) }))
	must(t, errors.Join(err, box.Close()))
	l.cfg.Dir = image
	return l
}

func TestWhicheverFileIsSpoiltWhatIsIntactIsSentAndTheRestIsNamed(t *testing.T) {
	t.Parallel()
	whole, disk := newLedger(t), memdisk.New()
	box, err := whole.history(whole.cfg.On(disk), 28)
	must(t, err)
	must(t, errors.Join(box.Still(func() { disk = disk.Clone() }), box.Close()))
	files, err := disk.List()
	must(t, err)
	for _, file := range files {
		data, err := mirror.ReadOne(disk, file)
		must(t, err)
		for name, harm := range harms(file, data) {
			t.Run(file+"-"+name, func(t *testing.T) {
				t.Parallel()
				l, spoilt := *whole, disk.Clone()
				must(t, harm(spoilt))
				l.t, l.log, l.cfg = t, l.log.Clone(), l.cfg.On(spoilt)
				l.cfg.Dir, l.cfg.Cluster = t.TempDir(), l.log.Cluster()
				must(t, os.Mkdir(filepath.Join(l.cfg.Dir, "store"), 0o700))
				// Only a journal's first copy has anything that is stored once.
				if named := l.audit(); named > 0 && !strings.HasSuffix(file, ".journal.a") || named > 1 && strings.HasPrefix(name, "flip") {
					t.Errorf("it has cost %d payloads", named)
				}
			})
		}
	}
}

// spoil flips the bit at some part of each file that matches.
func spoil(t *testing.T, pattern string, at func(data []byte) int) {
	paths, err := filepath.Glob(pattern)
	if must(t, err); len(paths) == 0 {
		t.Fatal("nothing matches ", pattern)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if must(t, err); at(data) >= 0 {
			data[at(data)] ^= 1
			must(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func TestOneBadBitAmongThousandsCostsOneNamedTransfer(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.log.SetDown(true)
	references := s.putMany(8000)
	_, err := s.Put(named("unlucky"), []byte("the payload that goes bad"))
	must(t, errors.Join(err, s.Close()))
	spoil(t, filepath.Join(s.cfg.Dir, "store", "*.journal.a"), func(data []byte) int { return bytes.Index(data, []byte("goes bad")) })
	s.log.SetDown(false)
	s.open()
	s.drain()
	lost, err := s.List(outbox.Lost, "")
	if must(t, err); len(lost) != 1 || lost[0].Reference != "unlucky" || len(s.log.Payloads()) != len(references) || len(s.Status().Problems) != 1 {
		t.Fatalf("the lost are %+v, and the status is %+v", lost, s.Status())
	}
}

func TestADamagedCopyIsMadeAgainBeforeTheOtherGoesBad(t *testing.T) {
	t.Parallel()
	l := afterAKill(t)
	must(t, errors.Join(os.Remove(firstChunk(t, l)+".b"), os.Remove(filepath.Join(l.cfg.Dir, "store", "00000000-00000016.index"))))
	old := firstChunk(t, l)
	box, err := outbox.Open(l.cfg)
	must(t, err)
	waitFor(t, "new files", func() bool {
		_, err := os.Stat(filepath.Join(l.cfg.Dir, "store", "00000000-00000016.index"))
		return err == nil && firstChunk(t, l) != old
	})
	must(t, box.Close())
	must(t, os.Remove(firstChunk(t, l)+".a"))
	l.audit()
}

func firstChunk(t *testing.T, l *ledger) string {
	paths, err := filepath.Glob(filepath.Join(l.cfg.Dir, "store", "00000000-*.book.a"))
	must(t, err)
	return strings.TrimSuffix(paths[0], ".a")
}

// wantNotice checks that the outbox has a problem until a file is deleted, and deletes it.
func wantNotice(t *testing.T, box *outbox.Outbox, dir string) {
	t.Helper()
	path := filepath.Join(dir, "store", "FORGOTTEN")
	waitFor(t, "the notice", func() bool { return strings.Contains(fmt.Sprint(box.Status().Problems), path) })
	must(t, os.Remove(path))
	waitFor(t, "the notice to go", func() bool { return !box.Status().Forgot })
}

func TestAChunkThatIsBadInBothCopiesIsNamedAndTheRestIsSent(t *testing.T) {
	t.Parallel()
	l := afterAKill(t)
	spoil(t, firstChunk(t, l)+".?", func([]byte) int { return 9 })
	l.log.SetDown(false)
	box, err := outbox.Open(l.cfg)
	must(t, err)
	defer box.Close()
	_, err = box.Put(named("run0-0"), payloadOf("run0-0"))
	must(t, err)
	if l.drain(box); len(l.log.Payloads()) != len(l.ids) {
		t.Fatalf("the log holds %d of %d, and the status is %+v", len(l.log.Payloads()), len(l.ids), box.Status())
	}
	wantNotice(t, box, l.cfg.Dir)
}

func TestAJournalThatIsBadInBothCopiesIsNamedAndTheRestIsSent(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.log.SetDown(true)
	s.put("first", "third", "second")
	image := t.TempDir()
	must(t, os.CopyFS(image, os.DirFS(s.cfg.Dir)))
	must(t, s.Close())
	s.cfg.Dir = image
	spoil(t, filepath.Join(image, "store", "*.journal.?"), func(data []byte) int { return bytes.LastIndex(data, []byte("second")) })
	s.log.SetDown(false)
	s.open()
	wantNotice(t, s.Outbox, image)
	s.drain()
	s.wantLog("first", "third")
}

func TestAnOutboxDoesNotStartAnewWithoutItsStore(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"no folder": "store", "an empty folder": "store/*", "no catalog": "store/*.catalog.?"} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, outbox.Config{})
			s.commit("a")
			must(t, s.Close())
			aside := t.TempDir()
			paths, err := filepath.Glob(filepath.Join(s.cfg.Dir, pattern))
			must(t, err)
			for _, path := range paths {
				must(t, os.Rename(path, filepath.Join(aside, filepath.Base(path))))
			}
			for range 2 {
				if _, err := outbox.Open(s.cfg); err == nil || !strings.Contains(err.Error(), "its store is missing") {
					t.Fatalf("it opened with %v", err)
				}
				if err := outbox.Create(s.cfg.Dir); !errors.Is(err, outbox.ErrExists) {
					t.Fatalf("making it anew gave %v", err)
				}
			}
			for _, path := range paths {
				must(t, errors.Join(os.RemoveAll(path), os.Rename(filepath.Join(aside, filepath.Base(path)), path)))
			}
			s.open()
			s.commit("a")
			s.wantLog("a")
		})
	}
}

func TestADiskThatHangsStopsTheOutbox(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var hung atomic.Bool
		l, released := newLedger(t), make(chan struct{})
		defer close(released)
		l.cfg = l.cfg.On(memdisk.New())
		must(t, l.cfg.Create())
		box, err := outbox.Open(around(l.cfg, func(_ string, operation func() error) error {
			if hung.Load() {
				<-released
			}
			return operation()
		}))
		must(t, err)
		time.Sleep(time.Hour) // idleness is no hang
		_, err = box.Put(named("a"), []byte("a"))
		must(t, err)
		hung.Store(true)
		wantRefusal(t, outbox.Stopped)(box.Put(named("b"), []byte("b")))
		if err := box.Close(); err == nil || !strings.Contains(err.Error(), "has not answered") {
			t.Errorf("it closed with %v", err)
		}
	})
}

func TestAStepThatRunsDuringASyncIsNotAnsweredIfThatSyncFails(t *testing.T) {
	var holding atomic.Bool
	began, outcome := make(chan struct{}), make(chan error)
	s := newShop(t, around(outbox.Config{}, func(name string, operation func() error) error {
		if name == "Sync" && holding.CompareAndSwap(true, false) {
			close(began)
			return <-outcome
		}
		return operation()
	}))
	s.commit("first")
	holding.Store(true)
	answers, ran := make(chan error, 2), make(chan struct{})
	go func() {
		_, err := s.Put(named("a"), []byte("a"))
		answers <- err
	}()
	<-began
	go func() { answers <- s.Still(func() { close(ran) }) }()
	if <-ran; s.Status().Waiting != 0 {
		t.Error("the status counts a transfer that is not synced")
	}
	outcome <- syscall.EIO
	for range 2 {
		wantRefusal(t, outbox.Stopped)(outbox.Transfer{}, <-answers)
	}
}
