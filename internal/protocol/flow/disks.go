package flow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// Disk is what a voter has measured of its own. Commits alone cannot tell a slow
// sync, which is worth a longer queue, from busy hosts and links, or either from a queue.
type Disk struct {
	// BareSync is what a sync takes however little it holds, and Rate the bytes a second beyond that. Zero is unknown.
	BareSync time.Duration
	Rate     float64
	// Cap is the bytes a second that a throttle lets through, while it is full. Gap is kept between syncs for its sake,
	// and one that does not stall takes SpacedSync of that.
	Cap             float64
	Gap, SpacedSync time.Duration
	// Delay is how long a change takes to become durable, queue and all.
	Delay time.Duration
}

// Report puts it in a pulse.
func (d Disk) Report(p *wire.Pulse) {
	p.BareSyncMicros, p.SyncGapMicros, p.SyncDelayMicros = d.BareSync.Microseconds(), d.Gap.Microseconds(), d.Delay.Microseconds()
	p.DiskRate, p.DiskCap, p.SpacedSyncMicros = float32(d.Rate), float32(d.Cap), d.SpacedSync.Microseconds()
}

// DiskOf returns the one that a pulse reports.
func DiskOf(p *wire.Pulse) Disk {
	return Disk{
		BareSync: time.Duration(p.BareSyncMicros) * time.Microsecond, Rate: float64(p.DiskRate), Cap: float64(p.DiskCap),
		Gap: time.Duration(p.SyncGapMicros) * time.Microsecond, Delay: time.Duration(p.SyncDelayMicros) * time.Microsecond,
		SpacedSync: time.Duration(p.SpacedSyncMicros) * time.Microsecond,
	}
}

// slowestNeeded has, for each measure, the worst among the best so many disks. Its Rate is what they store at a
// mean delay of so many seconds. Those that report nothing are taken to be like the rest. It reorders the disks.
func slowestNeeded(disks []Disk, needed int, delay float64) (d Disk, known bool) {
	all := len(disks)
	if disks = slices.DeleteFunc(disks, func(d Disk) bool { return d.Rate == 0 }); len(disks) == 0 {
		return d, false
	}
	rank := max(min(needed, all)*len(disks)+all-1, all)/all - 1
	pick := func(slowness func(Disk) float64) Disk {
		slices.SortFunc(disks, func(a, b Disk) int { return cmp.Compare(slowness(a), slowness(b)) })
		return disks[rank]
	}
	rate := func(d Disk) float64 { return d.Rate * max(1-syncsOfDelay*d.BareSync.Seconds()/delay, leastForBytes) }
	return Disk{
		BareSync:   pick(func(d Disk) float64 { return float64(d.BareSync) }).BareSync,
		Rate:       rate(pick(func(d Disk) float64 { return -rate(d) })),
		Cap:        pick(func(d Disk) float64 { return -cmp.Or(d.Cap, math.Inf(1)) }).Cap,
		Gap:        pick(func(d Disk) float64 { return float64(d.Gap) }).Gap,
		SpacedSync: pick(func(d Disk) float64 { return float64(d.SpacedSync) }).SpacedSync,
		Delay:      pick(func(d Disk) float64 { return float64(d.Delay) }).Delay,
	}, true
}
