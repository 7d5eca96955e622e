package outbox_test

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/twin"
)

// leftBehind is a validator that hears of no recovery, and has no leader once there has been one.
type leftBehind struct {
	client.Transport
	info api.Info
}

func (v leftBehind) Info(context.Context) (api.Info, error) { return v.info, nil }

func (v leftBehind) CheckIn(ctx context.Context, request api.CheckIn) (api.CheckInResult, uint64, error) {
	record, epoch, err := v.Transport.CheckIn(ctx, request)
	if epoch != v.info.Epoch {
		return api.CheckInResult{}, v.info.Epoch, api.Errorf(api.NoLeader, "it is alone")
	}
	return record, epoch, err
}

// closedAtFirst is out of reach until it is opened.
type closedAtFirst struct {
	client.Transport
	open *atomic.Bool
}

func (v closedAtFirst) Info(ctx context.Context) (api.Info, error) {
	if !v.open.Load() {
		return api.Info{}, client.ErrUnreachable
	}
	return v.Transport.Info(ctx)
}

func TestAValidatorOfTheOldEpochHidesNoRestoreFromAnIdleOutbox(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a")
		link, open := s.cfg.Cluster.Transports[0], new(atomic.Bool)
		info, err := link.Info(s.t.Context())
		must(s.t, err)
		s.cfg.Cluster.Transports = []client.Transport{leftBehind{link, info}, closedAtFirst{link, open}}
		s.restart()
		time.Sleep(time.Minute)
		s.log.Restore(0)
		open.Store(true)
		time.Sleep(time.Minute)
		s.wantLog("a")
	})
}

func (s *shop) wantCheckIn(waiting uint32, oldest time.Duration) {
	s.t.Helper()
	time.Sleep(10 * time.Second)
	if got := s.log.CheckedIn.Load(); got == nil || got.Waiting != waiting || int64(got.OldestMS) < oldest.Milliseconds() || got.Source == 0 {
		s.t.Fatalf("it has reported %+v, want %d waiting", got, waiting)
	}
}

func TestAQuietOutboxReportsALostTransferUntilItIsPruned(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a")
		s.wantKept(keep+time.Minute, 0)
		s.undoAll()
		s.wantCheckIn(1, keep)
		s.cfg.CheckEvery = time.Hour
		s.restart()
		time.Sleep(time.Minute)
		_, err := s.Prune(s.t.Context(), outbox.Pruning{Before: time.Now(), Lost: true})
		must(s.t, err)
		s.wantCheckIn(0, 0)
	})
}

func TestANoticeIsReportedAsATransferOfAnyAge(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		disk := memdisk.New()
		s.cfg.Dir = s.t.TempDir()
		must(s.t, s.cfg.On(disk).Create())
		must(s.t, twin.Replace(disk, "FORGOTTEN", []byte("Both copies of a book are damaged.\n")))
		s.restartOn(disk)
		s.wantCheckIn(1, math.MaxUint32*time.Millisecond)
		must(s.t, disk.Remove("FORGOTTEN"))
		s.wantCheckIn(0, 0)
	})
}

func TestARestartAfterATrimLeavesALostTransferItsNewID(t *testing.T) {
	for name, stop := range map[string]func(*shop){
		"stopped at once":  func(s *shop) { must(s.t, s.Close()) },
		"stopped, cut off": func(s *shop) { time.Sleep(time.Minute); s.log.SetDown(true); must(s.t, s.Close()) },
	} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
				s.commit("a")
				s.wantKept(keep+time.Minute, 0)
				s.undoAll()
				s.commit("b")
				s.log.Replace(append(s.log.Records(), api.Record{Position: 2, Gateway: "other"}))
				s.log.HideLater()
				s.forgetAll()
				stop(s)
				s.log.SetDown(false)
				s.open()
				s.awaitCheck()
				s.commit("a")
			})
		})
	}
}

func TestASlowClockPrunesNothingEarlyThatTheLogHasNotDated(t *testing.T) {
	const slow = 30 * time.Minute
	for name, leave := range map[string]func(*shop){
		"a bar": func(s *shop) { wantRefusal(s.t, api.NotFound)(s.Cancel("b")) },
		"an undated commit": func(s *shop) {
			s.log.Date = func(uint64) api.Time { return api.Time{} }
			s.commit("b")
			s.wantKept(keep+time.Minute, 0)
		},
		"a lost transfer": func(s *shop) {
			s.commit("b")
			s.log.Date = func(uint64) api.Time { return api.Time{} }
			s.wantKept(keep+time.Minute, 0)
			s.log.Restore(1)
			waitFor(s.t, "the loss", func() bool { return s.Status().Lost == 1 })
		},
	} {
		for when, then := range map[string]func(*shop, *atomic.Int64){
			"still slow":             func(*shop, *atomic.Int64) {},
			"put right":              func(_ *shop, offset *atomic.Int64) { setClock(offset, 0); time.Sleep(time.Minute) },
			"restarted in an outage": func(s *shop, _ *atomic.Int64) { s.log.SetDown(true); s.restart() },
		} {
			t.Run(name+", "+when, func(t *testing.T) {
				inSimulatedTime(t, func(s *shop, offset *atomic.Int64) {
					s.log.Replace([]api.Record{{Position: 1, Gateway: "other"}})
					setClock(offset, -slow)
					time.Sleep(time.Minute)
					before := time.Now().Add(-slow + 5*time.Minute)
					leave(s)
					time.Sleep(10 * time.Minute) // so that the outbox's clock has reached that time
					then(s, offset)
					if pruned, err := s.Prune(s.t.Context(), outbox.Pruning{Before: before, Lost: true}); err != nil || pruned > 0 {
						s.t.Fatalf("it pruned %d, %v", pruned, err)
					}
					time.Sleep(2 * slow)
					if pruned, err := s.Prune(s.t.Context(), outbox.Pruning{Before: time.Now().Add(-slow), Lost: true}); err != nil || pruned != 1 {
						s.t.Fatalf("in its turn it pruned %d, %v", pruned, err)
					}
				})
			})
		}
	}
}

func TestUntilTheLogHasToldTheTimeNothingIsPrunedByOneThatTheClockHasNotReached(t *testing.T) {
	inSimulatedTime(t, func(s *shop, offset *atomic.Int64) {
		s.log.SetDown(true)
		setClock(offset, -30*time.Minute)
		s.restart()
		s.put("a")
		_, err := s.Cancel("a")
		must(s.t, err)
		s.wantPruned(time.Now().Add(-10*time.Minute), 0)
	})
}
