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

func TestWhatMayHaveCommittedLongAgoIsNeitherSentAgainNorFailed(t *testing.T) {
	s := newShop(t, outbox.Config{CheckEvery: time.Millisecond})
	s.log.Judge(func(api.Write) api.Result { return api.Result{Outcome: api.Unknown, Reason: api.TimedOut} })
	s.put("unanswered")
	waitFor(t, "an attempt", func() bool { return s.Status().Attempts.Unknown > 0 })
	s.log.Judge(always(api.Result{Outcome: api.Invalid, Reason: api.TooOld, Position: 1000}))
	s.await("unanswered", outbox.TooOld)
	s.log.Judge(nil)
	s.commit("next")

	s.cancel("unanswered")
	wantRefusal(t, api.TooOld)(s.Put(named("unanswered"), []byte("unanswered")))
	listed, err := s.List(outbox.TooOld, "")
	if status := s.Status(); err != nil || len(listed) != 1 || status.TooOld != 1 || len(status.Problems) != 1 {
		t.Errorf("it lists %+v, %v, and its status is %+v", listed, err, status)
	}
	if got := s.log.Payloads(); !slices.Equal(got, []string{"unanswered", "next"}) {
		t.Errorf("the log holds %q", got)
	}

	// A log that lacks it must not get it, since the merchant may have put it under a new reference.
	s.log.Judge(nil)
	whole := s.log.Copy()
	s.log.Replace(nil)
	empty := s.log.Copy()
	s.restoreFrom(empty)
	s.await("unanswered", outbox.TooOld)
	s.wantLog("next")

	s.restoreFrom(whole)
	s.wantLog("next", "unanswered")

	// That still holds once a log has shown it to have committed.
	s.restart()
	s.restoreFrom(empty)
	s.wantLog("next")
	s.await("unanswered", outbox.TooOld)
}

func TestTransfersThatAreTooLargeForAProxyHoldUpNoOthers(t *testing.T) {
	s := newShop(t, outbox.Config{Unordered: true, CheckEvery: 20 * time.Millisecond})
	s.log.ProxyLimit.Store(1000)
	const large = 20 // more than the calls that the sender makes at once
	for i := range large {
		_, err := s.Put(named(fmt.Sprint("large-", i)), make([]byte, 2000))
		must(t, err)
		s.commit(fmt.Sprint("small-", i))
	}
	waitFor(t, "the problem", func() bool { return strings.Contains(fmt.Sprint(s.Status().Problems), `"large-0"`) })
	s.log.ProxyLimit.Store(0)
	s.drain()
	if status := s.Status(); status.Committed != 2*large || len(status.Problems) > 0 {
		t.Errorf("the status is %+v", status)
	}
}

func TestARowOfOversizedTransfersThatOutlastsTheirRetryHoldsUpNoOthers(t *testing.T) {
	s := newShop(t, outbox.Config{Unordered: true, CheckEvery: 50 * time.Microsecond})
	s.log.ProxyLimit.Store(1000)
	s.log.SetDown(true)
	for i := range 20 {
		_, err := s.Put(named(fmt.Sprint("large-", i)), make([]byte, 2000))
		must(t, err)
	}
	s.put("small")
	s.log.SetDown(false)
	s.await("small", outbox.Committed)
}

func TestASkippedTransferIsTriedAgainThoughOversizedOnesKeepComing(t *testing.T) {
	s := newShop(t, outbox.Config{Unordered: true, CheckEvery: time.Second})
	s.putOversized("sale")
	s.log.ProxyLimit.Store(30_000)
	next, count := time.Now(), 0
	waitFor(t, "the transfer that now fits", func() bool {
		if time.Now().After(next) {
			next, count = time.Now().Add(200*time.Millisecond), count+1
			_, err := s.Put(named(fmt.Sprint("large-", count)), make([]byte, 40_000))
			must(t, err)
		}
		return s.Status().Committed == 1
	})
}

func TestATransferThatIsTooLargeForAProxyIsNamedWhileItHoldsUpTheRest(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.log.ProxyLimit.Store(1000)
	s.put("before")
	_, err := s.Put(named("large"), make([]byte, 2000))
	must(t, err)
	s.put("after")
	waitFor(t, "its name", func() bool { return strings.Contains(fmt.Sprint(s.Status().Problems), `"large"`) })
	s.log.ProxyLimit.Store(0)
	if s.await("after", outbox.Committed).Position != 3 {
		t.Errorf("the log holds %q", s.log.Payloads())
	}
}

// putOversized returns once the outbox has named it.
func (s *shop) putOversized(reference string) {
	s.log.ProxyLimit.Store(10_000)
	_, err := s.Put(named(reference), make([]byte, 20_000))
	must(s.t, err)
	waitFor(s.t, "its name", func() bool { return strings.Contains(fmt.Sprint(s.Status().Problems), reference) })
}

func TestATransferThatIsTooLargeForAProxyCanBeCancelled(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.log.ProxyLimit.Store(10_000)
	s.log.SetDown(true) // so that it shares a request
	s.put("before")
	_, err := s.Put(named("large"), make([]byte, 20_000))
	must(t, err)
	s.put("after")
	s.log.SetDown(false)
	s.putOversized("large")
	_, err = s.Cancel(named("large"))
	must(t, err)
	s.drain()
	s.wantLog("after", "before")
}

func TestTheStatusSaysBeforeWhenNothingWaits(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.commit("january")
	s.log.SetDown(true)
	s.put("february", "march")
	if first, err := s.Get(named("february")); err != nil || !s.Status().OldestWaitingAt.Equal(first.AcceptedAt) {
		t.Errorf("%+v, %v waits, and the status is %+v", first, err, s.Status())
	}
}

func TestAPacedOutboxSendsTheOldestFirst(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		const transfers, pace = 6000, 200
		var (
			attempts  int
			committed []string
		)
		s.log.Judge(func(w api.Write) api.Result {
			if attempts++; attempts <= 256 || attempts%100 == 0 {
				return api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 20, Pace: pace}
			}
			committed = append(committed, string(w.Payload))
			return api.Result{Outcome: api.Committed, Position: uint64(len(committed)), Pace: pace}
		})
		s.log.SetDown(true)
		for i := range transfers {
			s.put(fmt.Sprintf("%05d", i))
		}
		s.log.SetDown(false)
		s.drain()
		if len(committed) != transfers || !slices.IsSorted(committed) {
			s.t.Fatalf("%d transfers have committed, or one has overtaken another", len(committed))
		}
	})
}

func TestNoTransferIsOvertaken(t *testing.T) {
	t.Parallel()
	for _, unordered := range []bool{false, true} {
		t.Run(fmt.Sprint("unordered=", unordered), func(t *testing.T) { testNotOvertaken(t, outbox.Config{Unordered: unordered}) })
	}
}

func testNotOvertaken(t *testing.T, cfg outbox.Config) {
	s := newShop(t, cfg)
	s.log.SetDown(true)
	s.put("first", "second")
	s.log.Judge(func(w api.Write) api.Result {
		if string(w.Payload) == "first" {
			return api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 1}
		}
		return api.Result{}
	})
	before := s.Status().Attempts.Refused
	s.log.SetDown(false)
	waitFor(t, "many attempts", func() bool { return s.Status().Attempts.Refused > before+20 })
	if got := s.log.Payloads(); len(got) > 0 {
		t.Errorf("the log holds %q", got)
	}
}

func TestAnotherOutboxCanCancelATransferThatIsTooLargeForAProxy(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.putOversized("large")
	s.another().cancel("large")
	s.commit("after")
	s.wantVoid("large")
}
