package outbox_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/outbox"
)

func (s *shop) putLegs(reference string, legs ...string) (outbox.Transfer, error) {
	var further [][]byte
	for _, leg := range legs {
		further = append(further, []byte(leg))
	}
	return s.PutItem(outbox.Item{Name: named(reference), Payload: []byte(reference), Legs: further})
}

// putSale stores a transfer of three legs.
func (s *shop) putSale() {
	s.t.Helper()
	_, err := s.putLegs("debit", "credit", "fee")
	must(s.t, err)
}

func TestLegsKeepTheirPlaceThroughARestartAndARestore(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		s.log.SetDown(true)
		s.put("before")
		s.putSale()
		s.put("after")
		s.restart()
		s.wantPaid("before", "debit", "credit", "fee", "after")
		s.log.Restore(1)
		s.wantPaid("before", "debit", "credit", "fee", "after")
		if s.await("debit", outbox.Committed).Position != 2 || s.log.Bundled.Load() != 6 {
			s.t.Errorf("%d writes were bundled", s.log.Bundled.Load())
		}
	})
}

func TestAVoidAtAnyOutboxStopsEveryLeg(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.SetDown(true)
		s.putSale()
		s.put("after")
		must(s.t, s.Close())
		s.log.SetDown(false)
		other := s.another()
		other.cancel("debit")
		other.await("debit", outbox.Cancelled)
		s.open()
		s.wantPaid("after")
		s.await("debit", outbox.Cancelled)
	})
}

func TestAnOutboxThatHasCalledLegsPaidPaysThemAllAgainAfterARestore(t *testing.T) {
	for how, ask := range map[string]func(*shop){
		"to a GET": func(*shop) {},
		"to a PUT": (*shop).putSale,
	} {
		t.Run(how, func(t *testing.T) {
			besideBothReleases(t, func(s *shop) {
				s.putSale()
				s.await("debit", outbox.Committed)
				must(s.t, s.Close())
				other := s.another()
				ask(other)
				other.await("debit", outbox.Committed)
				s.log.Restore(0)
				time.Sleep(2 * time.Minute)
				other.wantPaid("debit", "credit", "fee")
			})
		})
	}
}

func TestOtherLegsUnderOneNameAreAConflict(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.putSale()
		s.await("debit", outbox.Committed)
		for _, legs := range [][]string{nil, {"credit"}, {"credit", "tax"}, {"credit", "fee", "tax"}} {
			wantRefusal(s.t, api.Conflict)(s.putLegs("debit", legs...))
			other := s.another()
			_, err := other.putLegs("debit", legs...)
			must(s.t, err)
			other.await("debit", outbox.Conflict)
			other.putSale() // which the log has
		}
		s.wantPaid("debit", "credit", "fee")
	})
}

func TestTrimmedLegsAreComparedAndNotPaidAgain(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.putSale()
		s.await("debit", outbox.Committed)
		s.log.Trim(true)
		other := s.another()
		s.log.SetDown(true)
		other.putSale()
		other.cancel("debit")
		other.wantPaid("debit", "credit", "fee")
		other.await("debit", outbox.Committed)
	})
}

// putSaleThatCannotBeSent has the outbox take it before it can know that.
func (s *shop) putSaleThatCannotBeSent() {
	s.log.SetDown(true)
	s.restart()
	s.putSale()
	s.put("after")
	s.log.Unbundles.Store(true)
	s.log.SetDown(false)
	time.Sleep(time.Minute)
}

func TestLegsAreNotTakenUntilBundlesAreAllowed(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.Unbundles.Store(true)
		s.restart()
		wantRefusal(s.t, api.Unbundle)(s.putLegs("debit", "credit", "fee"))
		s.put("after")
		s.wantPaid("after")
		s.log.Unbundles.Store(false)
		s.putSale()
		s.wantPaid("after", "debit", "credit", "fee")

		s.log.Unbundles.Store(true)
		s.putSale()
		if repeat, err := s.another().putLegs("debit", "credit", "fee"); err != nil || repeat.State != outbox.Committed {
			s.t.Errorf("a repeat at another outbox is %q: %v", repeat.State, err)
		}
	})
}

func TestLegsThatWereTakenKeepTheirPlaceUntilBundlesAreAllowed(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.putSaleThatCannotBeSent()
		if s.wantProblem(`"debit"`); len(s.log.Records()) > 0 {
			s.t.Fatalf("the log holds %q", s.log.Payloads())
		}
		s.log.Unbundles.Store(false)
		s.wantPaid("debit", "credit", "fee", "after")
	})
}

func TestLegsThatCannotBeSentHoldUpNothingOnceAnotherOutboxHasCancelledThem(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.putSaleThatCannotBeSent()
		s.another().cancel("debit")
		s.wantPaid("after")
	})
}

func TestLegsThatCannotBeSentHoldUpNothingInAnUnorderedOutbox(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cfg.Unordered = true
		s.putSaleThatCannotBeSent()
		s.await("after", outbox.Committed)
		s.log.Unbundles.Store(false)
		s.wantPaid("after", "debit", "credit", "fee")
	})
}

func TestLegsThatAnOldEdgeTurnsDownAreNamedAndPassed(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.Judge(func(w api.Write) (result api.Result) {
			if w.Bundle.Count > 0 || w.Signature == nil {
				result = api.Result{Outcome: api.Invalid, Reason: api.Malformed, Field: "bundle"}
			}
			return result
		})
		s.cfg.Unordered = true
		s.restart()
		s.putSale()
		s.commit("after")
		s.wantProblem(`"debit"`)
	})
}

func TestAFarOutboxFindsATransferOfManyLegs(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		_, err := s.putLegs("payroll", slices.Repeat([]string{"wage"}, 200)...)
		must(s.t, err)
		s.await("payroll", outbox.Committed)
		far := s.another()
		far.restartBehind(between{onLookup: func(ctx context.Context) { pause.For(ctx, 30*time.Millisecond) }})
		if found, err := far.Get(named("payroll")); err != nil || found.State != outbox.Committed {
			s.t.Errorf("it is %q: %v", found.State, err)
		}
	})
}
