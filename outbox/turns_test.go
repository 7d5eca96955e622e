package outbox_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

// besideBothReleases runs a test on validators that state the turn, and on those of release 0.6.0.
func besideBothReleases(t *testing.T, run func(s *shop)) {
	t.Parallel()
	for _, turn := range []time.Duration{5 * time.Second, 0} {
		t.Run(fmt.Sprint("turn=", turn), func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				s.log.Turn.Store(int64(turn))
				s.cfg.Keep = day
				s.restart()
				run(s)
			})
		})
	}
}

// payUnheard leaves the outbox closed, and cancelling a transfer whose commit it has missed.
func (s *shop) payUnheard(reference string) {
	synctest.Wait() // an outbox whose start this outage cut short would rest for seconds
	s.log.SetDown(true)
	s.put(reference)
	s.cancel(reference)
	must(s.t, s.Close())
	s.log.SetDown(false)
	id, err := api.DeriveID(reference, created)
	must(s.t, err)
	s.log.Append(api.Write{Gateway: fakelog.Key.Gateway, ID: id, Payload: []byte(reference)})
}

func TestAnOutboxThatHasCalledATransferPaidPaysItAgainAfterARestore(t *testing.T) {
	for how, ask := range map[string]func(*shop){
		"to a GET":    func(s *shop) { s.await("sale", outbox.Committed) },
		"to a DELETE": func(s *shop) { s.cancel("sale"); s.await("sale", outbox.Committed) },
		"behind a backlog": func(s *shop) {
			s.refuseFor(time.Minute, named("backlog"), false)
			s.put("backlog")
			s.await("sale", outbox.Committed)
		},
	} {
		t.Run(how, func(t *testing.T) {
			besideBothReleases(t, func(s *shop) {
				other := s.another()
				s.payUnheard("sale")
				ask(other)
				other.put("refund")
				time.Sleep(time.Second)
				s.log.Restore(0)
				s.open()
				if time.Sleep(time.Minute); how == "behind a backlog" {
					other.wantPaid("sale", "backlog", "refund")
				} else {
					other.wantPaid("refund", "sale") // its own payment goes first
				}
				s.await("sale", outbox.Committed)
			})
		})
	}
}

func TestAFoundPaymentPassesABacklogOfManyChunks(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		s.cfg = s.cfg.Small()
		other := s.another()
		s.payUnheard("sale")
		s.log.Judge(always(api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 500}))
		other.putMany(200)
		other.await("sale", outbox.Committed)
		s.log.Restore(0)
		s.log.Judge(nil)
		s.cfg = s.cfg.Sized(0, 0) // as its folder was made
		s.open()
		time.Sleep(time.Minute)
		if paid := s.log.Payloads(); len(paid) != 201 || paid[0] != "sale" {
			s.t.Fatalf("the log holds %q", paid)
		}
	})
}

func TestALookAtAnotherOutboxDoesNotUpsetTheOrderAfterARestore(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		s.commit("charge", "refund")
		other := s.another()
		other.await("refund", outbox.Committed)
		s.refuseFor(3*time.Minute, named("charge"), false)
		s.log.Restore(0)
		other.restart()
		time.Sleep(3 * time.Minute)
		s.wantPaid("charge", "refund")
		other.wantPaid("charge", "refund")
	})
}

func TestOutboxesThatHaveLookedAtEachOtherKeepTheirOrdersAfterARestore(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		other := s.another()
		s.commit("sale")
		other.commit("other sale")
		s.await("other sale", outbox.Committed)
		other.await("sale", outbox.Committed)
		s.commit("charge", "refund")
		other.commit("other charge", "other refund")
		s.await("other refund", outbox.Committed)
		other.await("refund", outbox.Committed)
		s.log.Restore(0)
		time.Sleep(3 * time.Minute)
		paid := s.log.Payloads()
		if len(paid) != 6 || slices.Index(paid, "refund") < slices.Index(paid, "charge") || slices.Index(paid, "other refund") < slices.Index(paid, "other charge") {
			s.t.Fatalf("the log holds %q", paid)
		}
	})
}

