package outbox_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// oldFolder stands in for an outbox of release 0.4.0. The scripts in test/known run the real one.
type oldFolder struct {
	shop *shop
	tag  byte
	rows []outbox.OldRow
}

func onAnOldLog(t *testing.T, run func(s *shop, old *oldFolder)) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.Downgrade()
		run(s, &oldFolder{shop: s, tag: 1})
	})
}

func namedNow(reference string) outbox.Name {
	defer time.Sleep(time.Millisecond)
	return outbox.Name{Reference: reference, Created: time.Now().Truncate(time.Millisecond)}
}

func (f *oldFolder) take(reference string, state outbox.State) outbox.Name {
	name, id := namedNow(reference), api.ID{8: 0x80, 11: 0x0b, 12: 0x0c, 15: f.tag}
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16|0x7000)
	f.rows = append(f.rows, outbox.OldRow{Transfer: outbox.Transfer{Name: name, ID: id, State: state, AcceptedAt: time.Now()}})
	if time.Sleep(time.Millisecond); state == outbox.Committed {
		f.last().Position, f.last().Epoch = f.send(7), 1
	}
	return name
}

func (f *oldFolder) last() *outbox.OldRow { return &f.rows[len(f.rows)-1] }

// send puts the last transfer in the log, under its first ID or its renewed one.
func (f *oldFolder) send(version byte) (position uint64) {
	id := f.last().ID
	id[6] = version << 4
	return f.shop.log.Append(api.Write{Gateway: fakelog.Key.Gateway, ID: id, Payload: []byte(f.last().Reference)}).Position
}

// upgrade starts this release on the folder.
func (f *oldFolder) upgrade(facts string, notices ...string) {
	s, disk := f.shop, memdisk.New()
	must(s.t, s.Close())
	info, err := s.log.Cluster().Transports[0].Info(s.t.Context())
	must(s.t, err)
	s.cfg = s.cfg.On(disk)
	must(s.t, s.cfg.CreateOld(f.rows, fmt.Sprintf(`{%s "gateway": "shop", "log_id": %q, "epoch": 1}`, facts, info.LogID)))
	for _, notice := range notices {
		must(s.t, mirror.Replace(disk, notice, []byte("a notice\n")))
	}
	s.log.SetDown(true)
	s.open()
}

func (s *shop) pay(name outbox.Name) {
	s.t.Helper()
	_, err := s.Put(name, []byte(name.Reference))
	must(s.t, err)
}

// wantPaid lets the outbox reach the log, and takes the log's payloads in their order.
func (s *shop) wantPaid(want ...string) {
	s.t.Helper()
	s.log.SetDown(false)
	if time.Sleep(time.Minute); !slices.Equal(s.log.Payloads(), want) || s.Status().Waiting > 0 {
		s.t.Fatalf("the log holds %q, want %q; the status is %+v", s.log.Payloads(), want, s.Status())
	}
}

// upgradeLog leaves a moment on each side, so that every name is clearly before it or after it.
func (s *shop) upgradeLog() {
	time.Sleep(time.Second)
	s.log.Upgrade()
	time.Sleep(time.Second)
}

func TestAnUpgradedFolderKeepsItsPaymentsAndSendsItsBacklogUnderItsNames(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		slow := namedNow("slow") // which reaches only the new release
		names := []outbox.Name{old.take("paid", outbox.Committed), old.take("unanswered", outbox.Waiting)}
		old.send(7)
		names = append(names, old.take("renewed", outbox.Waiting))
		old.last().Renewed = true
		old.send(4)
		names = append(names, old.take("waiting", outbox.Waiting))
		old.take("cancelled", outbox.Cancelled)
		old.take("withdrawn", outbox.Waiting)
		old.last().Withdrawn = true
		s.upgradeLog()
		old.upgrade("")
		if s.wantPaid("paid", "unanswered", "renewed"); s.Status().Lost != 1 {
			s.t.Fatalf("the status is %+v", s.Status())
		}
		s.restart()
		for _, name := range append(names, namedNow("new")) {
			s.pay(name)
		}
		s.wantPaid("paid", "unanswered", "renewed", "waiting", "new")
		s.wantVoid("cancelled")
		s.wantVoid("withdrawn")
		wantRefusal(s.t, api.TooOld)(s.Put(slow, []byte(slow.Reference)))
	})
}

