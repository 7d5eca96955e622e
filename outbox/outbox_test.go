package outbox_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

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

func (s *shop) put(references ...string) {
	s.t.Helper()
	for _, reference := range references {
		_, err := s.Put(reference, []byte(reference))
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
			if _, err := s.Put(reference, []byte(reference)); err != nil {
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
	transfer, err := s.Wait(ctx, reference)
	if err != nil || transfer.State != want || ctx.Err() != nil {
		s.t.Fatalf("%s is %+v, %v; want %s", reference, transfer, err, want)
	}
	return transfer
}

func (s *shop) drain() {
	s.t.Helper()
	waitFor(s.t, "an empty outbox", func() bool { return s.Status().Waiting == 0 })
}

// wantLog takes the payloads in sorted order, and checks the position that the outbox states for each.
func (s *shop) wantLog(want ...string) {
	s.t.Helper()
	payloads := s.log.Payloads()
	if got := slices.Sorted(slices.Values(payloads)); !slices.Equal(got, want) {
		s.t.Fatalf("the log holds %q, want %q", got, want)
	}
	for i, reference := range payloads {
		if transfer := s.await(reference, outbox.Committed); transfer.Position != uint64(i+1) {
			s.t.Fatalf("%+v is at position %d", transfer, i+1)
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
	wantRefusal(t, outbox.Stopped)(s.Get("sale-00000"))
	s.open()
	references := s.putMany(100)
	wantRefusal(t, api.Conflict)(s.Put(references[0], []byte("another")))
	wantRefusal(t, api.NotFound)(s.Get("nobody's"))
	s.wantLog(references...)
	if status := s.Status(); status.Committed != 100 || status.Waiting != 0 || len(status.Problems) > 0 {
		t.Errorf("the status is %+v", status)
	}
}

func TestIDsRiseWhenTheClockHasBeenSetBack(t *testing.T) {
	last := uuid.MustParse("ffff0000-0000-7ff0-bfff-ffffffffffff")
	for range 5000 {
		id := outbox.IDAfter(last)
		if bytes.Compare(id[:], last[:]) <= 0 || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
			t.Fatalf("%s follows %s", id, last)
		}
		last = id
	}
}

func TestWhatNeverLeftCanBeCancelled(t *testing.T) {
	for name, hold := range map[string]func(*fakelog.Log){
		"in an outage": func(log *fakelog.Log) { log.SetDown(true) },
		"in a rush": func(log *fakelog.Log) {
			log.Judge(always(api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 20}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, outbox.Config{})
			s.commit("a")
			hold(s.log)
			s.put("b", "c", "d")
			waitFor(t, "a refusal", func() bool { return s.Status().Attempts.Refused > 0 })
			for _, reference := range []string{"b", "b", "d"} {
				if transfer, err := s.Cancel(reference); err != nil || transfer.State != outbox.Cancelled {
					t.Fatalf("got %+v, %v", transfer, err)
				}
			}
			wantRefusal(t, outbox.WasCancelled)(s.Put("b", []byte("b")))
			wantRefusal(t, outbox.AlreadySent)(s.Cancel("a"))
			s.log.SetDown(false)
			s.log.Judge(nil)
			s.drain()
			s.wantLog("a", "c")
		})
	}
}

func TestWhatIsInDoubtCannotBeCancelled(t *testing.T) {
	disk := memdisk.New()
	s := newShop(t, outbox.Config{}.On(disk))
	s.log.Judge(always(api.Result{Outcome: api.Unknown, Reason: api.LeaderLost}))
	s.put("a")
	waitFor(t, "an attempt", func() bool { return len(s.log.Payloads()) > 0 })
	var afterCut *memdisk.Disk
	must(t, s.Still(func() { afterCut = disk.Clone() }))
	s.log.SetDown(true)
	wantRefusal(t, outbox.AlreadySent)(s.Cancel("a"))
	must(t, s.Close())

	// Nor does a restart, and then any number of refusals, lift the doubt.
	s.cfg = s.cfg.On(afterCut)
	s.log.Judge(always(api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 5}))
	s.log.SetDown(false)
	s.open()
	wantRefusal(t, outbox.AlreadySent)(s.Cancel("a"))
	waitFor(t, "a refusal", func() bool { return s.Status().Attempts.Refused > 0 })
	wantRefusal(t, outbox.AlreadySent)(s.Cancel("a"))
	s.log.Judge(nil)
	s.wantLog("a")
}

func TestAnotherPayloadUnderItsIDCancelsATransfer(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.log.Judge(func(w api.Write) (result api.Result) {
		if string(w.Payload) == "a" {
			result = api.Result{Outcome: api.Invalid, Reason: api.Conflict}
		}
		return result
	})
	s.put("a", "b")
	s.await("a", outbox.Cancelled)
	s.drain()
	s.wantLog("b")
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
			s := newShop(t, outbox.Config{CheckEvery: c.checkEvery})
			references := s.putMany(1200) // more than one step's worth
			s.drain()
			s.log.Restore(100)
			references = append(references, c.notice(s)...)
			waitFor(t, "the new epoch", func() bool { return s.Status().Epoch > 1 })
			s.drain()
			s.wantLog(references...)
		})
	}
}

