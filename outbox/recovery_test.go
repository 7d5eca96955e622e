package outbox_test

import (
	"sync/atomic"
	"testing"
	"time"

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
	s.log.RestoreFrom(backup, damaged...)
	waitFor(s.t, "the new epoch", func() bool { return s.Status().Epoch == s.log.Epoch() })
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

func (s *shop) undoAll() {
	s.log.Restore(0)
	waitFor(s.t, "the new epoch", func() bool { return s.Status().Epoch > 1 })
}

func TestAnIdleOutboxNoticesARestoreWithinCheckEvery(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a")
		for range 100 {
			s.log.Restore(1)
			if time.Sleep(s.cfg.CheckEvery); s.Status().Epoch != s.log.Epoch() {
				s.t.Fatalf("the status is %+v", s.Status())
			}
		}
	})
}
