package outbox_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// oldFolder stands in for an outbox of release 0.4.0. The tests in test/operations run the real one.
type oldFolder struct {
	shop *shop
	tag  byte
	rows []outbox.OldRow
}

// onAnOldLog is for upgrades in which the old outboxes stop first. Those in handover_test.go have no such word.
func onAnOldLog(t *testing.T, run func(s *shop, old *oldFolder)) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.cfg.OldOutboxesStopped = true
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

func TestAnUpgradedFolderDrainsUnderItsOldIDsAndVoidsItsCancellations(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		slow := namedNow("slow") // which reaches only the new release
		names := []outbox.Name{old.take("paid", outbox.Committed), old.take("unanswered", outbox.Waiting)}
		old.send(7)
		names = append(names, old.take("renewed", outbox.Waiting))
		old.last().Renewed = true
		old.send(4)
		names = append(names, old.take("waiting", outbox.Waiting), old.take("cancelled", outbox.Cancelled), old.take("withdrawn", outbox.Waiting))
		old.last().Withdrawn = true
		old.upgrade(fmt.Sprintf(`"lineage": {"tag": 1, "unchecked": %q},`, old.rows[0].ID))
		time.Sleep(time.Millisecond)
		for _, name := range append(names, slow, namedNow("new")) {
			s.pay(name)
		}
		s.wantPaid("paid", "unanswered", "renewed", "waiting", "new")
		if s.restart(); s.Status().Cancelling != 3 || s.log.Records()[3].ID != old.rows[3].ID {
			s.t.Fatalf("the status is %+v, and the log holds %+v", s.Status(), s.log.Records())
		}
		s.log.Upgrade()
		s.wantVoid("cancelled")
		s.wantVoid("withdrawn")
		s.drain()
		wantRefusal(s.t, api.TooOld)(s.Put(slow, []byte(slow.Reference)))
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
			"an old log": func(*fakelog.Log) {}, "an upgraded log": (*fakelog.Log).Upgrade,
			"a trimmed log": func(l *fakelog.Log) { l.Trim(true) }, "a forgetful log": func(l *fakelog.Log) { l.Trim(false) },
		} {
			t.Run(how+", "+log, func(t *testing.T) {
				onAnOldLog(t, func(s *shop, old *oldFolder) {
					old.take("first", outbox.Committed)
					put, cancelled := old.take("put", outbox.Committed), old.take("given up", outbox.Committed)
					change(s.log)
					lose(s, old)
					wantTooOld := func(awaitsVoids bool) {
						for _, name := range []outbox.Name{put, cancelled} {
							if got, err := s.Get(name); err != nil || got.State != outbox.TooOld && (!awaitsVoids || got.State != outbox.Cancelling) {
								s.t.Fatalf("it says %+v, %v", got, err)
							}
						}
					}
					for range 2 { // before the log has answered, and after
						_, _ = s.Put(put, []byte(put.Reference))
						_, _ = s.Cancel(cancelled)
						s.wantPaid("first", "put", "given up")
						wantTooOld(log != "an upgraded log")
						_, err := s.Prune(s.t.Context(), outbox.Pruning{Before: time.Now(), Lost: true})
						must(s.t, err)
					}
					s.pay(namedNow("new"))
					if s.wantPaid("first", "put", "given up", "new"); log != "an upgraded log" {
						s.log.Upgrade()
					}
					s.wantPaid("first", "put", "given up", "new")
					wantTooOld(false)
				})
			})
		}
	}
}

func TestAnEmptyFolderDoesNotPayWhatWaitsInAnOldOne(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		waiting := old.take("waiting", outbox.Waiting)
		other := s.another()
		_, _ = other.Put(waiting, []byte(waiting.Reference))
		other.wantPaid()
		old.upgrade("")
		s.wantPaid("waiting")
	})
}

