package outbox_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/outbox"
)

// payIntoSnapshots has the outbox meet the grown log only after a fork of it has answered its requests.
// The grown log has given those positions to another outbox's requests.
func (s *shop) payIntoSnapshots(requests func(), others func(*shop)) {
	s.t.Helper()
	grown, cluster := s.log, s.cfg.Cluster
	must(s.t, s.Close())
	s.log = grown.Clone()
	s.cfg.Cluster = s.log.Cluster()
	s.open()
	requests()
	s.drain()
	must(s.t, s.Close())
	s.log, s.cfg.Cluster = grown, cluster
	other := s.another()
	others(other)
	other.drain()
	must(s.t, other.Close())
	s.log.Grow()
}

func TestWhatSnapshotsFromBeforeAGrowthAnsweredIsSentAgain(t *testing.T) {
	for name, then := range map[string]func(*shop){
		"at once":         func(*shop) {},
		"after a restore": func(s *shop) { s.log.RestoreFrom(s.log.Copy()) },
	} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				s.commit("before")
				s.payIntoSnapshots(func() { s.commit("a"); s.cancel("b"); s.drain(); s.commit("same") },
					func(other *shop) { other.commit("x", "y", "same") })
				then(s)
				s.open()
				s.wantPaid("before", "x", "y", "same", "a")
				if paid, void := s.await("a", outbox.Committed), s.await("b", outbox.Cancelled); paid.Position+void.Position != 5+6 {
					s.t.Fatalf("it says %+v and %+v", paid, void)
				}
			})
		})
	}
}

func TestAnswersOfSnapshotsThatTheGrownLogOverturnsAreReported(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("before")
		s.payIntoSnapshots(func() { s.commit("expired"); time.Sleep(2 * keep); s.commit("paid"); s.cancel("voided") },
			func(other *shop) { other.commit("x", "voided"); other.cancel("paid") })
		s.open()
		s.wantPaid("before", "x", "voided")
		s.await("expired", outbox.Lost)
		s.wantProblem(`"paid" was paid, and is cancelled`)
		s.wantProblem(`"voided" is paid at position 3`)
	})
}

func TestADeadlineLosesNoPaymentThatSnapshotsAnswered(t *testing.T) {
	for name, others := range map[string][]string{"past the growth": nil, "at a kept position": {"x", "y"}} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				s.cfg.Keep = day
				s.restart()
				s.commit("before")
				sale := namedNow("sale")
				s.payIntoSnapshots(func() { s.pay(sale) }, func(other *shop) { other.commit(others...) })
				s.log.SetDeadline(5 * time.Second)
				time.Sleep(time.Minute)
				s.open()
				time.Sleep(time.Minute)
				if got, err := s.Get(sale); got.State != outbox.Committed || len(s.log.Payloads()) != 2+len(others) {
					s.t.Fatalf("it says %+v, %v, and the log holds %q", got, err, s.log.Payloads())
				}
			})
		})
	}
}

// Its floor could join another, and so cover the payment that is owed.
func TestAnOverdueTransferBesideAPaymentOfSnapshotsGetsAVoidAndNoFloor(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cfg.Keep = day
		s.restart()
		s.commit("before")
		s.payIntoSnapshots(func() { s.pay(namedNow("sale")) }, func(*shop) {})
		s.log.SetDeadline(5 * time.Second)
		s.log.SetDown(true)
		time.Sleep(time.Second)
		s.open()
		late := namedNow("late")
		_, err := s.Put(late, []byte("late"))
		must(s.t, err)
		time.Sleep(time.Minute)
		s.log.SetDown(false)
		time.Sleep(2 * time.Minute)
		if got, err := s.Get(late); got.State != outbox.Expired || len(s.log.Payloads()) != 2 || len(s.log.Records()) != 3 {
			s.t.Fatalf("it says %+v, %v, and the log holds %+v", got, err, s.log.Records())
		}
	})
}

func TestALongForkIsSentAgainInOrderAndBeforeNewTransfers(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		var want []string
		s.commit("before")
		s.payIntoSnapshots(func() { s.putNumbers(3000) }, func(other *shop) {
			for i := range 3000 {
				want = append(want, fmt.Sprint("other-", i))
				other.put(want[i])
			}
		})
		for i := range 3000 {
			want = append(want, fmt.Sprint(i))
		}
		s.openFarAway()
		s.put("new")
		time.Sleep(5 * time.Minute)
		s.wantPaid(slices.Concat([]string{"before"}, want, []string{"new"})...)
	})
}

func TestAGrowthHoldsNoTransferUpAndUnsettlesNone(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.Turn.Store(int64(time.Hour))
		_, err := s.Put(outbox.Name{Reference: "forgotten", Created: time.Now().Truncate(time.Millisecond)}, []byte("forgotten"))
		must(s.t, err)
		s.drain()
		s.log.Trim(false)
		s.putNumbers(10_000)
		s.drain()
		must(s.t, s.Close())
		s.log.Grow()
		s.openFarAway()
		s.put("new")
		for range 2 * 60 {
			if time.Sleep(time.Second); s.Status().Committed < 10_001 {
				s.t.Fatalf("the status is %+v", s.Status())
			}
		}
		if got := s.Status(); got.Waiting > 0 || len(got.Problems) != 1 {
			s.t.Fatalf("it should have sent, and still be looking up; the status is %+v", got)
		}
		if time.Sleep(15 * time.Minute); s.Status().Committed != 10_002 || len(s.Status().Problems) > 0 {
			s.t.Fatalf("the status is %+v", s.Status())
		}
	})
}

func TestThreeOutboxesPayEachTransferOnceThroughGrowthsToo(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, 1<<32+seed)
				defer m.close()
				m.play(func() {
					if m.strike(); m.random.IntN(6) == 0 {
						m.log.SetDown(true) // so that the epoch ends with these records
						m.past[m.log.Epoch()] = m.log.Records()
						m.log.Grow()
						m.log.SetDown(false)
					}
				})
			})
		})
	}
}

func TestAGrowthNeedsNoBundleToConfirmTrimmedLegs(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.putSale()
		s.await("debit", outbox.Committed)
		s.log.Trim(true)
		s.log.Unbundles.Store(true)
		s.log.Grow()
		s.commit("after")
		s.await("debit", outbox.Committed)
	})
}
