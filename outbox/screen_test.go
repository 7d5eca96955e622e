package outbox_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/outbox"
)

func TestAnOldOutboxThatStillPaysIsBelievedBeforeTheOperator(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		replica := s.another()
		replica.wantPaid()
		paid := old.take("paid", outbox.Committed)
		old.take("another", outbox.Committed)
		replica.pay(paid)
		replica.pay(old.take("at both", outbox.Waiting))
		replica.wantHeld(1, "paid", "another")
		replica.wantProblem("has paid since this one started")

		old.send(7) // and then it stops for good
		time.Sleep(time.Second)
		replica.restart()
		replica.pay(namedNow("new"))
		replica.wantPaid("paid", "another", "at both", "new")
	})
}

func TestWhatAnOldOutboxPaidUnseenUntilTheUpgradeIsNotPaidAgain(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		s.log.SetDown(true)
		replica := s.another()
		time.Sleep(time.Second)
		replica.pay(old.take("paid", outbox.Committed))
		replica.pay(namedNow("new"))
		s.log.Upgrade()
		replica.wantPaid("paid", "new")
	})
}

func TestARepeatThatAFastClockHasDatedPastTheUpgradeIsNotPaidAgain(t *testing.T) {
	for _, lead := range []time.Duration{3 * time.Minute, 9 * time.Hour} {
		t.Run(lead.String(), func(t *testing.T) {
			onAnOldLog(t, func(s *shop, old *oldFolder) {
				paid := old.take("paid", outbox.Committed)
				paid.Created = paid.Created.Add(lead)
				time.Sleep(time.Minute)
				s.log.Upgrade()
				replica := s.another()
				replica.pay(paid)
				replica.pay(outbox.Name{Reference: "new", Created: namedNow("").Created.Add(lead)})
				replica.wantPaid("paid", "new")
				wantRefusal(s.t, api.TooOld)(replica.Put(paid, []byte("paid")))
			})
		})
	}
}

func TestNoVoidIsSentForWhatAnOldIDHasPaid(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		unpaid := namedNow("unpaid")
		put, cancelled, waited := old.take("put", outbox.Committed), old.take("cancelled", outbox.Committed), old.take("waited", outbox.Committed)
		s.log.Upgrade()
		replica := s.holdElsewhere(waited)
		replica.open()
		replica.wantPaid("put", "cancelled", "waited")
		wantRefusal(s.t, api.TooOld)(replica.Put(put, []byte("put")))
		if got, err := replica.Cancel(cancelled); err != nil || got.State != outbox.TooOld {
			s.t.Fatalf("it says %+v, %v", got, err)
		}
		wantRefusal(s.t, api.TooOld)(replica.Put(waited, []byte("waited")))
		got, err := replica.Put(unpaid, []byte("unpaid"))
		wantRefusal(s.t, api.TooOld)(got, err)
		if voids := s.log.Records()[3:]; len(voids) != 1 || voids[0].ID != got.ID {
			s.t.Fatalf("the log's voids are %+v, want only %s", voids, got.ID)
		}
	})
}

func TestABusyOldOutboxStrandsNoOtherTransfer(t *testing.T) {
	besideAnOldOutbox(t, func(s *shop, old *oldFolder) {
		replica := s.another()
		replica.wantHeld(0)
		replica.pay(namedNow("new"))
		replica.pay(old.take("first", outbox.Committed))
		records := s.log.Records()
		for i := range 17_000 {
			r := records[0]
			r.Position, r.Payload, r.ID[9], r.ID[10] = uint64(i+2), fmt.Append(nil, i), byte((i+1)>>8), byte(i+1)
			records = append(records, r)
		}
		s.log.Replace(records)
		replica.pay(old.take("last", outbox.Committed))
		s.log.Upgrade()
		replica.wantPaid(slices.Concat(s.log.Payloads()[:len(records)+1], []string{"new"})...)
	})
}

// endlessSearch is a log that is too long to search from its start.
type endlessSearch struct{ client.Transport }

func (e endlessSearch) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	if request.LaterFrom == 1 {
		return api.Record{}, 0, api.Errorf(api.LookupsBusy, "the ration is spent")
	}
	return e.Transport.LookupOwn(ctx, request)
}

