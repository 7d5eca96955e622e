package outbox_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

// This sample was saved just after a restore. It has a payment to send again, and voids for two names that it had called too old.
const restoredSample = "../test/formats/testdata/v6/outbox-restored"

func (s *shop) saveRestoredSample() {
	s.commit("paid")
	s.log.Judge(always(api.Result{Outcome: api.Invalid, Reason: api.TooOld}))
	s.put("accepted")
	s.await("accepted", outbox.TooOld)
	wantRefusal(s.t, api.TooOld)(s.Put(outbox.Name{Reference: "aged", Created: time.Unix(1, 0)}, []byte("aged")))
	s.log.Judge(always(api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 100}))
	s.undoAll()
	must(s.t, s.Close())
	must(s.t, os.CopyFS(restoredSample, os.DirFS(s.cfg.Dir)))
	for _, folder := range []string{"/", "/store/"} {
		must(s.t, os.Remove(restoredSample+folder+disk.LockName))
	}
}

// useFolder closes the outbox, and gives it an empty folder on the real disk and a new log.
func (s *shop) useFolder() {
	must(s.t, s.Close())
	s.log = fakelog.NewAs(api.LogID{1}, 1)
	s.cfg = outbox.Config{Dir: s.t.TempDir(), Init: true, Cluster: s.log.Cluster(), Key: fakelog.Key, CheckEvery: 5 * time.Second, Log: s.cfg.Log}
}

// openRestored opens a copy of a sample, beside an empty log of its epoch.
func (s *shop) openRestored(sample string) {
	s.useFolder()
	must(s.t, os.CopyFS(s.cfg.Dir, os.DirFS(sample)))
	s.log.SetDown(true)
	s.open()
	s.log = fakelog.NewAs(api.LogID{1}, s.Status().Epoch)
	s.log.Turn.Store(int64(5 * time.Second))
	s.cfg.Cluster = s.log.Cluster()
	s.restart()
}

func TestASampleFromJustAfterARestoreStillSendsInTurn(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		if s.useFolder(); *writeSample {
			s.open()
			s.saveRestoredSample()
		}
		s.openRestored(restoredSample)
		if time.Sleep(time.Second); len(s.log.Records()) != 1 {
			s.t.Fatalf("the voids should wait, but the log holds %+v", s.log.Records())
		}
		if s.wantPaid("paid"); len(s.log.Records()) != 3 || s.Status().TooOld != 1 {
			s.t.Fatalf("the log holds %+v, and the status is %+v", s.log.Records(), s.Status())
		}
	})
}
