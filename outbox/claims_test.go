package outbox_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/outbox"
)

func withTurns(t *testing.T, run func(s, other *shop)) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.Turn.Store(int64(5 * time.Second))
		s.cfg.Keep = day
		s.restart()
		run(s, s.another())
	})
}

func TestARepeatAtAnotherOutboxDoesNotUpsetTheOrderAfterARestore(t *testing.T) {
	for _, looksFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("looks first: ", looksFirst), func(t *testing.T) {
			withTurns(t, func(s, other *shop) {
				if s.commit("charge", "refund"); looksFirst {
					other.await("refund", outbox.Committed)
				}
				other.commit("refund", "fee")
				s.refuseFor(3*time.Minute, named("charge"), false)
				s.log.Restore(0)
				other.restart()
				time.Sleep(4 * time.Minute)
				other.wantPaid("charge", "refund", "fee")
			})
		})
	}
}

// Neither knows that it has paid anything, so only the former positions say who must go first.
func TestOutboxesThatHaveBothHeardOnlyOfDuplicatesKeepTheOrder(t *testing.T) {
	withTurns(t, func(s, other *shop) {
		payer := s.another()
		payer.commit("charge", "refund", "fee")
		must(s.t, payer.Close())
		s.commit("charge", "refund")
		other.commit("refund", "fee")
		s.refuseFor(3*time.Minute, named("charge"), false)
		s.log.Restore(0)
		time.Sleep(4 * time.Minute)
		other.wantPaid("charge", "refund", "fee")
	})
}

func TestOutboxesThatWaitForEachOtherAtEveryPaymentAreNotSlow(t *testing.T) {
	withTurns(t, func(s, other *shop) {
		var want []string
		for i, pair := 0, []*shop{s, other}; i < 200; i++ {
			want = append(want, fmt.Sprint("sale-", i))
			pair[0].commit(want[i])
			pair[1].commit(want[i])
			slices.Reverse(pair)
		}
		s.log.Restore(0)
		s.restart()
		other.restart()
		if time.Sleep(10 * time.Second); !slices.Equal(s.log.Payloads(), want) {
			s.t.Fatalf("the log holds %q", s.log.Payloads())
		}
	})
}

func TestAnotherOutboxDoesNotUpsetTheOrderOfWhatSnapshotsAnswered(t *testing.T) {
	for how, ask := range map[string]func(*shop){
		"a lookup": func(s *shop) { s.await("refund", outbox.Committed) },
		"a repeat": func(s *shop) { s.commit("refund") },
	} {
		t.Run(how, func(t *testing.T) {
			withTurns(t, func(s, _ *shop) {
				var other *shop
				s.commit("before")
				time.Sleep(time.Minute)
				s.payIntoSnapshots(func() {
					s.commit("charge", "refund")
					other = s.another()
					ask(other)
					must(s.t, other.Close())
				}, func(third *shop) { third.commit("x", "y") })
				other.cfg.Cluster = s.cfg.Cluster
				other.open()
				time.Sleep(3 * time.Second)
				s.open()
				time.Sleep(time.Minute)
				s.wantPaid("before", "x", "y", "charge", "refund")
			})
		})
	}
}
