package outbox_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

// patience bounds every wait. It says nothing about speed.
const patience = 2 * time.Minute

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitFor(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for ", what)
		}
	}
}

// created is the time of every transfer, unless a test says otherwise.
var created = time.Now().UTC().Truncate(time.Millisecond)

func named(reference string) outbox.Name { return outbox.Name{Reference: reference, Created: created} }

// shop is an outbox over a fake log. Each transfer's payload is its reference.
type shop struct {
	*outbox.Outbox
	t   *testing.T
	log *fakelog.Log
	cfg outbox.Config
}

func newShop(t *testing.T, cfg outbox.Config) *shop {
	t.Parallel()
	s := &shop{t: t, log: fakelog.New(), cfg: cfg}
	s.cfg.Dir, s.cfg.Cluster, s.cfg.Key = t.TempDir(), s.log.Cluster(), fakelog.Key
	s.cfg.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	must(t, s.cfg.Create())
	s.open()
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func (s *shop) open() {
	s.t.Helper()
	var err error
	s.Outbox, err = outbox.Open(s.cfg)
	must(s.t, err)
}

func (s *shop) restart() {
	must(s.t, s.Close())
	s.open()
}

func (s *shop) restartOn(disk *memdisk.Disk) {
	s.cfg = s.cfg.On(disk)
	s.restart()
}

// another opens an empty outbox of the same gateway.
func (s *shop) another() *shop {
	other := &shop{t: s.t, log: s.log, cfg: s.cfg.On(memdisk.New())}
	other.cfg.Dir, other.cfg.Init = s.t.TempDir(), true
	other.open()
	s.t.Cleanup(func() { _ = other.Close() })
	return other
}

func (s *shop) cancel(references ...string) {
	s.t.Helper()
	for _, reference := range references {
		_, err := s.Cancel(named(reference))
		must(s.t, err)
	}
}

func (s *shop) put(references ...string) {
	s.t.Helper()
	for _, reference := range references {
		_, err := s.Put(named(reference), []byte(reference))
		must(s.t, err)
	}
}

// putMany returns the references, sorted.
func (s *shop) putMany(n int) (references []string) {
	var callers sync.WaitGroup
	for i := range n {
		reference := fmt.Sprintf("sale-%05d", i)
		references = append(references, reference)
		callers.Go(func() {
			if _, err := s.Put(named(reference), []byte(reference)); err != nil {
				s.t.Error(err)
			}
		})
	}
	callers.Wait()
	return references
}

func (s *shop) commit(references ...string) {
	s.t.Helper()
	for _, reference := range references {
		s.put(reference)
		s.await(reference, outbox.Committed)
	}
}

func (s *shop) await(reference string, want outbox.State) outbox.Transfer {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	transfer, err := s.Wait(ctx, named(reference))
	if err != nil || transfer.State != want || ctx.Err() != nil {
		s.t.Fatalf("%s is %+v, %v; want %s", reference, transfer, err, want)
	}
	return transfer
}

func (s *shop) drain() {
	s.t.Helper()
	waitFor(s.t, "an empty outbox", func() bool { return s.Status().Waiting+s.Status().Cancelling == 0 })
}

// wantLog takes the payloads in sorted order, and checks the position that the outbox states for each.
func (s *shop) wantLog(want ...string) {
	s.t.Helper()
	payloads := s.log.Payloads()
	if got := slices.Sorted(slices.Values(payloads)); !slices.Equal(got, want) {
		s.t.Fatalf("the log holds %q, want %q", got, want)
	}
	for _, r := range s.log.Records() {
		if r.Void {
			continue
		}
		if transfer := s.await(string(r.Payload), outbox.Committed); transfer.Position != r.Position {
			s.t.Fatalf("%+v is at position %d", transfer, r.Position)
		}
	}
}

func wantReason[T any](t *testing.T, reason api.Reason) func(T, error) {
	return func(value T, err error) {
		t.Helper()
		if !client.HasReason(err, reason) {
			t.Fatalf("got %+v, %v; want the reason %s", value, err, reason)
		}
	}
}

var wantRefusal = wantReason[outbox.Transfer]

func always(result api.Result) func(api.Write) api.Result {
	return func(api.Write) api.Result { return result }
}

func TestRepeatingIsHarmlessAndAnotherPayloadIsAConflict(t *testing.T) {
	s := newShop(t, outbox.Config{})
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() { s.putMany(100) })
	}
	callers.Wait()
	s.drain()
	must(t, s.Close())
	wantRefusal(t, outbox.Stopped)(s.Get(named("sale-00000")))
	s.open()
	references := s.putMany(100)
	wantRefusal(t, api.Conflict)(s.Put(named(references[0]), []byte("another")))
	wantRefusal(t, api.NotFound)(s.Get(named("nobody's")))
	s.wantLog(references...)
	if status := s.Status(); status.Committed != 100 || status.Waiting != 0 || len(status.Problems) > 0 {
		t.Errorf("the status is %+v", status)
	}
}

