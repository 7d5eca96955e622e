package logstore

import (
	"errors"
	"math"
	"reflect"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestNoSpellOfFailedReadsAtAStartCostsAnything(t *testing.T) {
	f := blockFixture(t)
	check(t, f.log.Close())
	files := contentOf(t, f.disk)
	for _, count := range []int{1, 2, 3, 5, 17, math.MaxInt} {
		for skip := range 15 {
			d := f.disk.Clone()
			d.DropCache()
			last, err := d.Open(f.log.active().name())
			check(t, err)
			_, err = last.ReadAt(make([]byte, 1), f.log.active().bytes-1) // the cache has the log's end
			check(t, err)

			d.FailReads(skip, count)
			l, found, err := Open(d, f.options)
			d.FailReads(0, 0)
			if errors.Is(err, syscall.EIO) {
				if !reflect.DeepEqual(contentOf(t, d), files) {
					t.Fatalf("%d reads failed after %d, and the folder changed", count, skip)
				}
				l, found, err = Open(d, f.options)
			}
			check(t, err)
			if found.Suspect != "" || len(l.Damaged()) > 0 {
				t.Fatalf("%d reads failed after %d: suspect %q, damaged %v", count, skip, found.Suspect, l.Damaged())
			}
			check(t, f.model.differs(l))
		}
	}
}

// briefly is a disk whose bad sectors come back after some seconds.
type briefly struct {
	*memdisk.Disk
	left time.Duration
}

func (d *briefly) Pause(length time.Duration) {
	if d.left -= length; d.left <= 0 {
		d.ClearBadSectors()
	}
}

func TestABlockThatIsAwayForSecondsAtAStartCostsNothing(t *testing.T) {
	eachBadBlock(t, func(f *fixture, name string, _, _ bool) {
		f.disk.Restart()
		d := &briefly{f.disk, 9 * time.Second}
		l, found, err := Open(d, f.options)
		check(t, err)
		if found.Suspect != "" {
			t.Fatalf("%s: %s", name, found.Suspect)
		}
		for next := uint64(1); next <= l.Last().Index; {
			entries, err := l.EntriesPatiently(next, math.MaxUint64, math.MaxInt)
			check(t, err)
			next += uint64(len(entries))
		}
		check(t, f.model.differs(l))
	})
}

func TestARepairOfAnArchiveSparesTheNeighboursOfABlockThatComesBack(t *testing.T) {
	f := blockFixture(t)
	check(t, f.log.Close())
	f.options.Archive = true
	l, _, err := Open(&briefly{f.disk, 9 * time.Second}, f.options)
	check(t, err)
	at, err := l.Locate(10)
	check(t, err)
	check(t, f.disk.SpoilSector(at.File, at.Offset))
	check(t, l.Repair(f.model.entry(10)))
	check(t, f.model.differs(l))
}
