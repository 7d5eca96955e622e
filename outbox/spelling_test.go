package outbox_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

const smallUUID, laterUUID = "919108f7-52d1-4320-9bac-f847db4148a8", "a19108f7-52d1-4320-9bac-f847db4148a8"

// refuses wants a reference to be neither paid, nor called unknown or cancelled.
func (s *shop) refuses(reference string) {
	s.t.Helper()
	wantRefusal(s.t, api.Malformed)(s.Put(named(reference), []byte(reference)))
	wantRefusal(s.t, api.Malformed)(s.Get(named(reference)))
	wantRefusal(s.t, api.Malformed)(s.Cancel(named(reference)))
}

func TestNoOutboxTakesASecondSpellingOfAReference(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit(smallUUID, "sale-\u00e9")
		for _, at := range []*shop{s, s.another()} {
			for _, other := range []string{strings.ToUpper(smallUUID), strings.ReplaceAll(smallUUID, "-", ""), "{" + smallUUID + "}", "sale-\u00e9  ", "sale-e\u0301"} {
				at.refuses(other)
			}
		}
		s.wantLog(smallUUID, "sale-\u00e9")
	})
}

var capitalUUID, laterCapitals = strings.ToUpper(smallUUID), strings.ToUpper(laterUUID)

func (s *shop) declare(way api.Spelling) {
	s.log.SpelledAt.Store(created.Add(time.Second).UnixMilli())
	s.log.Spelling.Store(uint32(way.Stated()))
}

// inOutage opens an empty outbox that takes some transfers before it has heard from the log.
func (s *shop) inOutage(references ...string) *shop {
	s.log.SetDown(true)
	other := s.another()
	other.put(references...)
	return other
}

// wantInTheEnd looks at the log once everything has had time to happen.
func (s *shop) wantInTheEnd(want ...string) {
	s.t.Helper()
	time.Sleep(5 * time.Minute)
	if got := s.log.Payloads(); !slices.Equal(got, want) || len(s.log.Records()) != len(want) {
		s.t.Fatalf("the log has %q among %d records, want %q", got, len(s.log.Records()), want)
	}
}

func TestEveryOutboxTakesTheGatewaysSpelling(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("fee")
		s.declare(api.CapitalUUIDs)
		s.commit(capitalUUID) // before its next check-in
		s.refuses(smallUUID)
		s.another().refuses(smallUUID)
		s.wantInTheEnd("fee", capitalUUID)
	})
}

func TestAnOutboxThatHasNotHeardOfASpellingPaysNoRespelledRepeat(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("fee")
		time.Sleep(time.Second)
		s.declare(api.CapitalUUIDs)
		s.another().commit(capitalUUID)
		s.put(smallUUID, "next")
		s.wantInTheEnd("fee", capitalUUID, "next")
		s.refuses(smallUUID)
	})
}

func TestARespelledRepeatFromAnOutageIsNeitherPaidNorVoided(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.declare(api.CapitalUUIDs)
		s.commit(capitalUUID, laterCapitals)
		empty := s.inOutage(smallUUID, "fee")
		empty.cancel(laterUUID)
		s.log.SetDown(false)
		s.wantInTheEnd(capitalUUID, laterCapitals, "fee")
		empty.refuses(smallUUID)
		empty.refuses(laterUUID)
		empty.wantProblem("2 transfers are lost")
	})
}

func TestAnEmptyOutboxHoldsTheUsualSpellingInAnOutage(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.inOutage(smallUUID)
		s.log.SetDown(false)
		s.wantInTheEnd(smallUUID)
	})
}

// The fake log is at level 5, and states no spelling until one is declared. A folder of release 0.6.0 knows none either.
func TestAnUnusualBacklogWaitsForItsSpelling(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		old := s.inOutage(capitalUUID, "fee")
		s.log.SetDown(false)
		s.wantInTheEnd()
		old.wantProblem("weir gateway spelling")
		old.put(laterCapitals, smallUUID)
		old.restart()
		s.wantInTheEnd()
		s.declare(api.CapitalUUIDs)
		s.wantInTheEnd(capitalUUID, "fee", laterCapitals)
		old.refuses(smallUUID)
	})
}

func TestAWrongDeclarationDropsNoBacklog(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.declare(api.BareUUIDs)
		backlog := make([]string, 3000) // which takes several steps
		for i := range backlog {
			backlog[i] = fmt.Sprintf("%s%04d", capitalUUID[:32], i)
		}
		s.inOutage(backlog...)
		s.log.SetDown(false)
		s.wantInTheEnd()
		s.declare(api.CapitalUUIDs)
		s.wantInTheEnd(backlog...)
	})
}

