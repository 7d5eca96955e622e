package ids

import (
	"errors"
	"fmt"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
)

// A Gap is a range of positions whose saved IDs are damaged or missing.
type Gap struct {
	First, Last uint64
	// Barred means that each of them is known to be a UUIDv7 that will be refused.
	Barred bool
	// LatestID is a time in one of them, which Bar must reach too. With DatesKnown, any later one is in
	// the spans of Later, which the caller must bar.
	LatestID   int64
	Later      []int64
	DatesKnown bool

	// watermarks are those of the damaged run, if known says that they could be read.
	watermarks watermarks
	known      bool
}

// Gaps lists those from first through last. Verify finds the damage.
func (x *Index) Gaps(first, last uint64) (gaps []Gap, err error) {
	v := x.view.Load()
	for _, p := range v.tiling.within(extent{first, min(last, v.sealed)}) {
		if !p.run.damaged.Load() {
			continue
		}
		keySketches, err := x.readWatermarks(p.run)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		gap := Gap{First: p.first, Last: p.last, watermarks: keySketches, known: err == nil, DatesKnown: err == nil}
		for _, watermark := range keySketches {
			if watermark > 0 {
				gap.LatestID = max(gap.LatestID, int64(limitBelow(watermark).high>>16))
			}
		}
		gap.Barred = gap.DatesKnown && !p.run.cover.holdsUntimed()
		gaps = append(gaps, gap)
	}
	if first = max(first, v.sealed+1); first <= last {
		gaps = append(gaps, Gap{First: first, Last: last})
	}
	return gaps, nil
}

// Bar fills another index's gap, which must follow Sealed, with a tombstone. Its limits are over every
// UUIDv7 that the gateways, numbered from 1, can have had there, if its records had committed by a date.
// A limit in the replicated state would not do: with no position, too_old says that the write never committed.
func (x *Index) Bar(gap Gap, gateways int, unixMilli int64) error {
	x.working.Lock()
	defer x.working.Unlock()
	if sealed := x.Sealed(); gap.First != sealed+1 {
		return fmt.Errorf("the ID index is sealed through position %d, so it has no gap from %d", sealed, gap.First)
	}
	s := shape{tombstone, extent{gap.First, gap.Last}}
	w, err := x.createWriter(s, s.fileName()+tempSuffix)
	if err != nil {
		return err
	}
	for gateway := uint32(1); int(gateway) <= max(gateways, 1) && gateway < watermarkedGateways; gateway++ {
		// A run needs an entry, and a limit in 1970 bars nothing.
		w.add(new(limitEntry(gateway, limitBelow(max(gap.watermark(gateway, unixMilli), 1)))))
	}
	if err := w.finish(nil); err != nil {
		return err
	}
	x.install(w.run)
	return nil
}

// BarredThrough is the latest time in an ID that Bar refuses, if the records had committed by a date.
func (g Gap) BarredThrough(unixMilli int64) int64 {
	return int64(limitBelow(g.highest(unixMilli)).high >> 16)
}

// highest goes by the validators' clocks, which may have been a year ahead, only if it must.
func (g Gap) highest(unixMilli int64) uint32 {
	if g.DatesKnown {
		unixMilli = 0
	}
	return watermarkAt(max(unixMilli, g.LatestID-clockSlackMillis))
}

// watermark leaves out any ID that is dated after LatestID.
func (g Gap) watermark(gateway uint32, unixMilli int64) uint32 {
	switch {
	case !g.known:
		return g.highest(unixMilli)
	case int(gateway) >= len(g.watermarks):
		return 0
	}
	return min(g.watermarks[gateway], g.highest(unixMilli))
}

// watermarkAt is over every ID that was forgettable at a date.
func watermarkAt(unixMilli int64) uint32 {
	return uint32(uint64(max(unixMilli, 0)+clockSlackMillis)<<16>>cellShift) + 1
}

// limitBelow is the highest UUIDv7 under a watermark.
func limitBelow(watermark uint32) limit {
	const clearToVersion7, highestOfVariant2 = 0x8000, 3<<62 - 1
	return limit{(uint64(watermark)<<cellShift - 1) &^ clearToVersion7, highestOfVariant2}
}

// WithoutTombstonesPast hides the tombstones that reach past a position, from an Index that only reads.
// Unlike a sealed run, a tombstone cannot be cut: its limits belong to its whole range.
func WithoutTombstonesPast(fs disk.FS, position uint64) disk.FS {
	return tombstonesThrough{fs, position}
}

type tombstonesThrough struct {
	disk.FS
	last uint64
}

func (t tombstonesThrough) List() ([]string, error) {
	names, err := t.FS.List()
	return slices.DeleteFunc(names, func(name string) bool {
		s, ok := parseName(name, tombstonePrefix, tombstone)
		return ok && s.last > t.last
	}), err
}

// ForgetsAny reports whether an intact tombstone holds any position through last.
func (x *Index) ForgetsAny(last uint64) bool {
	return slices.ContainsFunc(x.view.Load().tiling.overlapping(extent{1, last}), func(p piece) bool {
		return p.run.kind == tombstone && !p.run.damaged.Load()
	})
}
