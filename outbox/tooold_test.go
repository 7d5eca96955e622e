package outbox_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

// forgetAll has the log forget an ID that is later than any of the outbox's.
func (s *shop) forgetAll() {
	s.log.Judge(func(w api.Write) api.Result {
		if w.ID.Version() == 7 {
			return api.Result{Outcome: api.Invalid, Reason: api.TooOld, Position: 1000}
		}
		return api.Result{}
	})
}

func TestABacklogThatHasGrownTooOldStillDrains(t *testing.T) {
	for _, ordered := range []bool{false, true} {
		t.Run(fmt.Sprint("ordered=", ordered), func(t *testing.T) {
			s := newShop(t, outbox.Config{Unordered: !ordered, CheckEvery: time.Millisecond})
			s.log.SetDown(true)
			references := s.putMany(600)
			accepted, err := s.List(outbox.Waiting, api.ID{})
			must(t, err)
			backup := s.log.Copy()
			s.forgetAll()
			s.log.SetDown(false)
			s.drain()
			s.wantLog(references...)
			for i, payload := range s.log.Payloads() {
				if ordered && payload != accepted[i].Reference {
					t.Fatalf("position %d holds %s, and not %s", i+1, payload, accepted[i].Reference)
				}
			}

			// A log that remembers more would take the old IDs too, so the new ones must last.
			renewed := s.await(references[0], outbox.Committed).ID
			must(t, s.Close())
			s.log.Judge(nil)
			s.open()
			s.restoreFrom(backup)
			s.wantLog(references...)
			if id := s.await(references[0], outbox.Committed).ID; id != renewed || id.Version() != 4 {
				t.Errorf("its ID was %s, and is now %s", renewed, id)
			}
		})
	}
}

func TestWhatMayHaveCommittedLongAgoIsNeitherRenewedNorFailed(t *testing.T) {
	s := newShop(t, outbox.Config{CheckEvery: time.Millisecond})
	s.log.Judge(func(api.Write) api.Result { return api.Result{Outcome: api.Unknown, Reason: api.TimedOut} })
	s.put("unanswered")
	waitFor(t, "an attempt", func() bool { return s.Status().Attempts.Unknown > 0 })
	s.forgetAll()
	s.await("unanswered", outbox.TooOld)
	s.commit("next")

	wantRefusal(t, outbox.AlreadySent)(s.Cancel("unanswered"))
	listed, err := s.List(outbox.TooOld, api.ID{})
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
		_, err := s.Put(fmt.Sprint("large-", i), make([]byte, 2000))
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
		_, err := s.Put(fmt.Sprint("large-", i), make([]byte, 2000))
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
			_, err := s.Put(fmt.Sprint("large-", count), make([]byte, 40_000))
			must(t, err)
		}
		return s.Status().Committed == 1
	})
}

func TestATransferThatIsTooLargeForAProxyIsNamedWhileItHoldsUpTheRest(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.log.ProxyLimit.Store(1000)
	s.put("before")
	_, err := s.Put("large", make([]byte, 2000))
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
	_, err := s.Put(reference, make([]byte, 20_000))
	must(s.t, err)
	waitFor(s.t, "its name", func() bool { return strings.Contains(fmt.Sprint(s.Status().Problems), reference) })
}

func TestATransferThatIsTooLargeForAProxyCanBeCancelled(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.log.ProxyLimit.Store(10_000)
	s.log.SetDown(true) // so that it shares a request
	s.put("before")
	_, err := s.Put("large", make([]byte, 20_000))
	must(t, err)
	s.put("after")
	s.log.SetDown(false)
	s.putOversized("large")
	_, err = s.Cancel("large")
	must(t, err)
	s.drain()
	s.wantLog("after", "before")
}

func TestATransferThatOthersHavePassedAtAProxyGetsANewID(t *testing.T) {
	s := newShop(t, outbox.Config{Unordered: true, CheckEvery: 20 * time.Millisecond})
	s.putOversized("large")
	s.commit("after")
	s.log.HideLater()
	s.forgetAll()
	s.log.ProxyLimit.Store(0)
	s.drain()
	if status := s.Status(); status.Committed != 2 || len(s.log.Payloads()) != 2 {
		t.Errorf("the status is %+v", status)
	}
}

func TestTheStatusSaysBeforeWhenNothingWaits(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.commit("january")
	s.log.SetDown(true)
	s.put("february", "march")
	if first, err := s.Get("february"); err != nil || !s.Status().OldestWaitingAt.Equal(first.AcceptedAt) {
		t.Errorf("%+v, %v waits, and the status is %+v", first, err, s.Status())
	}
}

