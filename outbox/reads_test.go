package outbox_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// killedOnMemory returns a ledger with a backlog, and its disk as a kill and a reboot leave it.
func killedOnMemory(t *testing.T) (*ledger, *memdisk.Disk) {
	l, disk := newLedger(t), memdisk.New()
	box, err := l.history(l.cfg.On(disk), 28)
	must(t, err)
	must(t, errors.Join(box.Still(func() { disk = disk.Clone() }), box.Close()))
	disk.DropCache()
	l.cfg = l.cfg.On(disk)
	return l, disk
}

// runOnce lets the outbox do what it can, which may be to fail.
func (l *ledger) runOnce() {
	l.log.SetDown(false)
	if box, err := outbox.Open(l.cfg); err == nil {
		for reference := range l.ids {
			_, _ = box.Get(named(reference))
		}
		l.drain(box)
		_ = l.close(box)
	}
}

// wantAllSent allows no help from the merchant.
func (l *ledger) wantAllSent() {
	l.log.SetDown(false)
	box, err := outbox.Open(l.cfg)
	must(l.t, err)
	waitFor(l.t, "every transfer", func() bool {
		status := box.Status()
		return status.Forgot || status.Waiting+status.Lost == 0
	})
	must(l.t, box.Close())
	l.audit()
}

func TestReadsThatFailForAWhileCostNothing(t *testing.T) {
	t.Parallel()
	for skip := 0; skip < 120; skip += 3 {
		for _, count := range []int{1, 5, 1 << 30} {
			t.Run(fmt.Sprint(count, "-after-", skip), func(t *testing.T) {
				t.Parallel()
				l, disk := killedOnMemory(t)
				disk.FailReads(skip, count)
				l.runOnce()
				disk.FailReads(0, 0)
				l.wantAllSent()
			})
		}
	}
}

// Part of a disk can be away for a long time, while the rest works.
func TestFilesThatCannotBeReadAreKeptUntilTheyCan(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{".book.", ".journal.", ".journal.a", ".catalog.", ".index"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			l, disk := killedOnMemory(t)
			names, err := disk.List()
			must(t, err)
			for _, name := range names {
				data, err := mirror.ReadOne(disk, name)
				if must(t, err); strings.Contains(name, kind) && len(data) > 0 {
					must(t, disk.SpoilSector(name, 0))
				}
			}
			disk.DropCache()
			l.runOnce()
			disk.ClearBadSectors()
			l.wantAllSent()
		})
	}
}

// Zeros in the place of what cannot be read would pass for the journal's end.
func TestAJournalWhoseEndCannotBeReadIsNotCutShort(t *testing.T) {
	t.Parallel()
	l, disk := newLedger(t), memdisk.New()
	l.cfg = outbox.Config{Dir: l.cfg.Dir, Cluster: l.cfg.Cluster, Key: l.cfg.Key, Log: l.cfg.Log}.On(disk)
	must(t, l.cfg.Create())
	box, err := l.trade(l.cfg, "sale", 100, true)
	must(t, err)
	must(t, errors.Join(box.Still(func() { disk = disk.Clone() }), box.Close()))
	l.cfg = l.cfg.On(disk)
	for _, name := range mirror.Names("00000003.journal") {
		data, err := mirror.ReadOne(disk, name)
		must(t, err)
		for offset := 4096; offset < len(data); offset += 4096 {
			must(t, disk.SpoilSector(name, int64(offset)))
		}
	}
	disk.DropCache()
	if _, err := outbox.Open(l.cfg); !errors.Is(err, mirror.ErrUnreadable) {
		t.Fatalf("it opened with %v", err)
	}
	disk.ClearBadSectors()
	l.wantAllSent()
}