func TestNothingIsSentBeforeTheLogsUpgradeAndNothingFromBeforeItIsPaidAgain(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		own := &oldFolder{shop: s, tag: 2}
		own.take("own", outbox.Committed)
		own.upgrade("")
		s.log.SetDown(false)
		time.Sleep(time.Second)
		sale := old.take("sale", outbox.Waiting) // at an old outbox that still runs
		s.pay(sale)
		time.Sleep(time.Minute)
		if got := s.Status(); len(s.log.Records()) != 1 || !strings.Contains(strings.Join(got.Problems, " "), "upgrade the validators") {
			s.t.Fatalf("the log holds %+v, and the status is %+v", s.log.Records(), got)
		}
		old.send(7)
		s.upgradeLog()
		s.pay(namedNow("new"))
		s.wantPaid("own", "sale", "new")
		wantRefusal(s.t, api.TooOld)(s.Put(sale, []byte("sale")))
	})
}

func TestNoFolderPaysAgainWhatAFastClockHasDatedPastTheUpgrade(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		paid := old.take("paid", outbox.Committed)
		paid.Created = paid.Created.Add(14 * time.Hour)
		s.upgradeLog()
		old.upgrade("")
		s.wantPaid("paid")
		sleepClosed(15*time.Hour, s)
		replica, fresh := s.another(), namedNow("new")
		replica.wantPaid("paid")
		for _, name := range []outbox.Name{paid, fresh} {
			wantRefusal(s.t, outbox.Unconfirmed)(replica.Put(name, []byte(name.Reference)))
			wantRefusal(s.t, outbox.Unconfirmed)(replica.Cancel(name))
			s.pay(name)
		}
		if s.wantPaid("paid", "new"); !replica.Status().LacksReferences || s.Status().LacksReferences {
			s.t.Fatalf("the replica's status is %+v, and the other's %+v", replica.Status(), s.Status())
		}
		replica.pay(fresh)
		sleepClosed(9*time.Hour, s, replica)
		wantRefusal(s.t, api.TooOld)(replica.Put(paid, []byte("paid")))
		replica.pay(namedNow("later"))
		if replica.wantPaid("paid", "new", "later"); len(replica.Status().Problems) > 0 {
			s.t.Fatalf("the status is %+v", replica.Status())
		}
	})
}

func TestForADayAnEmptyFolderTakesNoNameHoweverFarAheadItIsDated(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		early, late := old.take("early", outbox.Committed), old.take("late", outbox.Committed)
		early.Created, late.Created = early.Created.Add(year), late.Created.Add(year)
		s.upgradeLog()
		s.log.SetDown(true)
		replica := s.another()
		replica.pay(early) // before it can know of the upgrade
		replica.wantPaid("early", "late")
		wantRefusal(s.t, api.TooOld)(replica.Put(early, []byte("early")))
		wantRefusal(s.t, outbox.Unconfirmed)(replica.Put(late, []byte("late")))
		wantRefusal(s.t, outbox.Unconfirmed)(replica.Cancel(late))
		replica.wantPaid("early", "late")
	})
}

func TestAnOldBacklogIsNotPaidAfterAnotherOutboxHasTurnedItDown(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		sale := old.take("sale", outbox.Waiting)
		s.upgradeLog()
		replica := s.another()
		replica.wantPaid()
		wantRefusal(s.t, api.TooOld)(replica.Put(sale, []byte("sale")))
		old.upgrade("")
		s.wantPaid()
		s.pay(sale)
		s.wantPaid()
	})
}

func TestAnOldCancellationStandsIfItsIDIsTooOldForAVoid(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		old.take("cancelled", outbox.Cancelled)
		old.take("paid", outbox.Committed)
		s.log.Trim(false)
		s.log.Upgrade()
		old.upgrade("")
		s.wantPaid("paid")
		s.await("cancelled", outbox.Cancelled)
	})
}

