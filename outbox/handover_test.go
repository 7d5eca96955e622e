package outbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

func besideAnOldOutbox(t *testing.T, run func(s *shop, old *oldFolder)) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		s.cfg.OldOutboxesStopped = false
		run(s, old)
	})
}

func (s *shop) wantHeld(waiting int64, paid ...string) {
	s.t.Helper()
	s.log.SetDown(false)
	time.Sleep(time.Minute)
	if got := s.Status(); got.Waiting != waiting || !got.AwaitsUpgrade || len(got.Problems) == 0 || !slices.Equal(s.log.Payloads(), paid) {
		s.t.Fatalf("the log holds %q, want %q; the status is %+v", s.log.Payloads(), paid, got)
	}
}

func TestATransferAtAnOldAndANewOutboxIsPaidOnce(t *testing.T) {
	t.Parallel()
	for _, own := range [][]string{nil, {"own"}} {
		t.Run(map[bool]string{true: "an empty folder", false: "an upgraded one"}[own == nil], func(t *testing.T) {
			besideAnOldOutbox(t, func(s *shop, old *oldFolder) {
				replica := s.another()
				folder := &oldFolder{shop: replica, tag: 2}
				for _, reference := range own {
					folder.take(reference, outbox.Waiting)
				}
				folder.upgrade("")
				time.Sleep(time.Second)
				unheard := old.take("paid before it reached the log", outbox.Committed)
				replica.pay(unheard)
				replica.wantHeld(1, slices.Concat([]string{unheard.Reference}, own)...)

				paid, givenUp, late := old.take("paid", outbox.Committed), old.take("given up", outbox.Committed), old.take("late", outbox.Committed)
				third := &oldFolder{shop: s, tag: 3}
				slow := third.take("by a slow clock", outbox.Waiting)
				third.last().ID[1]--
				third.send(7)
				unsent, onlyOld := old.take("unsent", outbox.Waiting), old.take("only at the old one", outbox.Waiting)
				want := s.log.Payloads()
				for _, name := range []outbox.Name{paid, slow, unsent, namedNow("new")} {
					replica.pay(name)
				}
				_, err := replica.Cancel(givenUp)
				must(s.t, err)
				replica.wantHeld(5, want...)

				s.log.Upgrade()
				want = append(want, "unsent", "new")
				replica.wantPaid(want...)
				if got := replica.Status(); got.TooOld != 4 || got.AwaitsUpgrade {
					s.t.Fatalf("the status is %+v", got)
				}
				wantRefusal(s.t, api.TooOld)(replica.Put(late, []byte(late.Reference)))

				old.upgrade("")
				if s.wantPaid(want...); s.Status().Lost != 2 {
					s.t.Fatalf("the status is %+v", s.Status())
				}
				s.pay(unsent)
				s.pay(onlyOld)
				s.wantPaid(append(want, onlyOld.Reference)...)
			})
		})
	}
}

func TestWhatWaitedIsNotSentIfTheOldPaymentsAreTrimmed(t *testing.T) {
	besideAnOldOutbox(t, func(s *shop, old *oldFolder) {
		replica := s.another()
		replica.wantHeld(0)
		replica.pay(old.take("paid", outbox.Committed))
		s.log.Trim(true)
		s.log.Upgrade()
		replica.wantPaid("paid")
		replica.pay(namedNow("new"))
		replica.wantPaid("paid", "new")
	})
}

func TestTheWordThatOldOutboxesHadStoppedEndsEitherWait(t *testing.T) {
	besideAnOldOutbox(t, func(s *shop, old *oldFolder) {
		old.take("missed its turn", outbox.Waiting)
		replica := s.another()
		time.Sleep(time.Second)
		replica.pay(namedNow("new"))
		replica.wantHeld(1)
		replica.cfg.OldOutboxesStopped = true
		replica.restart()
		replica.wantPaid("new")

		s.log.Upgrade()
		old.upgrade("")
		s.wantPaid("new")
		s.cfg.OldOutboxesStopped = true
		s.restart()
		if s.wantPaid("new", "missed its turn"); s.log.Records()[1].ID != old.rows[0].ID {
			s.t.Fatalf("the log holds %+v", s.log.Records())
		}
	})
}

func TestARestoreToBeforeTheUpgradeBringsTheWaitBack(t *testing.T) {
	besideAnOldOutbox(t, func(s *shop, old *oldFolder) {
		replica, backup := s.another(), s.log.Copy()
		replica.wantHeld(0)
		replica.pay(old.take("at both", outbox.Waiting))
		replica.pay(namedNow("new"))
		s.log.Upgrade()
		replica.wantPaid("at both", "new")

		s.log.RestoreFrom(backup)
		s.log.Downgrade()
		old.send(7)
		replica.wantHeld(2, "at both")
		s.log.Upgrade()
		replica.wantPaid("at both", "new")
	})
}
