package outbox_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

func TestAnOutboxThatDoesNotKnowATransferAnswersAsTheLogDoes(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("paid")
		s.cancel("cancelled")
		other := s.another()
		if got := other.await("paid", outbox.Committed); got.Position != 1 || got.Epoch != 1 {
			s.t.Errorf("it says %+v", got)
		}
		other.wantVoid("cancelled")
		wantRefusal(s.t, api.NotFound)(other.Get(named("soon")))
		time.AfterFunc(time.Second, func() { s.put("soon") })
		other.await("soon", outbox.Committed)

		other = s.another() // since that one has kept what it found
		s.log.SetDown(true)
		wantRefusal(s.t, outbox.Unconfirmed)(other.Get(named("paid")))
		s.log.SetDown(false)
		s.log.Trim(false)
		other.await("paid", outbox.TooOld)
		if held := other.Status().Bytes; held != 0 {
			s.t.Errorf("the questions have stored %d bytes", held)
		}
	})
}

func TestAnotherPayloadAtAnotherOutboxIsAConflict(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("put", "cancelled")
		s.log.SetDown(true)
		other := s.another()
		for _, reference := range []string{"put", "cancelled"} {
			_, err := other.Put(named(reference), []byte("another"))
			must(s.t, err)
		}
		other.cancel("cancelled")
		s.log.SetDown(false)
		other.commit("next")
		other.await("cancelled", outbox.Conflict)
		wantRefusal(s.t, api.Conflict)(other.Put(named("put"), []byte("another")))

		// The payload that was refused must not win after a restore.
		must(s.t, s.Close())
		other.undoAll()
		other.drain()
		other.wantLog("next")
	})
}

func TestThePayloadThatWonAConflictIsCalledCommitted(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a")
		other := s.another()
		_, err := other.Put(named("a"), []byte("another"))
		must(s.t, err)
		other.await("a", outbox.Conflict)
		for range 2 {
			if got, err := other.Put(named("a"), []byte("a")); err != nil || got.State != outbox.Committed || got.Position != 1 {
				s.t.Errorf("the repeat of the paid payload got %+v, %v", got, err)
			}
			for _, payload := range []string{"another", "a third"} {
				wantRefusal(s.t, api.Conflict)(other.Put(named("a"), []byte(payload)))
			}
			s.log.Trim(true)
		}
		s.log.SetDown(true)
		wantRefusal(s.t, outbox.Unconfirmed)(other.Put(named("a"), []byte("a")))
		s.log.SetDown(false)
		must(s.t, s.Close())
		s.log.Restore(0)
		wantRefusal(s.t, outbox.Unconfirmed)(other.Put(named("a"), []byte("a")))
		other.commit("a")
	})
}

func TestAPayloadIsNotRefusedWhileItMayCommit(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("paid", "cancelling")
		s.log.SetDown(true)
		s.put("on its way")
		must(s.t, s.Close())
		other, references := s.another(), []string{"paid", "cancelling", "on its way"}
		for _, reference := range append(references, "nowhere") {
			_, err := other.Put(named(reference), []byte("another"))
			if must(s.t, err); reference == "cancelling" {
				other.cancel(reference)
			}
			wantRefusal(s.t, outbox.Unconfirmed)(other.Put(named(reference), []byte(reference)))
		}
		must(s.t, other.Close())
		s.log.SetDown(false)
		s.open()
		s.drain()
		other.open()
		for _, reference := range references {
			if got, err := other.Put(named(reference), []byte(reference)); err != nil || got.State != outbox.Committed {
				s.t.Errorf("the paid payload of %q got %+v, %v", reference, got, err)
			}
		}
		wantRefusal(s.t, api.Conflict)(other.Put(named("nowhere"), []byte("nowhere")))
	})
}

func TestAnotherPayloadIsNeverCalledCommitted(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		aged := outbox.Name{Reference: "aged", Created: time.Now().Add(time.Second - outbox.DefaultMaxAge)}
		s.pay(aged)
		s.commit("put first", "cancelled first")
		s.log.Trim(true)
		other := s.another()
		time.Sleep(2 * time.Second)
		s.log.SetDown(true)
		other.cancel("cancelled first")
		for _, reference := range []string{"put first", "cancelled first"} {
			_, err := other.Put(named(reference), []byte("another"))
			must(s.t, err)
		}
		other.cancel("put first")
		wantRefusal(s.t, outbox.Unconfirmed)(other.Put(aged, []byte("aged")))
		s.log.SetDown(false)
		other.await("put first", outbox.Conflict)
		other.await("cancelled first", outbox.Conflict)
		wantRefusal(s.t, api.Conflict)(other.Put(aged, []byte("another")))
		other.pay(aged)
	})
}

func TestARowWithNoPayloadLetsTheLogCompareItsRepeat(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a", "b")
		s.wantKept(2*keep, 0)
		must(s.t, s.Close())
		s.log.Restore(0)
		other := s.another()
		_, err := other.Put(named("a"), []byte("another"))
		must(s.t, err)
		other.commit("b")
		s.log.Trim(true)
		s.open()
		time.Sleep(time.Minute)
		s.pay(named("a"))
		s.pay(named("b"))
		s.await("a", outbox.Conflict)
		s.await("b", outbox.Committed)
	})
}

func TestAPutIsTurnedDownOnlyIfItIsKnownToBeTooOld(t *testing.T) {
	inSimulatedTime(t, func(s *shop, offset *atomic.Int64) {
		put := func(s *shop, reference string, created time.Time) (outbox.Transfer, error) {
			return s.Put(outbox.Name{Reference: reference, Created: created}, []byte(reference))
		}
		nearly := time.Now().Add(time.Minute - outbox.DefaultMaxAge)
		_, err := put(s, "paid", nearly)
		must(s.t, err)
		time.Sleep(2 * time.Minute)
		other := s.another()
		if got, err := put(other, "paid", nearly); err != nil || got.State != outbox.Committed {
			s.t.Errorf("the repeat of a paid transfer got %+v, %v", got, err)
		}
		if wantRefusal(s.t, api.TooOld)(put(other, "unpaid", nearly)); other.Status().Cancelled != 0 || len(s.log.Records()) != 2 || len(s.log.Payloads()) != 1 {
			s.t.Errorf("the status is %+v", other.Status())
		}

		setClock(offset, year)
		_, err = put(s, "under a fast clock", time.Now())
		must(s.t, err)
		s.log.SetDown(true)
		s.restart()
		_, err = put(s, "with no other clock", time.Now())
		must(s.t, err)
	})
}
