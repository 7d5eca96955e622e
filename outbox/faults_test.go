package outbox_test

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

var (
	places    = flag.Int("places", 4, "at how many places to spoil each file, beside its ends")
	hangAfter = flag.Duration("hang-after", patience, "how long the tests of faults wait before they call it a hang")
)

// ledger is a merchant's own account of what its outbox has told it.
type ledger struct {
	t   *testing.T
	log *fakelog.Log
	cfg outbox.Config
	// ids has the accepted transfers. Those whose cancelling got no answer are left out.
	ids       map[string]api.ID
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
		return box.Status().Waiting == 0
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
			reference, transfer := fmt.Sprint(name, "-", i), outbox.Transfer{}
			if transfer, err = box.Put(reference, payloadOf(reference)); err != nil {
				return
			}
			if !down || i%10 != 9 {
				l.ids[reference] = transfer.ID
			} else if _, err = box.Cancel(reference); err == nil {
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
func (l *ledger) audit() (named int) {
	l.log.SetDown(false)
	var (
		box *outbox.Outbox
		err error
	)
	if l.inTime("opening", func() { box, err = outbox.Open(l.cfg) }); err != nil {
		l.t.Fatal("STRANDED: ", err)
	}
	defer l.close(box)
	l.drain(box)
	lost, err := box.List(outbox.Lost, api.ID{})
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
		if transfer, err := box.Put(reference, payloadOf(reference)); err != nil {
			l.t.Fatal("STRANDED: ", err)
		} else if transfer.ID != id {
			l.t.Fatalf("SILENT: %s is now a new transfer", reference)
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
	for run := 0; run < 3 && err == nil; run++ {
		if err = l.close(box); err != nil {
			return nil, err
		}
		box, err = l.trade(cfg, fmt.Sprint("run", run), n, run > 0)
	}
	return box, err
}

func TestAFailureOfAnyFileOperationStopsTheOutboxAndLosesNothing(t *testing.T) {
	t.Parallel()
	// A fault lasts, as a full disk does, or strikes once.
	failFrom := func(t *testing.T, first, last int64, cause error) (operations int64) {
		var count atomic.Int64
		l := newLedger(t)
		box, _ := l.history(l.cfg.Failing(func() error {
			if n := count.Add(1); n >= first && n <= last {
				return cause
			}
			return nil
		}), 10)
		_ = l.close(box)
		if operations = count.Load(); l.audit() > 0 {
			t.Error("a failed operation has cost a payload")
		}
		return operations
	}
	for n := range failFrom(t, 0, 0, nil) {
		t.Run(fmt.Sprint("from-", n+1), func(t *testing.T) { t.Parallel(); failFrom(t, n+1, 1<<62, syscall.ENOSPC) })
		t.Run(fmt.Sprint("only-", n+1), func(t *testing.T) { t.Parallel(); failFrom(t, n+1, n+1, syscall.EIO) })
	}
}

// harms returns the ways to spoil a file of some size, by name.
func harms(size int) map[string]func(path string, data []byte) error {
	all := map[string]func(string, []byte) error{"deleted": func(path string, _ []byte) error { return os.Remove(path) }}
	if size == 0 {
		return all
	}
	all["halved"] = func(path string, data []byte) error { return os.WriteFile(path, data[:size/2], 0o600) }
	all["zeroed"] = func(path string, _ []byte) error { return os.WriteFile(path, make([]byte, size), 0o600) }
	offsets := []int{0, max(size-20, 0), size - 1}
	for i := range *places {
		offsets = append(offsets, size*(i+1)/(*places+1))
	}
	for _, offset := range offsets {
		all[fmt.Sprint("flip-", offset)] = func(path string, data []byte) error {
			data[offset] ^= 1 << (offset % 8)
			return os.WriteFile(path, data, 0o600)
		}
	}
	return all
}

// afterAKill returns a ledger whose folder is as a kill leaves it.
func afterAKill(t *testing.T) *ledger {
	l := newLedger(t)
	box, err := l.history(l.cfg, 50)
	must(t, err)
	image := t.TempDir()
	box.Still(func() { must(t, os.CopyFS(image, os.DirFS(l.cfg.Dir))) })
	must(t, box.Close())
	l.cfg.Dir = image
	return l
}

// fork copies the folder and the log.
func (l *ledger) fork(t *testing.T) *ledger {
	forked := *l
	forked.t, forked.log, forked.cfg.Dir = t, l.log.Clone(), t.TempDir()
	forked.cfg.Cluster = forked.log.Cluster()
	must(t, os.CopyFS(forked.cfg.Dir, os.DirFS(l.cfg.Dir)))
	return &forked
}

func TestWhicheverFileIsSpoiltWhatIsIntactIsSentAndTheRestIsNamed(t *testing.T) {
	t.Parallel()
	whole := afterAKill(t)
	files, err := os.ReadDir(filepath.Join(whole.cfg.Dir, "store"))
	must(t, err)
	for _, file := range files {
		info, err := file.Info()
		must(t, err)
		all := harms(int(info.Size()))
		for _, name := range slices.Sorted(maps.Keys(all)) {
			t.Run(file.Name()+"-"+name, func(t *testing.T) {
				t.Parallel()
				l := whole.fork(t)
				path := filepath.Join(l.cfg.Dir, "store", file.Name())
				data, err := os.ReadFile(path)
				must(t, errors.Join(err, all[name](path, data)))
				if named := l.audit(); named > 1 && strings.HasPrefix(name, "flip") {
					t.Errorf("one bit has cost %d payloads", named)
				}
			})
		}
	}
}