func TestAReferenceFromBeforeTheUpgradeIsNeverPaidAgainOrCalledCancelled(t *testing.T) {
	t.Parallel()
	for how, lose := range map[string]func(s *shop, old *oldFolder){
		"an empty folder": func(s *shop, _ *oldFolder) { (&oldFolder{shop: s}).upgrade("") },
		"an old copy":     func(_ *shop, old *oldFolder) { old.rows = old.rows[:1]; old.upgrade("") },
		"a second outbox": func(s *shop, old *oldFolder) {
			second := &oldFolder{shop: s, tag: 2}
			second.take("cancelled", outbox.Cancelled)
			second.upgrade("")
		},
		"pruned before": func(_ *shop, old *oldFolder) {
			through := old.last().ID
			old.rows = old.rows[:1]
			old.upgrade(fmt.Sprintf(`"pruned": {"through": %q},`, through))
		},
		"pruned since": func(s *shop, old *oldFolder) {
			old.upgrade("")
			s.log.SetDown(false)
			time.Sleep(2 * keep)
			s.wantPruned(time.Now(), 3)
		},
	} {
		for log, change := range map[string]func(*fakelog.Log){
			"a whole log": func(*fakelog.Log) {}, "a trimmed log": func(l *fakelog.Log) { l.Trim(true) }, "a forgetful log": func(l *fakelog.Log) { l.Trim(false) },
		} {
			t.Run(how+", "+log, func(t *testing.T) {
				onAnOldLog(t, func(s *shop, old *oldFolder) {
					old.take("first", outbox.Committed)
					put, cancelled := old.take("put", outbox.Committed), old.take("given up", outbox.Committed)
					change(s.log)
					s.upgradeLog()
					lose(s, old)
					for range 2 { // before the log has answered, and after
						_, _ = s.Put(put, []byte(put.Reference))
						_, _ = s.Cancel(cancelled)
						s.wantPaid("first", "put", "given up")
						for _, name := range []outbox.Name{put, cancelled} {
							if got, err := s.Get(name); err != nil || got.State != outbox.TooOld {
								s.t.Fatalf("it says %+v, %v", got, err)
							}
						}
						_, err := s.Prune(s.t.Context(), outbox.Pruning{Before: time.Now(), Lost: true})
						must(s.t, err)
					}
					s.awaitReferences()
					s.pay(namedNow("new"))
					s.wantPaid("first", "put", "given up", "new")
				})
			})
		}
	}
}

// awaitReferences lets the day pass in which an empty folder takes no new transfer.
func (s *shop) awaitReferences() {
	if s.Status().LacksReferences {
		sleepClosed(day, s)
	}
}

// sleepClosed spares the test the outboxes' ticks.
func sleepClosed(d time.Duration, shops ...*shop) {
	for _, s := range shops {
		must(s.t, s.Close())
		defer s.open()
	}
	time.Sleep(d)
}

func TestWhatAnOldOutboxTookAfterTheUpgradeIsPaidOnlyUnderItsName(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		second := &oldFolder{shop: s, tag: 2}
		second.take("own", outbox.Committed)
		inTime := old.take("in time", outbox.Waiting)
		crossing := namedNow("crossing")
		s.log.Upgrade()
		time.Sleep(time.Second)
		id, err := api.DeriveID("a reference with a time of its own", time.Now())
		must(s.t, err)
		dated := old.take(id.String(), outbox.Waiting)
		repeated, left := old.take("repeated", outbox.Waiting), old.take("left", outbox.Waiting)
		givenUp, cancelled := old.take("given up", outbox.Waiting), old.take("cancelled", outbox.Cancelled)
		old.take(crossing.Reference, outbox.Waiting)
		replica := s.another()
		second.shop = replica
		second.upgrade("")
		replica.pay(repeated)
		replica.wantPaid("own", "repeated")

		old.upgrade("")
		s.wantPaid("own", "repeated", dated.Reference)
		if s.restart(); s.Status().Lost != 5 || len(s.Status().Problems) == 0 {
			s.t.Fatalf("the status is %+v", s.Status())
		}
		wantRefusal(s.t, api.Conflict)(s.Put(left, []byte("another")))
		wantRefusal(s.t, api.TooOld)(s.Put(crossing, []byte(crossing.Reference)))
		_, err = s.Cancel(givenUp)
		must(s.t, err)
		for _, at := range []*shop{s, replica} {
			for _, name := range []outbox.Name{inTime, dated, repeated, left, givenUp, cancelled} {
				_, _ = at.Put(name, []byte(name.Reference))
			}
			at.wantPaid("own", "repeated", dated.Reference, "in time", "left")
		}
		if s.restart(); s.Status().Lost != 0 || s.Status().Cancelled != 2 || s.Status().Committed != 4 {
			s.t.Fatalf("the status is %+v", s.Status())
		}
	})
}

func TestNoWrongClockPaysAReferenceFromBeforeTheUpgradeAgain(t *testing.T) {
	for _, wrong := range []time.Duration{-year, -time.Hour, year} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			onAnOldLog(t, func(s *shop, old *oldFolder) {
				paid := old.take("paid", outbox.Committed)
				s.upgradeLog()
				s.log.SetDown(true)
				var offset atomic.Int64
				offset.Store(int64(wrong))
				s.cfg = s.cfg.WithClock(func() time.Time { return time.Now().Add(time.Duration(offset.Load())) })
				must(s.t, s.Close())
				empty := s.another()
				empty.pay(paid)
				setClock(&offset, 0) // as when the network comes up
				empty.wantPaid("paid")
				empty.awaitReferences()
				empty.pay(namedNow("new"))
				empty.wantPaid("paid", "new")
			})
		})
	}
}

