package outbox_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/outboxhttp"
)

// These tests hold an outbox to its final answers.

// holdElsewhere leaves a transfer waiting in another outbox, which is closed.
func (s *shop) holdElsewhere(name outbox.Name) *shop {
	s.log.SetDown(true)
	defer s.log.SetDown(false)
	other := s.another()
	other.pay(name)
	must(s.t, other.Close())
	return other
}

func TestNoOutboxPaysWhatAnotherHasCalledTooOld(t *testing.T) {
	for how, restored := range map[string]bool{"in that epoch": false, "after a restore": true} {
		t.Run(how, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				name := outbox.Name{Reference: "sale", Created: namedNow("").Created.Add(time.Minute - outbox.DefaultMaxAge)}
				other := s.holdElsewhere(name)
				time.Sleep(2 * time.Minute)
				if wantRefusal(s.t, api.TooOld)(s.Put(name, []byte("sale"))); restored {
					s.undoAll()
					s.drain()
				}
				other.open()
				other.wantPaid()
				wantRefusal(s.t, api.TooOld)(s.Put(name, []byte("sale")))
			})
		})
	}
}

func TestNoOutboxPaysWhatAnotherHasGivenUpInAnUpgrade(t *testing.T) {
	onAnOldLog(t, func(s *shop, _ *oldFolder) {
		earlier := s.another()
		earlier.wantPaid()
		s.log.SetDown(true)
		name := namedNow("sale")
		earlier.pay(name)
		must(s.t, earlier.Close())
		s.upgradeLog()
		later := s.another()
		later.pay(name)
		later.wantPaid()
		wantRefusal(s.t, api.TooOld)(later.Put(name, []byte("sale")))
		earlier.open()
		earlier.wantPaid()
	})
}

func TestAnotherPayloadForATooOldTransferIsTooOld(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.Judge(always(api.Result{Outcome: api.Invalid, Reason: api.TooOld}))
		s.put("sale")
		s.await("sale", outbox.TooOld)
		wantRefusal(s.t, api.TooOld)(s.Put(named("sale"), []byte("another")))
	})
}

// beforeLookups lets a test act before each lookup.
type beforeLookups struct {
	client.Transport
	act func()
}

func (b beforeLookups) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	b.act()
	return b.Transport.LookupOwn(ctx, request)
}

var overCapacity = api.Result{Outcome: api.Refused, Reason: api.OverCapacity, RetryAfterMS: 100}

// undoBeforeLookup has a restore empty the log just before the outbox's nth lookup in one with records. It then takes no writes.
func (s *shop) undoBeforeLookup(nth int32) {
	var lookups atomic.Int32
	s.cfg.Cluster = s.log.Cluster()
	s.cfg.Cluster.Transports[0] = beforeLookups{s.cfg.Cluster.Transports[0], func() {
		if len(s.log.Records()) > 0 && lookups.Add(1) == nth {
			s.log.Judge(always(overCapacity))
			s.log.Restore(0)
		}
	}}
	s.restart()
}

// The payment beats the void of an outbox that finds it too old. A restore then undoes it, just before one of that outbox's lookups.
func TestAPutWhosePaymentIsUndoneAsItIsLookedUpIsToBeRepeated(t *testing.T) {
	for nth := range int32(2) {
		t.Run(fmt.Sprint(nth), func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				name := outbox.Name{Reference: "sale", Created: namedNow("").Created.Add(time.Minute - outbox.DefaultMaxAge)}
				other := s.holdElsewhere(name)
				time.Sleep(2 * time.Minute)
				s.undoBeforeLookup(nth + 1)
				s.log.Judge(func(w api.Write) api.Result { return map[bool]api.Result{true: overCapacity}[w.Void] })
				var caller sync.WaitGroup
				caller.Go(func() {
					if transfer, err := s.Put(name, []byte("sale")); !client.HasReason(err, outbox.Unconfirmed) {
						s.t.Errorf("got %+v, %v", transfer, err)
					}
				})
				waitFor(s.t, "the void", func() bool { return s.Status().Cancelling == 1 })
				other.open()
				waitFor(s.t, "the payment", func() bool { return len(s.log.Records()) == 1 })
				s.log.Judge(nil)
				caller.Wait()
			})
		})
	}
}