// After a kill, each transfer that a later one has overtaken becomes too old once the log forgets that one.
func TestAPacedOutboxSendsTheOldestFirst(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		const transfers, pace = 6000, 200
		var (
			attempts  int
			committed []api.ID
		)
		s.log.Judge(func(w api.Write) api.Result {
			if attempts++; attempts <= 256 || attempts%100 == 0 {
				return api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 20, Pace: pace}
			}
			committed = append(committed, w.ID)
			return api.Result{Outcome: api.Committed, Position: uint64(len(committed)), Pace: pace}
		})
		s.log.SetDown(true)
		s.putMany(transfers)
		s.log.SetDown(false)
		s.drain()
		overtaken := 0
		byAge := slices.SortedFunc(slices.Values(committed), func(a, b api.ID) int { return bytes.Compare(a[:], b[:]) })
		for turn, id := range committed {
			overtaken = max(overtaken, slices.Index(byAge, id)-turn)
		}
		if len(committed) != transfers || overtaken > 512 { // twice the opening burst
			t.Fatalf("of %d transfers, one overtook %d", len(committed), overtaken)
		}
	})
}

// The log would take the first ID of such a transfer from an old copy of the folder.
func TestAnIDThatTheLogHasNotBarredIsNotRenewed(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.log.SetDown(true)
	s.put("old", "young")
	old, err := s.Get("old")
	must(t, err)
	s.log.Judge(func(w api.Write) api.Result {
		if w.ID == old.ID {
			return api.Result{Outcome: api.Invalid, Reason: api.TooOld, Position: 1000}
		}
		return api.Result{}
	})
	s.restart()
	s.log.SetDown(false)
	if old, young := s.await("old", outbox.Committed), s.await("young", outbox.Committed); old.ID.Version() != 4 || young.ID.Version() != 7 {
		t.Errorf("they are %+v and %+v", old, young)
	}
}

func (s *shop) restart() {
	must(s.t, s.Close())
	s.open()
}

// One that is overtaken cannot be told from one that has committed, once the log has forgotten the later ID.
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

func TestALostTransferThatHasSurelyNotCommittedGoesThroughWhenItIsPutAgain(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*shop){
		"damaged": func(s *shop) {
			s.log.SetDown(true)
			s.restart()
			s.put("the unlucky one")
			must(s.t, s.Close())
			spoil(s.t, filepath.Join(s.cfg.Dir, "store", "*.journal.a"), func(data []byte) int { return bytes.Index(data, []byte("unlucky")) })
			s.log.SetDown(false)
			s.open()
		},
		"undone": func(s *shop) {
			backup := s.log.Copy()
			s.commit("the unlucky one")
			held := s.Status().Bytes
			s.cfg.Keep = time.Millisecond
			s.restart()
			waitFor(s.t, "the payload to go", func() bool { return s.Status().Bytes < held })
			s.restoreFrom(backup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, outbox.Config{CheckEvery: time.Millisecond})
			lose(s)
			s.await("the unlucky one", outbox.Lost)
			s.forgetAll()
			s.commit("the unlucky one")
			s.wantLog("the unlucky one")
		})
	}
}

func TestATransferThatARestoreHasSurelyUndoneGetsANewIDIfItsOwnIsTooOld(t *testing.T) {
	t.Parallel()
	for want, damaged := range map[outbox.State][]int{outbox.Committed: nil, outbox.TooOld: {1}} { // a salvage may have kept it
		t.Run(string(want), func(t *testing.T) {
			s := newShop(t, outbox.Config{})
			s.commit("first")
			backup := s.log.Copy()
			s.commit("sale")
			must(t, s.Close())
			s.log.RestoreFrom(backup, damaged...)
			s.forgetAll()
			s.open()
			waitFor(t, "the new epoch", func() bool { return s.Status().Epoch > 1 })
			s.await("sale", want)
		})
	}
}

func TestAnotherPayloadUnderItsIDCancelsATransferThatIsTooLargeForAProxy(t *testing.T) {
	s := newShop(t, outbox.Config{})
	s.log.ProxyLimit.Store(1000)
	large, err := s.Put("large", make([]byte, 2000))
	must(t, err)
	s.put("after")
	waitFor(t, "its ID", func() bool { return strings.Contains(fmt.Sprint(s.Status().Problems), large.ID.String()) })
	s.log.Replace([]api.Record{{Position: 1, Gateway: s.cfg.Key.Gateway, ID: large.ID, Payload: []byte("void")}})
	s.await("large", outbox.Cancelled)
	s.await("after", outbox.Committed)
}

func TestANewerBackupThatHoldsTheFirstIDGetsNoRenewedOne(t *testing.T) {
	t.Parallel()
	for want, forgotten := range map[outbox.State]bool{outbox.Committed: false, outbox.TooOld: true} {
		t.Run(string(want), func(t *testing.T) {
			s := newShop(t, outbox.Config{CheckEvery: time.Millisecond})
			older := s.log.Copy()
			s.commit("sale")
			newer := s.log.Copy()
			s.forgetAll()
			s.restoreFrom(older)
			if id := s.await("sale", outbox.Committed).ID; id.Version() != 4 {
				t.Fatalf("it has kept the ID %s", id)
			}
			if !forgotten {
				s.log.Judge(nil)
			}
			s.restoreFrom(newer)
			if s.await("sale", want); len(s.log.Payloads()) != 1 {
				t.Errorf("the log holds %q", s.log.Payloads())
			}
		})
	}
}
