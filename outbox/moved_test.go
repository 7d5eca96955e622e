package outbox_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func (s *shop) copyFolder() string {
	copied := s.t.TempDir()
	must(s.t, os.CopyFS(copied, os.DirFS(s.cfg.Dir)))
	return copied
}

func TestAFolderInANewPlaceWithdrawsJustTheReportsThatItMade(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a")
		time.Sleep(time.Minute)
		last, crashed := s.log.CheckedIn.Load(), s.copyFolder()
		time.Sleep(time.Minute)
		if s.restart(); s.log.CheckedIn.Load().TimeUS <= last.TimeUS {
			s.t.Fatal("the original has made no later report")
		}
		if time.Sleep(time.Minute); s.log.Withdrawn.Load() != nil {
			s.t.Fatalf("a restart in the same place withdrew %+v", s.log.Withdrawn.Load())
		}

		s.cfg.Dir = crashed
		s.restart()
		time.Sleep(time.Minute)
		if got := s.log.Withdrawn.Swap(nil); got == nil || got.Source != last.Source || got.TimeUS != last.TimeUS {
			s.t.Fatalf("it withdrew %+v, and its last report was %+v", got, last)
		}
		s.restart()
		if time.Sleep(time.Minute); s.log.Withdrawn.Load() != nil {
			s.t.Fatal("it withdrew them again")
		}
	})
}

func TestAWithdrawalIsRepeatedOnceValidatorsHaveHadTimeToSaveIt(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.commit("a")
		time.Sleep(time.Minute)
		s.cfg.Dir = s.copyFolder()
		s.restart()
		time.Sleep(6 * time.Second)
		first := s.log.Withdrawn.Swap(nil)
		time.Sleep(time.Minute)
		if again := s.log.Withdrawn.Load(); first == nil || again == nil || *again != *first {
			s.t.Fatalf("it withdrew %+v, and later %+v", first, again)
		}
	})
}

func TestACopyThatLacksReportedTransfersWithdrawsNothing(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		disk := memdisk.New()
		s.cfg.Dir = s.t.TempDir()
		must(s.t, s.cfg.On(disk).Create())
		s.restartOn(disk)
		s.commit("a")
		time.Sleep(time.Minute)
		older, olderDisk := s.copyFolder(), disk.Copy()
		s.commit("b")
		must(s.t, s.Close())
		newer, err := os.ReadFile(filepath.Join(s.cfg.Dir, "reported"))
		must(s.t, err)
		must(s.t, os.WriteFile(filepath.Join(older, "reported"), newer, 0o600))
		s.cfg.Dir = older
		s.restartOn(olderDisk)
		if time.Sleep(time.Minute); s.log.Withdrawn.Load() != nil {
			s.t.Fatalf("it withdrew %+v", s.log.Withdrawn.Load())
		}
	})
}