func TestADeleteWhoseWinnerIsUndoneAsItIsLookedUpIsToBeRepeated(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.another().commit("sale")
		s.undoBeforeLookup(2) // the first tells that the void has lost
		request, answer := httptest.NewRequest(http.MethodDelete, "/v1/outbox/sale?wait=30s", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer token")
		request.Header.Set(outboxhttp.HeaderCreated, created.Format(time.RFC3339Nano))
		if outboxhttp.Handler(s.Outbox, "token").ServeHTTP(answer, request); answer.Code != http.StatusServiceUnavailable {
			s.t.Errorf("got %d %s", answer.Code, answer.Body)
		}
	})
}

// emptyAfterOne is a proxy that passes every question but the first to a validator with no log.
type emptyAfterOne struct {
	client.Transport
	asked *atomic.Bool
}

func (e emptyAfterOne) Info(ctx context.Context) (api.Info, error) {
	if e.asked.Load() {
		return api.Info{}, nil
	}
	time.Sleep(time.Millisecond) // so that questions which were asked together count as one
	e.asked.Store(true)
	return e.Transport.Info(ctx)
}

func TestAnEmptyValidatorBarsNoTransfer(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		name := namedNow("sale")
		cluster := s.log.Cluster()
		cluster.Transports[0] = emptyAfterOne{cluster.Transports[0], new(atomic.Bool)}
		s.cfg.Cluster = cluster
		other := s.another()
		other.wantPaid()
		other.pay(name)
		other.wantPaid("sale")
	})
}

func TestOnlyANewNameIsRefusedForATimeFinerThanAMillisecond(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		fine := outbox.Name{Reference: "sale", Created: created.Add(999_600)}
		wantRefusal(s.t, api.Malformed)(s.Put(fine, []byte("sale")))
		s.commit("sale")
		for _, at := range []*shop{s, s.another()} {
			if got, err := at.Put(fine, []byte("sale")); err != nil || got.State != outbox.Committed {
				s.t.Errorf("the repeat got %+v, %v", got, err)
			}
		}
		s.wantLog("sale")
	})
}

func TestARowWithNoDigestVouchesForNoPayloadAfterARestore(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("sale")
		backup, other := s.log.Copy(), s.another()
		s.log.Trim(false)
		other.cancel("sale")
		other.await("sale", outbox.TooOld)
		other.restoreFrom(backup)
		_, _ = other.Put(named("sale"), []byte("another"))
		other.await("sale", outbox.Conflict)
	})
}

func TestAVoidIsPrunedOnlyOnceNoRestoreCallsForIt(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cancel("sale")
		s.wantVoid("sale")
		s.log.SetDown(true)
		s.log.Restore(0)
		time.Sleep(2 * keep)
		s.wantPruned(time.Now(), 0)
		s.wantPaid()
		s.wantVoid("sale")
		s.wantPruned(time.Now(), 0)
		time.Sleep(2 * keep)
		s.wantPruned(time.Now(), 1)
	})
}

func TestVoidsGoFirstAfterARestore(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		other := s.another()
		other.commit("paid")
		s.log.Judge(takesOnlyVoids)
		other.put("sale")
		must(s.t, other.Close())
		s.log.Judge(nil)
		s.restart() // so that its next look at the epoch is far off
		s.cancel("sale")
		s.wantVoid("sale")
		time.Sleep(time.Second)
		s.log.Restore(0)
		other.open()
		if time.Sleep(time.Second); len(s.log.Payloads()) != 1 {
			s.t.Fatalf("the log holds %q", s.log.Payloads())
		}
		other.restart()
		other.put("later")
		other.wantPaid("paid", "later")
		other.wantVoid("sale")
	})
}

func TestAPendingCancellationLetsAPaymentGoFirstAfterARestore(t *testing.T) {
	for _, how := range []string{"it is only cancelled", "it waited there", "it is put again", "the folder is new", "a new one restarts"} {
		t.Run(how, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				s.commit("sale")
				must(s.t, s.Close())
				s.log.SetDown(strings.Contains(how, "new"))
				other := s.another()
				time.Sleep(time.Second)
				if s.log.SetDown(true); how == "it waited there" {
					other.put("sale")
				}
				other.cancel("sale")
				time.Sleep(5 * time.Second)
				if how == "a new one restarts" {
					must(s.t, other.Close())
				}
				s.log.Restore(0)
				if s.log.SetDown(false); how == "a new one restarts" {
					other.open()
				}
				waitFor(s.t, "the new epoch", func() bool { return other.Status().Epoch == s.log.Epoch() })
				if how == "it is put again" {
					other.put("sale")
					other.restart()
				}
				time.Sleep(s.cfg.CheckEvery / 2)
				s.open()
				if s.wantPaid("sale"); other.Status().Cancelling > 0 {
					s.t.Fatalf("the status is %+v", other.Status())
				}
			})
		})
	}
}

