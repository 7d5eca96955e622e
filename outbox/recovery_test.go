package outbox_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

// forgetful drops each payload as soon as it can.
var forgetful = outbox.Config{Keep: time.Nanosecond, CheckEvery: time.Millisecond}

// commitAndForget returns once the payloads have gone.
func (s *shop) commitAndForget(references ...string) {
	s.t.Helper()
	for _, reference := range references {
		s.log.SetDown(true)
		s.put(reference)
		withPayload := s.Status().Bytes
		s.log.SetDown(false)
		waitFor(s.t, "the payload to go", func() bool { return s.Status().Bytes < withPayload })
	}
}

func (s *shop) restoreFrom(backup fakelog.Backup, damaged ...int) {
	s.t.Helper()
	before := s.Status().Epoch
	s.log.RestoreFrom(backup, damaged...)
	waitFor(s.t, "the new epoch", func() bool { return s.Status().Epoch > before })
	s.drain()
}

func TestRestoringOneBackupTwiceLosesOnlyWhatItLacks(t *testing.T) {
	s := newShop(t, forgetful)
	s.commitAndForget("a", "b")
	backup := s.log.Copy()
	s.restoreFrom(backup)
	s.commitAndForget("c")
	s.restoreFrom(backup)
	s.wantLog("a", "b")
	s.await("c", outbox.Lost)
}

func TestANewerBackupBringsLostTransfersBack(t *testing.T) {
	s := newShop(t, forgetful)
	older := s.log.Copy()
	s.commitAndForget("a", "b")
	newer := s.log.Copy()
	s.restoreFrom(older)
	s.await("a", outbox.Lost)
	s.commitAndForget("b") // now at the position that a has in the newer backup
	s.restoreFrom(newer)
	s.wantLog("a", "b")
}

func TestASalvageLosesOnlyWhatWasDamaged(t *testing.T) {
	s := newShop(t, forgetful)
	s.commitAndForget("a", "b", "c")
	s.restoreFrom(s.log.Copy(), 2)
	s.await("a", outbox.Committed)
	s.await("b", outbox.Lost)
	s.await("c", outbox.Committed)
}

func TestAnOrderThatASalvageHasBrokenIsReported(t *testing.T) {
	s := newShop(t, outbox.Config{CheckEvery: time.Millisecond})
	s.commit("before", "charge", "refund", "tip")
	whole := s.log.Copy()
	s.restoreFrom(whole)
	s.restoreFrom(whole, 3, 4)
	if status := s.Status(); status.OutOfOrder != (outbox.Disorder{}) {
		t.Fatalf("the order holds, yet the status is %+v", status)
	}

	s.restoreFrom(whole, 2)
	s.commit("after")
	must(t, s.Close())
	s.open()
	status := s.Status()
	named := slices.ContainsFunc(status.Problems, func(p string) bool { return strings.Contains(p, `"charge" through "tip"`) })
	if !named || status.OutOfOrder.From != "charge" || status.OutOfOrder.Through != "tip" {
		t.Fatalf("the log holds %q, and the status is %+v", s.log.Payloads(), status)
	}
}

func TestAnOrderThatTheLogHasForgottenSinceASalvageIsReported(t *testing.T) {
	s := newShop(t, outbox.Config{CheckEvery: time.Millisecond})
	s.commit("before", "charge", "refund", "tip")
	s.log.Judge(always(api.Result{Outcome: api.Unknown, Reason: api.NoLeader, RetryAfterMS: 1}))
	s.log.RestoreFrom(s.log.Copy(), 2)
	waitFor(t, "the new epoch", func() bool { return s.Status().Epoch > 1 })
	must(t, s.Close())
	s.forgetAll()
	s.open()
	s.await("tip", outbox.TooOld)
	if named := s.Status().OutOfOrder; named.From != "charge" || named.Through != "tip" {
		t.Fatalf("it names %+v", named)
	}
}

func TestAForgottenOrderIsReportedThoughNoAnswerHadCome(t *testing.T) {
	s := newShop(t, outbox.Config{CheckEvery: time.Hour})
	s.commit("before")
	s.log.SetDown(true)
	s.restartBehind(between{onWrite: func(ctx context.Context, _ []api.Result) error { <-ctx.Done(); return ctx.Err() }})
	s.put("charge", "refund", "tip")
	s.log.SetDown(false)
	waitFor(t, "the commits", func() bool { return len(s.log.Payloads()) == 4 })
	must(t, s.Close())
	s.log.RestoreFrom(s.log.Copy(), 2)
	s.forgetAll()
	s.cfg.Cluster = s.log.Cluster()
	s.open()
	s.await("tip", outbox.TooOld)
	if named := s.Status().OutOfOrder; named.From != "charge" || named.Through != "tip" {
		t.Fatalf("it names %+v", named)
	}
}

// Release 0.3.0 sent unordered, so a stop could leave a later transfer in the log and an earlier one waiting.
func TestWithNoRestoreNoDisorderIsReported(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.awaitCheck()
	s.log.SetDown(true)
	s.put("earlier", "later")
	later, err := s.Get("later")
	must(t, err)
	s.log.Replace([]api.Record{{Position: 1, Gateway: fakelog.Key.Gateway, ID: later.ID, Payload: []byte("later")}})
	s.log.SetDown(false)
	s.drain()
	s.wantLog("earlier", "later")
	if status := s.Status(); status.Committed != 2 || len(status.Problems) > 0 {
		t.Errorf("the status is %+v", status)
	}
}