func TestAClockThatWasOnceFastBarsNoNewTransfer(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		for i := range 2 { // the IDs of release 0.4.0 only ever rose
			old.take(fmt.Sprint(i), outbox.Waiting)
			binary.BigEndian.PutUint64(old.last().ID[:], uint64(time.Now().Add(year).UnixMilli())<<16|0x7000)
		}
		pruned := old.rows[0].ID
		old.rows = old.rows[1:]
		old.send(7)
		s.upgradeLog()
		old.upgrade(fmt.Sprintf(`"pruned": {"through": %q},`, pruned))
		time.Sleep(time.Second)
		s.pay(namedNow("new"))
		s.wantPaid("1", "new")
	})
}

func TestAPrunedReferenceOfACallerWhoseClockWasAheadIsNotPaidAgain(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		paid := old.take("paid", outbox.Committed)
		paid.Created = paid.Created.Add(30 * time.Second)
		s.upgradeLog()
		old.upgrade("")
		s.log.SetDown(false)
		time.Sleep(2 * keep)
		s.wantPruned(time.Now(), 1)
		wantRefusal(s.t, api.TooOld)(s.Put(paid, []byte(paid.Reference)))
	})
}

func TestAnUpgradedFolderDoesNotPayWhatWaitsInAnotherOldOne(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		standby := &oldFolder{shop: s.another(), tag: 2}
		old.take("first", outbox.Committed)
		waiting := standby.take("waiting", outbox.Waiting)
		standby.send(7)
		s.upgradeLog()
		old.upgrade("")
		s.wantPaid("first", "waiting")
		wantRefusal(s.t, api.TooOld)(s.Put(waiting, []byte(waiting.Reference)))
		standby.upgrade("")
		standby.shop.pay(waiting)
		standby.shop.wantPaid("first", "waiting")
	})
}

func TestARepeatThatWaitsInAnOldCopyIsNotSent(t *testing.T) {
	for how, upgrade := range map[string]func(*oldFolder){
		"under a notice": func(old *oldFolder) { old.upgrade("", "OUTDATED") },
		"before the notice": func(old *oldFolder) {
			old.upgrade(fmt.Sprintf(`"lineage": {"tag": 1, "unchecked": %q, "lacks_renewals": true},`, old.rows[0].ID))
		},
	} {
		t.Run(how, func(t *testing.T) {
			onAnOldLog(t, func(s *shop, old *oldFolder) {
				old.take("renewed by the original", outbox.Waiting)
				old.send(4)
				old.take("sale", outbox.Committed)
				old.rows = old.rows[:1]
				old.take("sale", outbox.Waiting)
				s.upgradeLog()
				upgrade(old)
				s.restart()
				time.Sleep(time.Second)
				s.pay(namedNow("new"))
				s.wantPaid("renewed by the original", "sale", "new")
				s.await("renewed by the original", outbox.Committed)
				s.await("sale", outbox.TooOld)
			})
		})
	}
}

func TestANewerBackupThatHoldsTheFirstIDGetsNoRenewedOne(t *testing.T) {
	for want, forgotten := range map[outbox.State]bool{outbox.Committed: false, outbox.TooOld: true} {
		t.Run(string(want), func(t *testing.T) {
			onAnOldLog(t, func(s *shop, old *oldFolder) {
				older := s.log.Copy()
				old.take("sale", outbox.Waiting)
				old.send(7)
				s.log.Trim(!forgotten)
				newer := s.log.Copy()
				s.log.RestoreFrom(older)
				old.last().Renewed, old.last().FirstLeft = true, true
				old.send(4)
				s.upgradeLog()
				old.upgrade("")
				s.wantPaid("sale")
				s.restoreFrom(newer)
				s.wantPaid("sale")
				s.await("sale", want)
			})
		})
	}
}

func TestAnUpgradeThatTheLogDatedInTheFutureBarsNoNewTransfer(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		elsewhere := (&oldFolder{shop: s, tag: 2}).take("elsewhere", outbox.Committed)
		old.take("paid", outbox.Committed)
		s.log.SetClock(year)
		s.upgradeLog()
		s.log.SetClock(0)
		old.upgrade("")
		s.wantPaid("elsewhere", "paid")
		wantRefusal(s.t, api.TooOld)(s.Put(elsewhere, []byte("elsewhere")))
		s.pay(namedNow("new"))
		s.wantPaid("elsewhere", "paid", "new")
	})
}

func TestAnEmptyFolderTakesTransfersAtOnceUnlessTheLogWasUpgradedThatDay(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		empty := s.another()
		empty.pay(namedNow("on a new log"))
		empty.wantPaid("on a new log")
		s.upgradeLog()
		sleepClosed(day, s, empty)
		later := s.another()
		later.pay(namedNow("a day later"))
		later.wantPaid("on a new log", "a day later")
	})
}