// emptied is a validator that holds no log once its flag is set.
type emptied struct {
	client.Transport
	empty *atomic.Bool
}

func (e emptied) Info(ctx context.Context) (api.Info, error) {
	if e.empty.Load() {
		return api.Info{}, nil
	}
	return e.Transport.Info(ctx)
}

func (e emptied) CheckIn(ctx context.Context, request api.CheckIn) (api.CheckInResult, uint64, error) {
	if e.empty.Load() {
		return api.CheckInResult{}, 0, api.Errorf(api.CatchingUp, "it has no log yet")
	}
	return e.Transport.CheckIn(ctx, request)
}

func TestAnIdleOutboxLeavesAnEmptyValidatorAndNoticesARestore(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		whole := s.log.Cluster().Transports[0]
		empty := new(atomic.Bool)
		s.cfg.Cluster.Transports = []client.Transport{emptied{whole, empty}, whole}
		s.restart()
		s.commit("sale")
		time.Sleep(time.Minute)
		empty.Store(true)
		s.log.SetDown(true)
		time.Sleep(time.Minute) // in which only the empty one answers
		s.log.Restore(0)
		s.wantPaid("sale")
	})
}

func TestACancellationThatIsOvertakenIsAProblem(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cancel("sale")
		s.wantVoid("sale")
		must(s.t, s.Close())
		s.log.Restore(0)
		s.another().commit("sale")
		s.open()
		s.wantPaid("sale")
		if s.restart(); !strings.Contains(strings.Join(s.Status().Problems, " "), `"sale" is paid at position 1`) {
			s.t.Fatalf("the status is %+v", s.Status())
		}
	})
}

func TestATransferThatIsTooOldBecauseItWasPaidIsNotVoidedAfterARestore(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		backup, other := s.log.Copy(), s.holdElsewhere(named("sale"))
		s.commit("sale")
		must(s.t, s.Close())
		s.log.Trim(false)
		other.open()
		if got, err := other.Watch(s.t.Context(), named("sale")); err != nil || got.State != outbox.TooOld {
			s.t.Fatalf("it says %+v, %v", got, err)
		}
		other.restoreFrom(backup)
		s.open()
		s.wantPaid("sale")
	})
}

func TestAFineTimeFromBeforeTheFoldersUpgradeIsTaken(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		fine := outbox.Name{Reference: "sale", Created: namedNow("").Created.Add(time.Microsecond)}
		(&oldFolder{shop: s}).upgrade("")
		s.wantPaid()
		s.pay(fine)
		s.wantPaid("sale")
	})
}

// noCheckIns lets lookups through, but keeps the outbox from checking the log's upgrade.
type noCheckIns struct {
	client.Transport
	until time.Time
}

func (n noCheckIns) CheckIn(ctx context.Context, request api.CheckIn) (api.CheckInResult, uint64, error) {
	if time.Now().Before(n.until) {
		return api.CheckInResult{}, 0, client.ErrUnreachable
	}
	return n.Transport.CheckIn(ctx, request)
}

func TestANewOutboxCallsNoTransferCancelledThatAnOldIDHasPaid(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		paid := old.take("paid", outbox.Committed)
		s.log.Upgrade()
		first := s.another()
		first.wantPaid("paid")
		wantRefusal(s.t, api.TooOld)(first.Put(paid, []byte("paid")))
		s.cfg.Cluster.Transports = []client.Transport{noCheckIns{s.cfg.Cluster.Transports[0], time.Now().Add(time.Second)}}
		if got, _ := s.another().Get(paid); got.State == outbox.Cancelled {
			s.t.Fatalf("it says %+v", got)
		}
	})
}

func TestANameThatIsTurnedDownDoesNotCountAsCancelled(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cancel("cancelled")
		s.drain()
		wantRefusal(s.t, api.TooOld)(s.Put(outbox.Name{Reference: "aged", Created: time.Unix(1, 0)}, []byte("aged")))
		for range 2 {
			if got := s.Status(); got.Cancelled != 1 || len(got.Problems) > 0 {
				s.t.Fatalf("the status is %+v", got)
			}
			s.restart()
		}
	})
}
