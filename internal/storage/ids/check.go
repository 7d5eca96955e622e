package ids

import (
	"github.com/weirlog/weir/internal/base/prefetch"
	"github.com/weirlog/weir/internal/storage/record"
)

// IsNew is AreNew for one key.
func (x *Index) IsNew(key record.Key) bool {
	var isNew [1]bool
	x.AreNew([]record.Head{{Key: key}}, isNew[:])
	return isNew[0]
}

// AreNew sets isNew[i] if the key of heads[i] was certainly never added. False means "ask Find".
// It knows every Add that returned before the call, and neither reads a file nor takes a lock.
func (x *Index) AreNew(heads []record.Head, isNew []bool) {
	v := x.view.Load()
	for len(heads) > 0 {
		count, all := min(len(heads), batchKeys), true
		for i := range count { // the applier has just changed many of them, on another core
			prefetch.ForReading(topOf(x.tops, heads[i].Gateway))
		}
		for i := range count {
			isNew[i] = x.tops.ruleOut(sortKeyOf(heads[i].Key), v.untopped)
			all = all && isNew[i]
		}
		if !all {
			x.checkByHash(v, heads[:count], isNew)
		}
		heads, isNew = heads[count:], isNew[count:]
	}
}

// checkByHash judges up to batchKeys keys that the tops have left undecided. It goes through one table
// or filter at a time, and first touches every key's place there, so that the cache misses overlap.
func (x *Index) checkByHash(v *view, heads []record.Head, isNew []bool) {
	var probes [batchKeys]probe
	undecided := make([]uint8, 0, batchKeys)
	for i := range heads {
		if !isNew[i] {
			x.setProbe(&probes[i], &heads[i].Key)
			isNew[i], undecided = true, append(undecided, uint8(i))
		}
	}
	for _, t := range v.tables {
		for _, i := range undecided {
			t.homeOf(probes[i].hash).Load()
		}
		for _, i := range undecided {
			isNew[i] = isNew[i] && !t.mayHold(probes[i].hash)
		}
	}
	// A sender's neighbouring keys are mostly of one cell, and then get one answer from each summary.
	ends := make([]uint8, 0, batchKeys)
	for n, i := range undecided {
		if n+1 == len(undecided) || probes[i].keySketch() != probes[undecided[n+1]].keySketch() {
			ends = append(ends, uint8(n+1))
		}
	}
	exposed := make([]uint8, 0, batchKeys)
	for _, g := range v.groups {
		var from uint8
		exposed = exposed[:0]
		for _, end := range ends {
			if g.summaryMayHold(&probes[undecided[from]]) {
				exposed = append(exposed, undecided[from:end]...)
			}
			from = end
		}
		for _, i := range exposed {
			g.filter.touch(probes[i].hash)
		}
		for _, i := range exposed {
			if p := &probes[i]; g.filterMayHold(p) && !x.saved.rulesOut(g, p) && !x.runsRuleOut(v, g, *p) {
				isNew[i] = false
			}
		}
	}
}