func TestWhatAnOldOutboxTookAfterTheUpgradeIsPaidOnlyUnderItsName(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		old.take("in time", outbox.Waiting)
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
		replica.pay(repeated)
		replica.wantPaid("repeated")

		old.upgrade("")
		s.wantPaid("repeated", "in time", dated.Reference)
		if s.restart(); s.Status().Lost != 4 || len(s.Status().Problems) == 0 {
			s.t.Fatalf("the status is %+v", s.Status())
		}
		wantRefusal(s.t, api.Conflict)(s.Put(left, []byte("another")))
		wantRefusal(s.t, api.TooOld)(s.Put(crossing, []byte(crossing.Reference)))
		_, err = s.Cancel(givenUp)
		must(s.t, err)
		for _, at := range []*shop{s, replica} {
			for _, name := range []outbox.Name{dated, repeated, left, givenUp, cancelled} {
				_, _ = at.Put(name, []byte(name.Reference))
			}
			at.wantPaid("repeated", "in time", dated.Reference, "left")
		}
		if s.restart(); s.Status().Lost != 0 || s.Status().Cancelled != 2 || s.Status().Committed != 4 {
			s.t.Fatalf("the status is %+v", s.Status())
		}
	})
}

func TestNoWrongClockPaysAReferenceFromBeforeTheUpgradeAgain(t *testing.T) {
	for _, wrong := range []time.Duration{-year, -time.Hour, year} {
		for _, upgraded := range []bool{false, true} {
			t.Run(fmt.Sprint(wrong, " upgraded=", upgraded), func(t *testing.T) {
				inSimulatedTime(t, func(s *shop, offset *atomic.Int64) {
					s.log.Downgrade()
					paid := (&oldFolder{shop: s, tag: 1}).take("paid", outbox.Committed)
					if s.cfg.OldOutboxesStopped = !upgraded; upgraded {
						s.log.Upgrade()
					}
					s.log.SetDown(true)
					setClock(offset, wrong)
					empty := s.another()
					empty.pay(paid)
					setClock(offset, 0) // as when the network comes up
					empty.wantPaid("paid")
					empty.pay(namedNow("new"))
					empty.wantPaid("paid", "new")
				})
			})
		}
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
		old.upgrade("")
		s.log.SetDown(false)
		time.Sleep(2 * keep)
		s.wantPruned(time.Now(), 1)
		s.pay(paid) // which must not hold its caller up until the log takes voids
		s.wantPaid("paid")
		s.log.Upgrade()
		s.wantPaid("paid")
		wantRefusal(s.t, api.TooOld)(s.Put(paid, []byte(paid.Reference)))
	})
}

func TestAFolderThatWasNeverCheckedIsCheckedByUpgradedValidatorsToo(t *testing.T) {
	for want, copied := range map[outbox.State]bool{outbox.Committed: false, outbox.TooOld: true} {
		t.Run(string(want), func(t *testing.T) {
			onAnOldLog(t, func(s *shop, old *oldFolder) {
				if old.take("first", outbox.Committed); copied {
					old.take("sale", outbox.Committed)
					old.rows = old.rows[:1]
				}
				old.take("sale", outbox.Waiting)
				s.log.Upgrade()
				old.upgrade(fmt.Sprintf(`"lineage": {"tag": 1, "unchecked": %q, "from": 2},`, old.rows[0].ID))
				s.wantPaid("first", "sale")
				s.await("sale", want)
			})
		})
	}
}

func TestAnUpgradedFolderDoesNotPayWhatWaitsInAnotherOldOne(t *testing.T) {
	onAnOldLog(t, func(s *shop, old *oldFolder) {
		standby := &oldFolder{shop: s.another(), tag: 2}
		old.take("first", outbox.Committed)
		waiting := standby.take("waiting", outbox.Waiting)
		old.upgrade("")
		s.wantPaid("first")
		standby.upgrade("")
		s.wantPaid("first", "waiting")
		s.log.Upgrade()
		if s.wantPaid("first", "waiting"); s.log.Searches.Load() > 0 {
			s.t.Errorf("it searched the log %d times", s.log.Searches.Load())
		}
		wantRefusal(s.t, api.TooOld)(s.Put(waiting, []byte(waiting.Reference)))
		if s.wantPaid("first", "waiting"); len(s.log.Records()) != 2 {
			s.t.Errorf("the log holds a void for a paid transfer: %+v", s.log.Records())
		}
		if searches := s.log.Searches.Load(); searches > 2 { // the last screening for old outboxes, and the search for its payment
			s.t.Errorf("the repeat searched the log %d times", searches)
		}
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
				old.upgrade("")
				s.wantPaid("sale")
				s.restoreFrom(newer)
				s.wantPaid("sale")
				s.await("sale", want)
			})
		})
	}
}
