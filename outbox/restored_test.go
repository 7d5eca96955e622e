package outbox_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

// These tests hold an outbox to its final answers after a restore.

func (s *shop) wantProblem(words string) {
	s.t.Helper()
	if !strings.Contains(strings.Join(s.Status().Problems, " "), words) {
		s.t.Fatalf("the status is %+v, want a problem with %q", s.Status(), words)
	}
}

func TestANameThatTheLeaderCalledTooOldIsNotPaidAfterARestore(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"with no row", "with a row", "when it is told only afterwards"} {
		t.Run(how, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				name := outbox.Name{Reference: "sale", Created: namedNow("").Created.Add(time.Minute - outbox.DefaultMaxAge)}
				cutOff, asked := s.holdElsewhere(name), s.another()
				if must(s.t, asked.Close()); how != "with no row" {
					asked = s.holdElsewhere(name)
				}
				s.pay(namedNow("later"))
				s.wantPaid("later")
				backup := s.log.Copy()
				s.log.Trim(false)
				asked.open()
				if asked.wantPaid("later"); how == "when it is told only afterwards" {
					asked.restoreFrom(backup)
					_, _ = asked.Put(name, []byte("sale"))
					asked.wantPaid("later")
					wantRefusal(s.t, api.TooOld)(asked.Put(name, []byte("sale")))
				} else {
					wantRefusal(s.t, api.TooOld)(asked.Put(name, []byte("sale")))
					asked.wantPruned(time.Now().Add(time.Second), 0)
					asked.restart()
					s.log.RestoreFrom(backup)
				}
				cutOff.open()
				cutOff.wantPaid("later")
				wantRefusal(s.t, api.TooOld)(asked.Put(name, []byte("sale")))
			})
		})
	}
}

func TestAPaymentGoesBeforeTheVoidOfItsTooOldRepeatOrIsReported(t *testing.T) {
	for how, away := range map[string]bool{"its outbox runs": false, "its outbox is away": true} {
		t.Run(how, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				backup, other := s.log.Copy(), s.holdElsewhere(named("sale"))
				s.commit("sale")
				s.log.Trim(false)
				other.open()
				other.await("sale", outbox.TooOld)
				wantRefusal(s.t, api.TooOld)(other.Put(named("sale"), []byte("sale")))
				s.restart() // so that its next look at the epoch is far off
				if time.Sleep(time.Second); away {
					must(s.t, s.Close())
				}
				s.log.RestoreFrom(backup)
				if other.restart(); !away {
					s.wantPaid("sale")
					other.wantProblem(`"sale" was too old, and is paid`)
					return
				}
				other.wantPaid()
				s.open()
				s.wantPaid()
				s.wantProblem(`"sale" was paid, and is cancelled`)
			})
		})
	}
}

func TestAnOutboxThatHadNeverReachedTheLogLetsVoidsGoFirst(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		other := s.holdElsewhere(named("sale"))
		s.restart() // so that its next look at the epoch is far off
		s.cancel("sale")
		s.wantVoid("sale")
		time.Sleep(2 * time.Second)
		s.log.Restore(0)
		other.open()
		other.wantPaid()

		fresh := s.another()
		fresh.put("new")
		if time.Sleep(time.Second); fresh.Status().Committed != 1 {
			s.t.Fatalf("an outbox that began after the restore has the status %+v", fresh.Status())
		}
	})
}

func TestAnOutageDoesNotUseUpTheWaitForVoids(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		other := s.holdElsewhere(named("sale"))
		s.restart() // so that its next look at the epoch is far off
		s.cancel("sale")
		s.wantVoid("sale")
		time.Sleep(time.Second)
		s.log.Restore(0)
		other.open()
		time.Sleep(time.Second)
		s.log.SetDown(true)
		time.Sleep(time.Minute)
		must(s.t, s.Close())
		s.log.SetDown(false)
		time.Sleep(s.cfg.CheckEvery / 2) // as if its next look came only then
		s.open()
		other.wantPaid()
	})
}

