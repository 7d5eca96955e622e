package outbox_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// countedNotice counts how often the notice of overtaken voids is replaced.
type countedNotice struct {
	disk.FS
	writes *atomic.Int64
}

func (c countedNotice) Rename(from, to string) error {
	if to == "OVERTAKEN" {
		c.writes.Add(1)
	}
	return c.FS.Rename(from, to)
}

func TestANoticeIsNotWrittenAnewForEachOfManyTransfers(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		sales := make([]string, 200)
		for i := range sales {
			sales[i] = fmt.Sprint("sale-", i)
		}
		folder, writes := memdisk.New(), new(atomic.Int64)
		s.cfg.Dir, s.cfg.Init = s.t.TempDir(), true
		s.restartOn(folder)
		s.cancel(sales...)
		s.wantPaid()
		must(s.t, s.Close())
		s.log.Restore(0)
		s.another().commit(sales...)
		s.cfg = s.cfg.Through(func(fs disk.FS) disk.FS { return countedNotice{fs, writes} })
		s.open()
		s.wantPaid(sales...)
		text, err := mirror.ReadOne(folder, "OVERTAKEN")
		must(s.t, err)
		if lines := strings.Count(string(text), "\n"); lines != len(sales) || writes.Load() > 10 {
			s.t.Fatalf("the notice names %d transfers of %d, and was written %d times", lines, len(sales), writes.Load())
		}
	})
}