func TestARejectedKeyHoldsTransfersAndIsReported(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.log.Judge(always(api.Result{Outcome: api.Invalid, Reason: api.UnknownGateway}))
	references := s.putMany(50)
	waitFor(t, "the problem", func() bool { return strings.Contains(fmt.Sprint(s.Status().Problems), "unknown_gateway") })
	s.log.Judge(nil)
	s.drain()
	s.wantLog(references...)
	if problems := s.Status().Problems; len(problems) > 0 {
		t.Errorf("the problems %q remain", problems)
	}
}

func TestWhatARestoreLostIsSentAgain(t *testing.T) {
	for name, c := range map[string]struct {
		checkEvery time.Duration
		notice     func(*shop) (extra []string)
	}{
		"by an idle outbox": {10 * time.Millisecond, func(*shop) []string { return nil }},
		"at its next write": {time.Hour, func(s *shop) []string { s.put("z"); return []string{"z"} }},
		"at its next start": {time.Hour, func(s *shop) []string { must(s.t, s.Close()); s.open(); return nil }},
		"after two restores": {time.Hour, func(s *shop) []string {
			must(s.t, s.Close())
			s.log.Restore(3)
			s.open()
			return nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				s.cfg.CheckEvery = c.checkEvery
				s.restart()
				references := s.putMany(1200) // more than one step's worth
				s.drain()
				s.log.Restore(100)
				references = append(references, c.notice(s)...)
				waitFor(s.t, "the new epoch", func() bool { return s.Status().Epoch > 1 })
				s.drain()
				s.wantLog(references...)
			})
		})
	}
}

func TestOrderSurvivesRefusalsCancellingAndARestore(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cfg.CheckEvery = time.Hour
		s.restart()
		attempts := 0
		s.log.Judge(func(w api.Write) (result api.Result) {
			if attempts++; string(w.Payload) == "taken" {
				result = api.Result{Outcome: api.Invalid, Reason: api.Conflict}
			} else if attempts%7 == 0 || string(w.Payload) == "mistake" {
				result = api.Result{Outcome: api.Refused, Reason: api.OverCapacity, RetryAfterMS: 1}
			}
			return result
		})
		var want []string
		putMore := func() {
			for range 100 {
				want = append(want, fmt.Sprintf("sale-%03d", len(want)))
				s.put(want[len(want)-1])
			}
		}
		putMore()
		s.drain()
		s.log.SetDown(true)
		s.put("mistake", "taken")
		putMore()
		s.cancel("mistake")
		s.log.Restore(50) // which the outbox hears of only by writing
		s.log.SetDown(false)
		putMore()
		s.drain()
		if got := s.log.Payloads(); !slices.Equal(got, want) {
			s.t.Errorf("the log holds %q", got)
		}
	})
}

// awaitExpiry waits until the outbox holds only references, each of one byte.
func (s *shop) awaitExpiry() {
	waitFor(s.t, "the payloads to go", func() bool {
		status := s.Status()
		return status.Bytes == 130*(status.Committed+status.Cancelled+status.Lost)
	})
}