func TestAVoidWhoseAnswerIsLostIsSentAgainAfterARestore(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		name := outbox.Name{Reference: "sale", Created: namedNow("").Created.Add(time.Minute - outbox.DefaultMaxAge)}
		other := s.holdElsewhere(name)
		time.Sleep(2 * time.Minute)
		var void atomic.Pointer[api.Write]
		s.log.Judge(func(w api.Write) api.Result {
			void.Store(&w)
			return api.Result{Outcome: api.Unknown, Reason: api.TimedOut, RetryAfterMS: 100}
		})
		wantRefusal(s.t, outbox.Unconfirmed)(s.Put(name, []byte("sale")))
		must(s.t, s.Close())
		s.log.Judge(nil)
		s.log.Append(*void.Load())
		s.open()
		s.drain()
		_, _ = s.Put(name, []byte("sale"))
		s.undoAll()
		other.open()
		other.wantPaid()
	})
}

func TestATooOldTransferThatIsPrunedKeepsItsVoidForARestore(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		other := s.holdElsewhere(named("sale"))
		s.log.Judge(always(api.Result{Outcome: api.Invalid, Reason: api.TooOld}))
		s.put("sale")
		time.Sleep(2 * keep)
		s.await("sale", outbox.TooOld)
		s.log.Judge(nil)
		for range 2 {
			if _, err := s.Prune(s.t.Context(), outbox.Pruning{Before: time.Now(), Lost: true}); err != nil || len(s.Status().Problems) > 0 {
				s.t.Fatalf("it ended with %v, and the status is %+v", err, s.Status())
			}
		}
		s.undoAll()
		other.open()
		other.wantPaid()
		time.Sleep(2 * keep)
		s.wantPruned(time.Now(), 1)
	})
}

// refuseFor refuses every write under one name's ID for a while, as a rush does to an outbox with much before it.
func (s *shop) refuseFor(d time.Duration, name outbox.Name, void bool) {
	id, err := api.DeriveID(name.Reference, name.Created)
	must(s.t, err)
	end := time.Now().Add(d)
	s.log.Judge(func(w api.Write) (result api.Result) {
		if w.ID == id && w.Void == void && time.Now().Before(end) {
			result = api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 500}
		}
		return result
	})
}

func TestATransferWaitsForAsLongAsAnotherOutboxSendsVoidsAgain(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		other := s.holdElsewhere(named("sale"))
		s.cancel("sale")
		s.wantVoid("sale")
		s.refuseFor(10*time.Minute, named("sale"), true)
		s.undoAll()
		other.open()
		other.put("later")
		time.Sleep(5 * time.Minute)
		other.wantProblem("another outbox of this gateway is still sending")
		s.restart()
		time.Sleep(5 * time.Minute)
		other.wantPaid("later")
	})
}

func TestATransferDoesNotWaitForAnOutboxThatHasGone(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		other := s.holdElsewhere(named("sale"))
		s.cancel("void")
		s.wantVoid("void")
		s.refuseFor(time.Hour, named("void"), true)
		s.undoAll()
		other.open()
		time.Sleep(time.Minute)
		must(s.t, s.Close())
		time.Sleep(2 * time.Minute)
		other.wantPaid("sale")
	})
}

func TestATooOldNamesVoidWaitsForAsLongAsAnotherOutboxSendsPaymentsAgain(t *testing.T) {
	for how, restores := range map[string]int{"after one restore": 1, "after two": 2} {
		t.Run(how, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				backup, other := s.log.Copy(), s.holdElsewhere(named("sale"))
				s.commit("sale")
				s.log.Trim(false)
				other.open()
				other.await("sale", outbox.TooOld)
				wantRefusal(s.t, api.TooOld)(other.Put(named("sale"), []byte("sale")))
				s.refuseFor(10*time.Minute, named("sale"), false)
				for range restores {
					s.log.RestoreFrom(backup)
					time.Sleep(time.Minute)
				}
				time.Sleep(10 * time.Minute)
				s.wantPaid("sale")
			})
		})
	}
}

func TestAPaymentThatPassedAnOversizedTransferGoesBeforeTheVoidOfItsRepeat(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cfg.Unordered = true
		s.restart()
		backup, other := s.log.Copy(), s.holdElsewhere(named("sale"))
		s.log.ProxyLimit.Store(1000)
		_, err := s.Put(named("large"), make([]byte, 2000))
		must(s.t, err)
		s.commit("sale")
		s.log.Trim(false)
		other.open()
		other.await("sale", outbox.TooOld)
		wantRefusal(s.t, api.TooOld)(other.Put(named("sale"), []byte("sale")))
		s.refuseFor(2*time.Minute, named("sale"), false)
		s.log.RestoreFrom(backup)
		time.Sleep(3 * time.Minute)
		other.wantPaid("sale")
		s.log.ProxyLimit.Store(0)
		s.await("large", outbox.Committed)
	})
}
