package outbox_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/mirror"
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

func TestANoticeIsReportedAsOneTransfer(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		disk := memdisk.New()
		s.cfg.Dir = s.t.TempDir()
		must(s.t, s.cfg.On(disk).Create())
		must(s.t, mirror.Replace(disk, "FORGOTTEN", []byte("Both copies of a chunk are damaged.\n")))
		s.restartOn(disk)
		s.wantCheckIn(1, 0)
		must(s.t, disk.Remove("FORGOTTEN"))
		s.wantCheckIn(0, 0)
	})
}