func TestARefundFollowsAFoundChargeThatWasPutAtItsOutbox(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		s.commit("charge")
		other := s.another()
		other.await("charge", outbox.Committed)
		other.commit("charge", "refund")
		must(s.t, s.Close())
		s.log.Restore(0)
		time.Sleep(3 * time.Minute)
		other.wantPaid("charge", "refund")
	})
}

func TestAFoundRefundTakesItsPlaceInTheOrderWhenItIsPut(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		s.commit("charge", "refund")
		other := s.another()
		other.await("refund", outbox.Committed)
		other.commit("charge", "refund")
		other.restart()
		must(s.t, s.Close())
		s.log.Restore(0)
		time.Sleep(3 * time.Minute)
		other.wantPaid("charge", "refund")
	})
}

func TestAnOutboxThatWasAwayReportsThatAFoundPaymentHasPassedItsEarlierOne(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		s.commit("charge", "refund")
		s.another().await("refund", outbox.Committed)
		must(s.t, s.Close())
		s.log.Restore(0)
		time.Sleep(3 * time.Minute)
		s.open()
		s.wantPaid("refund", "charge")
		s.wantProblem(`"charge", and perhaps some just before it, is now out of order, behind "refund"`)
	})
}

func TestAnOutboxThatHasCalledATransferCancelledSendsItsVoidAgain(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		holder, other := s.holdElsewhere(named("sale")), s.another()
		s.cancel("sale")
		other.await("sale", outbox.Cancelled)
		must(s.t, s.Close()) // and its folder is lost
		s.log.Restore(0)
		holder.open()
		holder.wantPaid()
	})
}

func TestAnOutboxWithNoRoomCallsNoOtherOutboxsTransferPaid(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("sale")
		s.cfg.MaxBytes = 1
		other := s.another()
		wantRefusal(s.t, outbox.Full)(other.Get(named("sale")))
		time.Sleep(2 * keep) // by when no restore calls for it
		other.await("sale", outbox.Committed)
	})
}

func TestARequestJustAfterARestoreOverturnsNoFinalAnswer(t *testing.T) {
	for _, at := range []string{"a running outbox", "a new one"} {
		t.Run(at, func(t *testing.T) {
			besideBothReleases(t, func(s *shop) {
				other := s.another()
				other.commit("hello")
				s.commit("paid")
				s.cancel("cancelled")
				s.wantVoid("cancelled")
				must(s.t, s.Close())
				if s.log.Restore(1); at == "a new one" {
					other = s.another()
				} else {
					other.restart()
				}
				time.Sleep(time.Second)
				other.put("cancelled")
				other.cancel("paid")
				time.Sleep(3 * time.Second) // as if its next look at the epoch came only then
				s.open()
				other.wantPaid("hello", "paid")
			})
		})
	}
}

func TestALateCancellationDoesNotUndoAPaymentThatWaitsForItsTurn(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		other := s.another()
		s.payUnheard("sale")
		other.await("sale", outbox.Committed)
		other.commit("refund")
		s.log.Restore(0)
		other.restart()
		time.Sleep(time.Second)
		for _, reference := range []string{"sale", "refund"} {
			other.cancel(reference)
		}
		s.open()
		other.wantPaid("refund", "sale") // its own payment goes first
	})
}

func TestARestoreThatInterruptsAGrowthHasItsTurns(t *testing.T) {
	besideBothReleases(t, func(s *shop) {
		other := s.another()
		other.commit("hello")
		s.cancel("sale")
		s.wantVoid("sale")
		must(s.t, s.Close())
		s.log.SetDown(true)
		other.put("sale")
		must(s.t, other.BeginLosslessRecovery(2))
		must(s.t, other.Close())
		s.log.Restore(1)
		s.log.SetDown(false)
		other.open()
		time.Sleep(3 * time.Second)
		s.open()
		other.wantPaid("hello")
	})
}

