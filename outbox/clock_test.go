package outbox_test

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	// keep is short, since the outbox wakes several times in each simulated second.
	keep = 10 * time.Minute
)

// inSimulatedTime runs a shop whose wall clock is wrong by what the test stores in offset.
func inSimulatedTime(t *testing.T, run func(s *shop, offset *atomic.Int64)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		s := &shop{t: t, log: fakelog.New()}
		s.log.Turn.Store(int64(5 * time.Second))
		s.cfg = outbox.Config{
			Dir: t.TempDir(), Cluster: s.log.Cluster(), Key: fakelog.Key, Keep: keep, CheckEvery: 5 * time.Second, Log: slog.New(slog.DiscardHandler),
		}.On(memdisk.New()).WithClock(func() time.Time { return time.Now().Add(time.Duration(offset.Load())) })
		must(t, s.cfg.Create())
		s.open()
		defer func() { _ = s.Close() }()
		run(s, &offset)
	})
}

// setClock waits for the store, which reads the clock once for all the steps that share a sync.
func setClock(offset *atomic.Int64, wrong time.Duration) {
	synctest.Wait()
	offset.Store(int64(wrong))
}

// wantKept takes how many payloads, each of one byte like its reference, the outbox should hold after a while.
func (s *shop) wantKept(after time.Duration, want int64) {
	s.t.Helper()
	time.Sleep(after)
	if status := s.Status(); status.Bytes-130*status.Committed != want {
		s.t.Fatalf("it keeps %d payloads, want %d", status.Bytes-130*status.Committed, want)
	}
}

func (s *shop) wantPruned(before time.Time, want int) {
	s.t.Helper()
	if pruned, err := s.Prune(s.t.Context(), outbox.Pruning{Before: before}); err != nil || pruned != want {
		s.t.Fatalf("it pruned %d, %v; want %d", pruned, err, want)
	}
}

func TestATransferUnderAWrongClockIsExpiredInItsTurn(t *testing.T) {
	for name, wrong := range map[string]time.Duration{"ahead": year, "behind": -year} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, offset *atomic.Int64) {
				s.commit("a")
				time.Sleep(time.Minute)
				setClock(offset, wrong)
				s.commit("b")
				s.wantKept(time.Minute, 2)
				setClock(offset, 0)
				s.commit("c")
				s.wantKept(keep-3*time.Minute, 3)
				s.wantKept(4*time.Minute, 0)
				s.wantPruned(time.Now().Add(2*year), 3)
				s.commit("a", "b", "c")
				s.wantLog("a", "b", "c")
			})
		})
	}
}

func TestTimeSpentDownCountsOnlyIfTheLogAgrees(t *testing.T) {
	for name, c := range map[string]struct {
		down, clock, log time.Duration
		kept             int64
	}{"down": {down: day, kept: 1}, "a fast clock": {clock: year, kept: 2}, "a fast log": {log: year, kept: 2}} {
		t.Run(name, func(t *testing.T) {
			inSimulatedTime(t, func(s *shop, offset *atomic.Int64) {
				s.commit("a")
				time.Sleep(time.Minute)
				must(s.t, s.Close())
				time.Sleep(c.down)
				setClock(offset, c.clock)
				s.log.SetClock(c.log)
				s.open()
				s.commit("b")
				s.wantKept(time.Minute, c.kept)
			})
		})
	}
}

func TestRunningTimeAddsUpOverRestarts(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a")
		for range 3 {
			s.wantKept(keep*3/10, 1)
			must(s.t, s.Close())
			s.open()
		}
		s.wantKept(keep*3/10, 0)
	})
}
