package logstore

import (
	"maps"
	"math"
	"slices"
	"testing"
)

// mendEverything does what a validator does with the scrub's finds, until a pass finds nothing.
func (f *fixture) mendEverything() {
	for range 10 {
		check(f.tb, f.log.Scrub(new(uint64), math.MaxInt))
		if !f.log.Flawed() && len(f.log.Damaged()) == 0 {
			return
		}
		flawed, before := f.log.Flawed(), f.log.Mends()
		if check(f.tb, f.log.MendFlaw()); flawed != (f.log.Mends() > before) {
			f.tb.Fatalf("with flawed %v, the count went from %d to %d", flawed, before, f.log.Mends())
		}
		for _, mark := range f.log.Damaged() {
			check(f.tb, f.log.Repair(f.model.entry(mark.Index)))
		}
	}
	f.tb.Fatal("the scrub still finds something")
}

func (f *fixture) expectWholeAfterAPowerCut(harm string, offset int64) {
	f.tb.Helper()
	f.disk.PowerLoss(f.rng)
	found := f.reopen()
	if _, err := matching([]model{f.model}, f.log, found.State); err != nil || found.Suspect != "" {
		f.tb.Fatalf("after the repair of %s at %d: %v, suspect %q", harm, offset, err, found.Suspect)
	}
}

func TestAStartNeedsNothingThatTheScrubHasLeftDamaged(t *testing.T) {
	files := contentOf(t, blockFixture(t).disk)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for _, length := range []int{1, blockBytes} {
			for offset := 0; offset < len(files[name]); offset += max(length, 89) {
				f := blockFixture(t)
				check(t, f.log.Sync())
				for i, b := range files[name][offset:min(offset+length, len(files[name]))] {
					check(t, f.disk.FlipByte(name, int64(offset+i), max(b, byte(1/length))))
				}
				f.mendEverything()
				f.expectWholeAfterAPowerCut(name, int64(offset))
			}
		}
	}
}

func TestTheScrubFindsNoFlawInASoundLog(t *testing.T) {
	f := newFixture(t, 3, 3000)
	for range 500 {
		f.write(1)
		if check(t, f.log.Scrub(new(uint64), math.MaxInt)); f.log.Flawed() {
			t.Fatalf("segment %d counts as flawed", f.log.flawed)
		}
	}
}

func TestABadBlockThatHoldsOnlyAFooterStopsNoRepair(t *testing.T) {
	f := blockFixture(t)
	s := f.log.segments[0]
	file, err := f.disk.Open(s.name())
	check(t, err)
	// An old footer stays in the file when a new one is written, here in a block of its own.
	end := blockOf(s.bytes) + blockBytes
	footer := encodeFooter(&s.contents, s.seed, end)
	_, err = file.WriteAt(footer, end)
	check(t, err)
	check(t, file.Sync())
	s.bytes = end + int64(len(footer))

	check(t, f.disk.SpoilSector(s.name(), blockBytes))
	check(t, f.disk.SpoilSector(s.name(), end))
	mendAll(t, f.log, f.model)
	f.expectWholeAfterAPowerCut("the last block", end)
}