func TestALongLogHoldsUpNoTransferBelowLevel4(t *testing.T) {
	for cutOff, allowed := range map[time.Duration]time.Duration{0: time.Second, time.Minute: 10 * time.Second} {
		t.Run(fmt.Sprint("cut off for ", cutOff), func(t *testing.T) {
			onAnOldLog(t, func(s *shop, old *oldFolder) {
				old.take("paid", outbox.Committed)
				s.cfg.Cluster.Transports = []client.Transport{endlessSearch{s.cfg.Cluster.Transports[0]}}
				s.log.SetDown(cutOff > 0)
				replica := s.another()
				time.Sleep(cutOff + time.Second)
				s.log.SetDown(false)
				replica.pay(namedNow("new"))
				if time.Sleep(allowed); replica.Status().Committed != 1 {
					s.t.Fatalf("the status is %+v", replica.Status())
				}
			})
		})
	}
}

// busySearch is a log that has no time for searches until a given moment.
type busySearch struct {
	client.Transport
	until time.Time
}

func (b busySearch) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	if request.LaterFrom != 0 && time.Now().Before(b.until) {
		return api.Record{}, 0, api.Errorf(api.LookupsBusy, "the ration is spent")
	}
	return b.Transport.LookupOwn(ctx, request)
}

func TestALateRepeatWaitsForTheSearchThatABusyLogHasPutOff(t *testing.T) {
	for how, busyFor := range map[string]time.Duration{"the log is calm again": 20 * time.Second, "it is still busy": 70 * time.Second} {
		t.Run(how, func(t *testing.T) {
			onAnOldLog(t, func(s *shop, old *oldFolder) {
				s.cfg.Cluster.Transports = []client.Transport{busySearch{s.cfg.Cluster.Transports[0], time.Now().Add(busyFor)}}
				replica := s.another()
				time.Sleep(time.Second)
				paid := old.take("paid", outbox.Committed)
				replica.pay(namedNow("new"))
				time.Sleep(25 * time.Second)
				replica.restart()
				replica.pay(paid)
				replica.wantPaid("paid", "new")
			})
		})
	}
}

func TestAVoidThatWaitedForLevel4DoesNotCancelWhatAnOldIDHasPaid(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		replica := s.another()
		time.Sleep(time.Second)
		name := old.take("paid", outbox.Waiting)
		_, err := replica.Cancel(name)
		must(s.t, err)
		time.Sleep(10 * time.Second)
		old.send(7)
		s.log.Upgrade()
		replica.wantPaid("paid")
		if got, err := replica.Get(name); err != nil || got.State != outbox.TooOld {
			s.t.Fatalf("it says %+v, %v", got, err)
		}
	})
}

func TestABusyLogLeavesNoNameTooOldWithoutItsVoid(t *testing.T) {
	for how, busyFor := range map[string]time.Duration{"below level 4": 10 * time.Minute, "at level 4": 13 * time.Minute} {
		t.Run(how, func(t *testing.T) {
			onAnOldLog(t, func(s *shop, _ *oldFolder) {
				name := namedNow("sale")
				s.cfg.Cluster.Transports = []client.Transport{busySearch{s.cfg.Cluster.Transports[0], time.Now().Add(busyFor)}}
				replica := s.another()
				time.Sleep(time.Second)
				replica.pay(name)
				if time.Sleep(10 * time.Minute); replica.Status().Cancelling != 1 {
					s.t.Fatalf("the status is %+v", replica.Status())
				}
				s.log.Upgrade()
				time.Sleep(5 * time.Minute)
				if wantRefusal(s.t, api.TooOld)(replica.Put(name, []byte("sale"))); len(s.log.Records()) != 1 {
					s.t.Fatalf("the log holds %+v", s.log.Records())
				}
			})
		})
	}
}

func TestASearchThatNeverEndsHoldsUpOnlyItsOwnNameAndOnlyUntilLevel5(t *testing.T) {
	onAnOldLog(t, func(s *shop, _ *oldFolder) {
		name := namedNow("sale")
		s.cfg.Cluster.Transports = []client.Transport{endlessSearch{s.cfg.Cluster.Transports[0]}}
		s.log.Upgrade()
		time.Sleep(time.Second)
		replica := s.holdElsewhere(name)
		replica.open()
		replica.pay(namedNow("later"))
		replica.wantPaid("later")
		if got, err := replica.Put(name, []byte("sale")); err != nil || got.State != outbox.Cancelling {
			s.t.Fatalf("it says %+v, %v", got, err)
		}
		replica.wantProblem("no final answer yet")
		s.log.Raise()
		time.Sleep(2 * time.Minute)
		if wantRefusal(s.t, api.TooOld)(replica.Put(name, []byte("sale"))); len(s.log.Records()) != 2 {
			s.t.Fatalf("the log holds %+v", s.log.Records())
		}
	})
}

