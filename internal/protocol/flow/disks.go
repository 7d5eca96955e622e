package flow

import (
	"cmp"
	"slices"
)

const (
	// reportMemory is the turnarounds for which a disk's quickest report counts.
	reportMemory = 10.0
	// syncsInReport is how many syncs a busy disk's report spans at least: the one under way, and the entry's own.
	syncsInReport = 1.5
)

// disks is what the validators report of their syncs. Commits alone cannot tell a slow sync, which is
// worth a longer queue, from busy hosts and links, or either from a queue. Times are in seconds.
type disks struct {
	// delay is the middle validator's, queue and all, and quickest the same for the least of late. Zero is unknown.
	delay, quickest float64
	// slowestSync is the most that a bare sync can take. It is zero until a dip has ended.
	slowestSync float64
	// elsewhere is the mean delay of commits that the disks do not explain.
	elsewhere float64
	// waryFor is the seconds for which a queue there, as on a full link, is still remembered.
	waryFor float64
}

// hear takes the reports, after some seconds.
func (d *disks) hear(elapsed float64, usages []*Usage, c *capacity) {
	var room [2][16]float64
	delays, quickest := room[0][:0], room[1][:0]
	for _, usage := range usages {
		if delay := usage.SyncDelay.Seconds(); delay > 0 {
			usage.quickestSync = min(toward(cmp.Or(usage.quickestSync, delay), delay, elapsed, reportMemory*c.turnaround()), delay)
			delays, quickest = append(delays, delay), append(quickest, usage.quickestSync)
		}
	}
	if d.delay, d.quickest = 0, 0; 2*len(delays) > len(usages) {
		d.delay, d.quickest = middle(delays), middle(quickest)
		d.slowestSync = min(d.slowestSync, d.delay)
	}
}

func (d *disks) onCommits(s sample, c *capacity) {
	if d.waryFor -= s.busy; c.limiting && d.delay > 0 && d.delay < c.quick() && c.recent.delay()-c.pauses() > c.wait() {
		d.waryFor = useMemory
	}
	// Reports lag behind a burst or a stall.
	if most := waitOfTarget * c.target; d.delay > 0 && s.busy < most {
		d.elsewhere = toward(d.elsewhere, clamp(s.delay()-d.delay, -most/2, most), s.busy, standingMemory*c.turnaround())
	}
}

// areQuick reports whether they have lately shown what a dip would.
func (d *disks) areQuick(c *capacity) bool {
	quick := d.quickest < dipDepth*c.wait() || c.capped() && d.quickest < c.turnaround()
	return d.quickest > 0 && quick && d.elsewhere < shortWaits*c.wait()
}

func middle(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}