func TestOrderSurvivesRefusalsCancellingAndARestore(t *testing.T) {
	s := newShop(t, outbox.Config{CheckEvery: time.Hour})
	attempts := 0
	s.log.Judge(func(w api.Write) (result api.Result) {
		if attempts++; string(w.Payload) == "taken" {
			result = api.Result{Outcome: api.Invalid, Reason: api.Conflict}
		} else if attempts%7 == 0 {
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
	_, err := s.Cancel("mistake")
	must(t, err)
	s.log.Restore(50) // which the outbox hears of only by writing
	s.log.SetDown(false)
	putMore()
	s.drain()
	if got := s.log.Payloads(); !slices.Equal(got, want) {
		t.Errorf("the log holds %q", got)
	}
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
	wantRefusal(t, api.Conflict)(s.Put("a", []byte("another")))
	s.log.Restore(1)
	waitFor(t, "the loss", func() bool { return s.Status().Lost == 2 })
	lost, err := s.List(outbox.Lost, api.ID{})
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
	s := newShop(t, outbox.Config{CheckEvery: 5 * time.Millisecond})
	s.commit("kept")
	s.log.SetDown(true)
	references := s.putMany(1100)
	for _, reference := range references[:3] {
		_, err := s.Cancel(reference)
		must(t, err)
	}
	must(t, s.Close())
	s.open()
	// After a start in an outage, a cancellation waits for the log, and so does a prune by a time that has not come.
	wantRefusal(t, outbox.Unconfirmed)(s.Cancel(references[3]))
	for i, ahead := range []time.Duration{time.Hour, 59 * time.Second} {
		if pruned, err := s.Prune(t.Context(), outbox.Pruning{Before: time.Now().Add(ahead), Lost: true}); err != nil || pruned != 3*i {
			t.Fatalf("%s ahead, it pruned %d, %v", ahead, pruned, err)
		}
	}
	wantRefusal(t, outbox.Forgot)(s.Get(references[0])) // as for any unknown reference, until the log has been asked
	first, err := s.List(outbox.Waiting, api.ID{})
	must(t, err)
	rest, err := s.List(outbox.Waiting, first[len(first)-1].ID)
	if must(t, err); len(first) != outbox.MaxListed || len(rest) != 97 || s.Status().OldestWaitingMS == 0 {
		t.Errorf("the pages have %d and %d, and the status is %+v", len(first), len(rest), s.Status())
	}
	s.log.Restore(0)
	s.log.SetDown(false)
	s.drain()
	s.wantLog(append([]string{"kept"}, references[4:]...)...)
	wantRefusal(t, api.NotFound)(s.Get(references[0]))
	s.await(references[3], outbox.Cancelled)
	if pruned, err := s.Prune(t.Context(), outbox.Pruning{Before: time.Now().Add(time.Hour), Lost: true}); err != nil || pruned != 1 {
		t.Errorf("once the log was back, it pruned %d, %v", pruned, err)
	}
}

func TestAFullOutboxRefusesOnlyWhatIsNew(t *testing.T) {
	s := newShop(t, outbox.Config{MaxBytes: 270})
	s.commit("a", "b")
	wantRefusal(t, outbox.Full)(s.Put("c", []byte("c")))
	if s.put("a"); !s.Status().Full {
		t.Errorf("the status is %+v", s.Status())
	}
	s.wantLog("a", "b")
}

func TestANearlyFullDiskRefusesUntilItHasRoom(t *testing.T) {
	disk := memdisk.New()
	disk.SetCapacity(100 << 20)
	s := newShop(t, outbox.Config{}.On(disk))
	wantRefusal(t, outbox.Full)(s.Put("a", []byte("a")))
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
		_, err := s.Put(fmt.Sprint(i), make([]byte, api.MaxPayloadBytes))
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
	wantRefusal(t, outbox.Stopped)(s.Put("b", []byte("b")))
	disk.FailSyncs(false)
	wantRefusal(t, outbox.Stopped)(s.Put("b", []byte("b")))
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
	s.cfg.Cluster = stranger.Cluster()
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

func TestAPutThatComesAfterItsCancellingIsRefused(t *testing.T) {
	s := newShop(t, outbox.Config{})
	wantRefusal(t, api.NotFound)(s.Cancel("late"))
	must(t, s.Close())
	s.open()
	wantRefusal(t, outbox.WasCancelled)(s.Put("late", []byte("late")))
	// The reference might be that of a pruned commit, so it never reads as cancelled.
	wantRefusal(t, api.NotFound)(s.Get("late"))
	wantRefusal(t, api.NotFound)(s.Cancel("late"))
	s.commit("other")
	s.wantLog("other")
}

func TestPrintingAnOutboxShowsNoSecret(t *testing.T) {
	s := newShop(t, outbox.Config{})
	if printed := fmt.Sprintf("%+v", s.Outbox); strings.Contains(printed, fmt.Sprint(s.cfg.Key.Secret)) {
		t.Error("it prints as ", printed)
	}
}