func TestANameThatWaitsBehindAnothersSearchIsCancelling(t *testing.T) {
	onAnOldLog(t, func(s *shop, _ *oldFolder) {
		names := []outbox.Name{namedNow("first"), namedNow("second")}
		s.cfg.Cluster.Transports = []client.Transport{slowSearch{s.cfg.Cluster.Transports[0], 1200 * time.Millisecond}}
		s.log.Upgrade()
		s.log.Raise()
		time.Sleep(time.Second)
		replica := s.another()
		replica.wantPaid()
		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() { _, _ = replica.Put(names[0], []byte("first")) })
		time.Sleep(500 * time.Millisecond)
		if got, err := replica.Put(names[1], []byte("second")); err != nil || got.State != outbox.Cancelling {
			s.t.Fatalf("it says %+v, %v", got, err)
		}
		time.Sleep(time.Minute)
		if wantRefusal(s.t, api.TooOld)(replica.Put(names[1], []byte("second"))); len(s.log.Records()) != 2 {
			s.t.Fatalf("the log holds %+v", s.log.Records())
		}
	})
}

func TestALongLogHoldsUpNoLaterTransferOnceTheFlagIsGone(t *testing.T) {
	onAnOldLog(t, func(s *shop, _ *oldFolder) {
		s.cfg.Cluster.Transports = []client.Transport{endlessSearch{s.cfg.Cluster.Transports[0]}}
		replica := s.another()
		time.Sleep(time.Second)
		replica.pay(namedNow("first"))
		replica.wantPaid("first")
		early := namedNow("early")
		s.log.Upgrade()
		time.Sleep(time.Second)
		replica.cfg.OldOutboxesStopped = false
		replica.restart()
		replica.pay(namedNow("new"))
		replica.wantPaid("first", "new")
		_, _ = replica.Put(early, []byte("early"))
		replica.wantPaid("first", "new")
	})
}

func TestAFastClockHoldsTransfersUpOnlyBrieflyOnALongLog(t *testing.T) {
	onAnOldLog(t, func(s *shop, _ *oldFolder) {
		s.cfg.Cluster.Transports = []client.Transport{slowSearch{s.cfg.Cluster.Transports[0], 5 * time.Second}}
		s.log.Upgrade()
		time.Sleep(time.Second)
		replica := s.another()
		replica.pay(outbox.Name{Reference: "fast", Created: namedNow("").Created.Add(time.Minute)})
		if time.Sleep(21 * time.Second); replica.Status().Committed != 1 {
			s.t.Fatalf("the status is %+v", replica.Status())
		}
	})
}

// slowSearch is a log that takes a while to search.
type slowSearch struct {
	client.Transport
	takes time.Duration
}

func (s slowSearch) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	if request.LaterFrom != 0 && !pause.For(ctx, s.takes) {
		return api.Record{}, 0, ctx.Err()
	}
	return s.Transport.LookupOwn(ctx, request)
}

func TestAReplicaThatRanBesideABusyOldOutboxDoesNotPayWhatAnotherHasTurnedDown(t *testing.T) {
	besideAnOldOutbox(t, func(s *shop, old *oldFolder) {
		earlier := s.another()
		earlier.wantHeld(0)
		put, cancelled := namedNow("put"), namedNow("cancelled")
		earlier.pay(put)
		earlier.pay(cancelled)
		must(s.t, earlier.Close())
		for i := range 70 {
			old.take(fmt.Sprint(i), outbox.Committed)
		}
		paid := s.log.Payloads()
		s.log.Upgrade()
		s.log.Raise()
		later := s.another()
		later.wantPaid(paid...)
		wantRefusal(s.t, api.TooOld)(later.Put(put, []byte("put")))
		if got, err := later.Cancel(cancelled); err != nil || got.State != outbox.TooOld {
			s.t.Fatalf("it says %+v, %v", got, err)
		}
		earlier.open()
		earlier.wantPaid(paid...)
	})
}