func TestATransferLostAfterItsPayloadHasGoneIsReportedAndCanBePutAgain(t *testing.T) {
	s := newShop(t, outbox.Config{Keep: time.Millisecond, CheckEvery: 5 * time.Millisecond})
	s.commit("a", "b", "c")
	s.awaitExpiry()
	wantRefusal(t, api.Conflict)(s.Put(named("a"), []byte("another")))
	s.log.Restore(1)
	waitFor(t, "the loss", func() bool { return s.Status().Lost == 2 })
	lost, err := s.List(outbox.Lost, "")
	if must(t, err); len(lost) != 2 || lost[0].Reference != "b" || lost[0].Position != 0 || len(s.Status().Problems) != 1 {
		t.Fatalf("the lost are %+v, and the status is %+v", lost, s.Status())
	}
	s.commit("d", "b")
	if s.wantLog("a", "b", "d"); s.await("b", outbox.Committed).ID != lost[0].ID {
		t.Error("the transfer came back under another ID")
	}
	s.awaitExpiry()
	for i, which := range []outbox.Pruning{{Before: lost[0].AcceptedAt.Add(-time.Hour)}, {Before: time.Now()}, {Before: time.Now(), Lost: true}} {
		if pruned, err := s.Prune(t.Context(), which); err != nil || pruned != []int{0, 3, 1}[i] {
			t.Errorf("%+v pruned %d, %v", which, pruned, err)
		}
	}
	if status := s.Status(); status.Bytes != 0 || len(status.Problems) > 0 {
		t.Errorf("the status is %+v", status)
	}
}

func TestAPayloadIsKeptUntilTheBackupHoldsIt(t *testing.T) {
	s := newShop(t, outbox.Config{Keep: time.Millisecond, CheckEvery: 5 * time.Millisecond})
	s.log.BackUp(1)
	s.commit("a", "b", "c")
	asked := s.log.Lookups()
	waitFor(t, "several chances to drop them", func() bool { return s.log.Lookups() > asked+3 || s.Status().Bytes == 3*130 })
	if held := s.Status().Bytes; held != 3*130+2 {
		t.Fatalf("it holds %d bytes, not three references and the two payloads that the backup lacks", held)
	}
	s.log.Restore(1)
	waitFor(t, "them to be sent again", func() bool { return len(s.log.Payloads()) == 3 })
	s.wantLog("a", "b", "c")
	s.log.BackUp(3)
	s.awaitExpiry()
}

func TestPruningSparesWhatMayYetBeSent(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cancel("long cancelled")
		time.Sleep(2 * keep)
		s.cancel("just cancelled")
		s.commit("kept")
		s.drain()
		s.log.SetDown(true)
		references := s.putMany(1100)
		s.cancel(references[:3]...)
		time.Sleep(time.Second)
		s.wantPruned(time.Now().Add(time.Hour), 1)
		first, err := s.List(outbox.Waiting, "")
		must(s.t, err)
		rest, err := s.List(outbox.Waiting, first[len(first)-1].Reference)
		if must(s.t, err); len(first) != outbox.MaxListed || len(rest) != 97 || s.Status().OldestWaitingMS == 0 {
			s.t.Errorf("the pages have %d and %d, and the status is %+v", len(first), len(rest), s.Status())
		}
		s.log.Restore(0)
		s.log.SetDown(false)
		s.drain()
		s.wantLog(append([]string{"kept"}, references[3:]...)...)
		s.wantVoid("just cancelled")
	})
}

func TestAFullOutboxRefusesOnlyWhatIsNew(t *testing.T) {
	s := newShop(t, outbox.Config{MaxBytes: 270})
	s.commit("a", "b")
	wantRefusal(t, outbox.Full)(s.Put(named("c"), []byte("c")))
	if s.put("a"); !s.Status().Full {
		t.Errorf("the status is %+v", s.Status())
	}
	s.wantLog("a", "b")
}

func TestANearlyFullDiskRefusesUntilItHasRoom(t *testing.T) {
	disk := memdisk.New()
	disk.SetCapacity(100 << 20)
	s := newShop(t, outbox.Config{}.On(disk))
	wantRefusal(t, outbox.Full)(s.Put(named("a"), []byte("a")))
	disk.SetCapacity(1 << 30)
	waitFor(t, "room", func() bool { return !s.Status().Full })
	s.commit("a")
}

