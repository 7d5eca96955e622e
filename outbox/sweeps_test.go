//go:build extras

package outbox_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

func TestAFailureOfAnyFileOperationStopsTheOutboxAndLosesNothing(t *testing.T) {
	t.Parallel()
	// A fault lasts, as a full disk does, or strikes once.
	failFrom := func(t *testing.T, first, last int64, cause error, count *atomic.Int64) {
		l, disk := newLedger(t), memdisk.New()
		l.cfg = l.cfg.On(disk)
		box, _ := l.history(around(l.cfg, func(_ string, operation func() error) error {
			if n := count.Add(1); n >= first && n <= last {
				return cause
			}
			return operation()
		}), 24)
		_ = l.close(box)
		disk.PowerLoss(rand.New(rand.NewPCG(uint64(first), 0)))
		if l.audit() > 0 {
			t.Error("a failed operation has cost a payload")
		}
	}
	var operations atomic.Int64
	failFrom(t, 0, 0, nil, &operations)
	for n := range operations.Load() {
		t.Run(fmt.Sprint("from-", n+1), func(t *testing.T) { t.Parallel(); failFrom(t, n+1, 1<<62, syscall.ENOSPC, new(atomic.Int64)) })
		t.Run(fmt.Sprint("only-", n+1), func(t *testing.T) { t.Parallel(); failFrom(t, n+1, n+1, syscall.EIO, new(atomic.Int64)) })
	}
}

func TestAPowerCutAtAnyMomentAndThenAFlippedBitLoseNothing(t *testing.T) {
	t.Parallel()
	cutAt := func(t *testing.T, n int) (changes int) {
		l, disk, random := newLedger(t), memdisk.New(), rand.New(rand.NewPCG(uint64(n), 0))
		if l.cfg = l.cfg.On(disk); n > 0 {
			disk.CrashAt(n)
		}
		box, _ := l.history(l.cfg, 24)
		_ = l.close(box)
		changes = disk.Changes()
		disk.PowerLoss(random)
		if names, _ := disk.List(); len(names) > 0 && n%2 == 0 {
			name := names[random.IntN(len(names))]
			data, err := mirror.ReadOne(disk, name)
			if must(t, err); len(data) > 0 {
				must(t, disk.FlipByte(name, random.Int64N(int64(len(data))), 1))
			}
		}
		if named := l.audit(); named > 1-n%2 {
			t.Errorf("%d payloads are lost", named)
		}
		return changes
	}
	for n := range cutAt(t, 0) {
		t.Run(fmt.Sprint(n+1), func(t *testing.T) { t.Parallel(); cutAt(t, n+1) })
	}
}
