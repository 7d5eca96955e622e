package logstore

import (
	"errors"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// blockFixture has two closed segments and an active one, each of several blocks.
func blockFixture(t *testing.T) *fixture {
	f := newFixture(t, 7, 5*blockBytes+2000)
	for len(f.log.segments) < 3 || f.log.active().bytes < 4*blockBytes+1000 {
		f.write(1)
	}
	return f
}

// eachBadBlock calls test with a new fixture for each of its blocks, which is bad.
func eachBadBlock(t *testing.T, test func(f *fixture, name string, first, last bool)) {
	files := contentOf(t, blockFixture(t).disk)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for offset, size := int64(0), int64(len(files[name])); offset < size; offset += blockBytes {
			f := blockFixture(t)
			check(t, f.disk.SpoilSector(name, offset))
			test(f, name, offset == 0, offset+blockBytes >= size)
		}
	}
}

func TestABadBlockIsRepairedInARunningLog(t *testing.T) {
	eachBadBlock(t, func(f *fixture, name string, _, last bool) {
		if last && name == f.log.active().name() {
			return // It takes the appends: see the next test.
		}
		if mendAll(t, f.log, f.model) == 0 {
			t.Fatalf("%s: no damage was found", name)
		}
		f.disk.PowerLoss(f.rng)
		found := f.reopen()
		if _, err := matching([]model{f.model}, f.log, found.State); err != nil || found.Suspect != "" {
			t.Fatalf("%s after the repair: %v, suspect %q", name, err, found.Suspect)
		}
	})
}

func TestABadBlockAtStartUpIsRepairedOrSuspect(t *testing.T) {
	eachBadBlock(t, func(f *fixture, name string, first, last bool) {
		active := name == f.log.active().name()
		if !last || !active {
			check(t, f.log.Close())
		}
		// Without the counter's name, only the bad block can show that the end is lost.
		check(t, f.disk.Remove(numberedName(counterPrefix, f.model.state.Counter)))
		found := f.reopen()
		if (found.Suspect != "") != (active || first || last) {
			t.Fatalf("%s, first block %v, last block %v: suspect %q", name, first, last, found.Suspect)
		}
		if found.Suspect == "" {
			mendAll(t, f.log, f.model)
			check(t, f.model.differs(f.log))
		} else if !slices.ContainsFunc(f.history, func(m model) bool { return m.differs(f.log) == nil }) {
			t.Fatalf("%s: the log never ended at %v", name, f.log.Last())
		}
		if again := f.reopen(); again.Suspect != found.Suspect {
			t.Fatalf("%s: suspect %q, and then %q", name, found.Suspect, again.Suspect)
		}
	})
}

func TestMoreBadBlocksThanOneReadTriesAreRepaired(t *testing.T) {
	f := newFixture(t, 8, 0)
	for f.log.Bytes() < 3*maxBadBlocks*blockBytes {
		f.write(1)
	}
	for block := range int64(2 * maxBadBlocks) {
		check(t, f.disk.SpoilSector(f.log.active().name(), block*blockBytes))
	}
	for round := 0; f.model.differs(f.log) != nil; round++ {
		if round == 10 {
			t.Fatalf("%d entries are still damaged", len(f.log.Damaged()))
		}
		check(t, f.log.Scrub(new(uint64), math.MaxInt))
		for _, mark := range f.log.Damaged() {
			check(t, f.log.Repair(f.model.entry(mark.Index)))
		}
	}
}

// Were that taken for damage, one outage of shared storage could retire a majority.
func TestADiskThatReadsNothingIsLeftAlone(t *testing.T) {
	f := blockFixture(t)
	check(t, f.log.Close())
	files := spoilAll(t, f.disk)
	if _, _, err := Open(f.disk, f.options); !errors.Is(err, disk.ErrOutage) {
		t.Fatalf("Open gave %v", err)
	}
	if !reflect.DeepEqual(contentOf(t, f.disk.Clone()), files) { // A clone has no bad sectors.
		t.Fatal("Open changed the folder")
	}
}

func TestARunningLogTakesNoOutageForDamage(t *testing.T) {
	f := blockFixture(t)
	check(t, f.log.Scrub(new(uint64), math.MaxInt))
	files := spoilAll(t, f.disk)
	if err := f.log.Scrub(new(uint64), math.MaxInt); !errors.Is(err, disk.ErrOutage) || len(f.log.Damaged()) > 0 {
		t.Fatalf("Scrub gave %v, and %d entries count as damaged", err, len(f.log.Damaged()))
	}
	if err := f.log.Repair(f.model.entry(60)); !errors.Is(err, disk.ErrOutage) {
		t.Fatalf("Repair gave %v", err)
	}
	if !reflect.DeepEqual(contentOf(t, f.disk.Clone()), files) {
		t.Fatal("the folder changed")
	}
}

// spoilAll makes every sector unreadable, and returns what the files held.
func spoilAll(t *testing.T, d *memdisk.Disk) map[string][]byte {
	files := contentOf(t, d)
	for name, content := range files {
		for offset := 0; offset < len(content); offset += memdisk.SectorBytes {
			check(t, d.SpoilSector(name, int64(offset)))
		}
	}
	return files
}
