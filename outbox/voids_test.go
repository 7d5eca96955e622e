package outbox_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

// wantVoid checks that the log holds a void where the outbox says.
func (s *shop) wantVoid(reference string) {
	s.t.Helper()
	transfer := s.await(reference, outbox.Cancelled)
	if r := s.log.Records()[transfer.Position-1]; !r.Void || r.ID != transfer.ID {
		s.t.Fatalf("the outbox says %+v, and the log holds %+v", transfer, r)
	}
}

func takesOnlyVoids(w api.Write) (result api.Result) {
	if !w.Void {
		result = api.Result{Outcome: api.Refused, Reason: api.LookupsBusy, RetryAfterMS: 100}
	}
	return result
}

func TestAVoidWinsOverATransferThatIsHeldUp(t *testing.T) {
	for name, hold := range map[string]func(*fakelog.Log){
		"in an outage": func(log *fakelog.Log) { log.SetDown(true) },
		"in a rush": func(log *fakelog.Log) {
			log.Judge(always(api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 20}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				s.commit("a")
				hold(s.log)
				s.put("b", "c", "d")
				waitFor(s.t, "a refusal", func() bool { return s.Status().Attempts.Refused > 0 })
				s.cancel("a", "b", "b", "d")
				if time.Sleep(time.Second); s.Status().Cancelling != 2 {
					s.t.Fatalf("the status is %+v", s.Status())
				}
				s.log.SetDown(false)
				s.log.Judge(nil)
				s.commit("c", "e")
				s.wantVoid("b")
				s.wantVoid("d")
				wantRefusal(s.t, outbox.WasCancelled)(s.Put(named("b"), []byte("b")))
				s.wantLog("a", "c", "e")
			})
		})
	}
}

func TestNothingOvertakesATransferWhoseVoidMayYetLose(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		var held atomic.Pointer[api.Write]
		s.log.Judge(func(w api.Write) api.Result {
			if string(w.Payload) == "later" {
				return api.Result{}
			}
			held.CompareAndSwap(nil, &w)
			return api.Result{Outcome: api.Refused, Reason: api.LookupsBusy, RetryAfterMS: 100}
		})
		s.put("earlier", "later")
		waitFor(s.t, "a copy that a proxy holds", func() bool { return held.Load() != nil })
		s.cancel("earlier")
		time.Sleep(time.Minute)
		s.restart()
		time.Sleep(time.Minute)
		s.log.Append(*held.Load())
		s.log.Judge(nil)
		s.wantPaid("earlier", "later")
	})
}

// A proxy has repeated a request that had committed, and has passed on the refusal of the repeat.
func TestARefusedTransferThatHasCommittedIsNotCancelled(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		var honest atomic.Bool
		s.restartBehind(between{onWrite: func(_ context.Context, results []api.Result) error {
			if !honest.Load() {
				results[0] = api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 1}
			}
			return nil
		}})
		s.put("a")
		waitFor(s.t, "a refusal", func() bool { return s.Status().Attempts.Refused > 0 })
		s.cancel("a")
		s.wantLog("a")
		honest.Store(true)
		s.undoAll()
		s.drain()
		s.wantLog("a")
	})
}

func TestAPutThatComesAfterItsCancellingIsRefusedEverywhere(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cancel("late")
		s.wantVoid("late")
		s.undoAll()
		s.wantVoid("late")
		wantRefusal(s.t, outbox.WasCancelled)(s.Put(named("late"), []byte("late")))
		other := s.another()
		other.put("late")
		other.commit("next")
		other.wantVoid("late")
		other.wantLog("next")
	})
}