func TestOutboxesThatCheckAtDifferentRatesKeepTheirTurns(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cfg.CheckEvery = 100 * time.Millisecond
		quick := s.holdElsewhere(named("sale"))
		s.cfg.CheckEvery = time.Hour
		s.restart()
		s.cancel("sale")
		s.wantVoid("sale")
		time.Sleep(time.Second)
		s.log.Restore(0)
		quick.open()
		quick.wantPaid()
	})
}

// keyless is a log that lacks the gateway's key until a time.
type keyless struct {
	client.Transport
	until time.Time
}

var errNoKey = api.Errorf(api.UnknownKey, "no such key")

func (k keyless) CheckIn(ctx context.Context, request api.CheckIn) (api.CheckInResult, uint64, error) {
	if time.Now().Before(k.until) {
		return api.CheckInResult{}, 0, errNoKey
	}
	return k.Transport.CheckIn(ctx, request)
}

func TestTimeWithoutTheGatewaysKeyDoesNotUseUpTheTurns(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		other := s.holdElsewhere(named("sale"))
		s.cancel("sale")
		s.wantVoid("sale")
		must(s.t, s.Close())
		s.log.Restore(0)
		other.cfg.Cluster.Transports = []client.Transport{keyless{s.cfg.Cluster.Transports[0], time.Now().Add(time.Minute)}}
		other.open()
		time.Sleep(time.Minute + 4*time.Second)
		s.open()
		other.wantPaid()
	})
}

// slowAnswers holds the answers to ordered writes back.
type slowAnswers struct{ client.Transport }

func (a slowAnswers) WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	results, epoch, err := a.Transport.WriteOrdered(ctx, order, writes)
	select {
	case <-time.After(time.Second):
		return results, epoch, err
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
}

func TestACancellingOutboxHearsItsOwnCommitThoughItsVoidIsHeldUp(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cfg.Cluster.Transports = []client.Transport{slowAnswers{s.cfg.Cluster.Transports[0]}}
		s.restart()
		s.put("sale")
		time.Sleep(100 * time.Millisecond)
		s.log.SetDown(true)
		s.cancel("sale")
		time.Sleep(2 * time.Second)
		if got, err := s.Get(named("sale")); got.State != outbox.Committed {
			s.t.Fatalf("it says %+v, %v", got, err)
		}
	})
}

func TestAnOutboxThatHasYetToFollowARestoreDoesNotReportThatNothingWaits(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("sale")
		time.Sleep(time.Second)
		s.log.Restore(0)
		s.log.CheckedIn.Store(nil)
		must(s.t, s.Close())
		if report := s.log.CheckedIn.Load(); report != nil && report.Waiting == 0 {
			s.t.Fatalf("it has reported %+v", report)
		}
	})
}

func TestATransferIsTakenForAsLongAsTheLogRemembersIDs(t *testing.T) {
	for _, c := range []struct{ remembers, maxAge, want time.Duration }{
		{2 * day, 0, 2 * day}, {30 * day, 0, 30 * day}, {2 * day, 7 * day, 2 * day}, {30 * day, 3 * day, 3 * day}, {-time.Second, 0, outbox.DefaultMaxAge},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				s.log.Remembers.Store(int64(c.remembers / time.Second))
				s.cfg.MaxAge = c.maxAge
				s.restart()
				limit := time.Now().Add(-c.want).Truncate(time.Millisecond)
				wantRefusal(s.t, api.TooOld)(s.Put(outbox.Name{Reference: "old", Created: limit.Add(-time.Hour)}, []byte("old")))
				s.pay(outbox.Name{Reference: "young", Created: limit.Add(time.Hour)})
				s.wantPaid("young")
			})
		})
	}
}