func TestALaterDeclarationSendsNothingThatWasRefused(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.declare(api.BareUUIDs)
		put, awaited, cancelled, seen := capitalUUID[:35]+"1", capitalUUID[:35]+"2", capitalUUID[:35]+"3", capitalUUID[:35]+"4"
		held := s.inOutage(put, awaited, cancelled, seen)
		s.log.SetDown(false)
		s.wantInTheEnd()
		wantRefusal(s.t, api.Malformed)(held.Put(named(put), []byte(put)))
		wantRefusal(s.t, api.Malformed)(held.Wait(s.t.Context(), named(awaited)))
		wantRefusal(s.t, api.Malformed)(held.Cancel(named(cancelled)))
		wantRefusal(s.t, api.Malformed)(held.Get(named(seen)))
		held.restart()
		s.declare(api.CapitalUUIDs)
		s.wantInTheEnd(seen)
		held.commit(put)
		s.wantInTheEnd(seen, put)
	})
}

func TestALateDeclarationSendsNothingThatWasPaidInTheUsualSpelling(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		held := s.inOutage(capitalUUID, laterCapitals)
		s.log.SetDown(false)
		s.commit(smallUUID)
		s.declare(api.CapitalUUIDs)
		s.wantInTheEnd(smallUUID, laterCapitals)
		held.refuses(capitalUUID)
	})
}

func TestAFolderKeepsASpellingThatARestoreHasLost(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.declare(api.CapitalUUIDs)
		s.commit(capitalUUID)
		s.log.Restore(0)
		s.log.Spelling.Store(0)
		s.restart()
		s.wantInTheEnd()
		s.wantProblem("rejects")
		s.refuses(smallUUID)
		s.declare(api.CapitalUUIDs)
		s.wantInTheEnd(capitalUUID)
	})
}

func TestAPaymentIsMadeGoodInItsFormerSpelling(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit(smallUUID)
		s.log.Restore(0)
		s.declare(api.CapitalUUIDs)
		s.wantInTheEnd(smallUUID)
		s.await(smallUUID, outbox.Committed)
	})
}

func TestAChangeOfSpellingRevivesNoRespelledRepeat(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.declare(api.CapitalUUIDs)
		s.inOutage(smallUUID)
		s.log.SetDown(false)
		s.wantInTheEnd()
		s.commit(capitalUUID)
		s.declare(api.AnySpelling)
		s.wantInTheEnd(capitalUUID)
	})
}

func TestARepeatInAChangedSpellingIsNotPaid(t *testing.T) {
	for _, c := range []struct{ was, is api.Spelling }{{0, api.CapitalUUIDs}, {api.CapitalUUIDs, 0}, {api.BareUUIDs, api.BracedUUIDs}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				paid, repeat, next := c.was.Respell(smallUUID), c.is.Respell(smallUUID), c.is.Respell(laterUUID)
				s.declare(c.was)
				s.commit(paid)
				s.declare(c.is)
				unaware := s.inOutage(repeat)
				s.log.SetDown(false)
				s.wantInTheEnd(paid)
				payer, canceller := s.another(), s.another()
				wantRefusal(s.t, api.Malformed)(payer.Get(named(repeat)))
				payer.put(repeat)
				canceller.cancel(repeat)
				s.wantInTheEnd(paid)
				for _, at := range []*shop{payer, canceller, unaware} {
					at.refuses(repeat)
				}
				s.commit(next)
				s.wantInTheEnd(paid, next)
			})
		})
	}
}

func TestANameFromAfterADeclarationNeedsNoLookup(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.declare(api.CapitalUUIDs)
		s.log.SpelledAt.Store(created.Add(-time.Hour).UnixMilli())
		s.commit(laterCapitals)
		time.Sleep(time.Minute)
		before := s.log.Lookups()
		s.put(capitalUUID)
		if time.Sleep(time.Second); len(s.log.Payloads()) != 2 || s.log.Lookups() > before+1 { // which may be a routine check of its last commit
			s.t.Fatalf("it has made %d lookups", s.log.Lookups()-before)
		}
	})
}

// The two IDs share their millisecond, so in one direction the repeat's lies above the highest that is forgotten.
func TestARepeatOfTheLastForgottenSaleInAChangedSpellingIsNotPaid(t *testing.T) {
	for _, c := range []struct{ was, is api.Spelling }{{0, api.CapitalUUIDs}, {api.CapitalUUIDs, 0}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				paid, repeat := c.was.Respell(smallUUID), c.is.Respell(smallUUID)
				s.declare(c.was)
				s.commit(paid)
				s.log.Trim(false)
				s.declare(c.is)
				other := s.another()
				for range 2 {
					_, _ = other.Put(named(repeat), []byte(repeat)) // which may be refused at once, or later
					s.wantInTheEnd(paid)
				}
				if transfer, err := other.Get(named(repeat)); transfer.State != outbox.TooOld {
					wantRefusal(s.t, api.Malformed)(transfer, err)
				}
			})
		})
	}
}