func TestExpiryGivesAFullDiskItsRoomBack(t *testing.T) {
	disk := memdisk.New()
	disk.SetCapacity(260 << 20)
	s := newShop(t, outbox.Config{Keep: time.Millisecond, CheckEvery: 5 * time.Millisecond}.On(disk))
	s.log.BackUp(0)
	for i := range 12 { // which the journal holds twice
		_, err := s.Put(named(fmt.Sprint(i)), make([]byte, api.MaxPayloadBytes))
		if !client.HasReason(err, outbox.Full) {
			must(t, err)
		}
	}
	waitFor(t, "a full disk", func() bool { return s.Status().Full })
	s.log.BackUp(100)
	waitFor(t, "room", func() bool { return !s.Status().Full && disk.Used() < 100_000 })
	s.commit("a")
}

func TestAFailedSyncStopsTheOutboxAndSendsNothing(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.commit("a")
	disk.FailSyncs(true)
	wantRefusal(t, outbox.Stopped)(s.Put(named("b"), []byte("b")))
	disk.FailSyncs(false)
	wantRefusal(t, outbox.Stopped)(s.Put(named("b"), []byte("b")))
	<-s.Done()
	if err := s.Close(); err == nil || len(s.log.Payloads()) != 1 {
		t.Errorf("it closed with %v, and the log holds %q", err, s.log.Payloads())
	}

	// The next start still reads the bytes whose sync failed, and must not act on them until they are safe.
	s.open()
	s.drain()
	must(t, s.Close())
	disk.PowerLoss(rand.New(rand.NewPCG(1, 1)))
	s.log.Restore(0)
	s.open()
	s.put("b")
	waitFor(t, "the new epoch", func() bool { return s.Status().Epoch > 1 })
	s.drain()
	s.wantLog("a", "b")
}

func TestAFolderKeepsToItsGatewayAndItsLog(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.commit("a")
	must(t, s.Close())
	otherKey, otherLog := s.cfg, s.cfg
	otherKey.Key.Gateway, otherLog.Cluster.LogID = "other", client.NewID()
	for want, cfg := range map[string]outbox.Config{`belongs to gateway "shop"`: otherKey, "belongs to log": otherLog} {
		if _, err := outbox.Open(cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}

	stranger := fakelog.New()
	s.cfg.Cluster = client.Config{Transports: stranger.Cluster().Transports} // the folder knows its log
	s.cfg.Cluster.Timeout = 50 * time.Millisecond
	s.open()
	s.put("b")
	waitFor(t, "the problem", func() bool { return strings.Contains(fmt.Sprint(s.Status().Problems), "holds log") })
	if len(stranger.Payloads()) > 0 {
		t.Error("another log got the transfer")
	}
}

func TestAWrongFirstStartDoesNotSpoilAnEmptyFolder(t *testing.T) {
	s := newShop(t, outbox.Config{})
	waitFor(t, "the log's ID", func() bool { return s.Status().LogID != api.LogID{} })
	must(t, s.Close())
	s.log = fakelog.New()
	s.cfg.Cluster, s.cfg.Key.Gateway = s.log.Cluster(), "other"
	s.open()
	s.commit("a")
	s.wantLog("a")
}

func TestAnEmptyOrMissingFolderOpensOnlyIfItMayBeMade(t *testing.T) {
	s := newShop(t, outbox.Config{})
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
	s.cfg.Init = true
	s.open()
	s.commit("a")
	if s.restart(); s.Status().Committed != 1 {
		t.Errorf("the second start has the status %+v", s.Status())
	}
}

func TestPrintingAnOutboxShowsNoSecret(t *testing.T) {
	s := newShop(t, outbox.Config{})
	if printed := fmt.Sprintf("%+v", s.Outbox); strings.Contains(printed, fmt.Sprint(s.cfg.Key.Secret)) {
		t.Error("it prints as ", printed)
	}
}
