package timeindex

import (
	"math"
	"slices"

	"github.com/weirlog/weir/api"
)

// joinMS is a gap too short to be worth an interval.
const joinMS = 1000

// interval includes both its ends, which are milliseconds since 1970.
type interval struct{ first, last int64 }

var allTime = interval{0, math.MaxInt64 / 2}

// cover describes one of the two times of some records. Its intervals hold every one of
// those times, and perhaps more. There are several so that a straggler does not widen the rest.
type cover struct {
	intervals []interval // in order, and over joinMS apart
	// undated counts the records that lack this time. undatedOf has the gatewayBit of each, and of each stray.
	undated, undatedOf uint64
	// straysOfAny says that undatedOf may lack the gateways of some strays, as releases before 0.7.0 noted none.
	straysOfAny bool
}

func gatewayBit(number uint32) uint64 { return 1 << (number % 64) }

// aheadMS is how far past the present an ID's time must be to count as one of the future.
const aheadMS = 24 * 60 * 60 * 1000

// anyPresent is for times that have no future.
const anyPresent = math.MaxInt64 / 2

var firstLikely, lastLikely = api.LikelyCreations().Milliseconds()

// gapWorth says which gaps to close first, whatever their widths. A summary of trimmed records never narrows
// again, so the months to come are worth more than those gone by, and the next ones most.
func gapWorth(before, after interval, present int64) int {
	switch {
	case before.last > lastLikely:
		return 0
	case after.first <= present+aheadMS:
		return 1
	case before.last > present+aheadMS:
		return 2
	}
	return 3
}

// add keeps to the most intervals allowed by closing the narrowest gap of least worth. It returns v, joined with those near it.
func (c *cover) add(v interval, most int, present int64) interval {
	end := len(c.intervals) // most times belong to the last
	for end > 0 && c.intervals[end-1].first > v.last+joinMS {
		end--
	}
	start := end
	for ; start > 0 && c.intervals[start-1].last >= v.first-joinMS; start-- {
		v = interval{min(v.first, c.intervals[start-1].first), max(v.last, c.intervals[start-1].last)}
	}
	if end == start+1 {
		c.intervals[start] = v
		return v
	}
	for c.intervals = slices.Replace(c.intervals, start, end, v); len(c.intervals) > most; {
		all, least, leastWorth, leastWidth := c.intervals, 0, math.MaxInt, int64(0)
		for i := 1; i < len(all); i++ {
			worth, width := gapWorth(all[i-1], all[i], present), all[i].first-all[i-1].last
			if worth < leastWorth || worth == leastWorth && width < leastWidth {
				least, leastWorth, leastWidth = i, worth, width
			}
		}
		all[least-1].last = all[least].last
		c.intervals = slices.Delete(all, least, least+1)
	}
	return v
}

func (c *cover) addUndated(gateway uint32) {
	c.undated, c.undatedOf = c.undated+1, c.undatedOf|gatewayBit(gateway)
}

func (c *cover) merge(other *cover, present int64) {
	for _, v := range other.intervals {
		c.add(v, mergedIntervals, present)
	}
	c.undated, c.undatedOf = c.undated+other.undated, c.undatedOf|other.undatedOf
	c.straysOfAny = c.straysOfAny || other.straysOfAny
}

// mayPass reports whether any of the records may pass the test of a range.
func (c *cover) mayPass(r api.Range) bool {
	if r.IsZero() {
		return true
	}
	first, last := r.Milliseconds()
	return slices.ContainsFunc(c.intervals, func(v interval) bool { return v.first <= last && first <= v.last })
}

// mayLack reports whether any record of a gateway, or of any if that is zero, may lack the time that a range tests.
func (c *cover) mayLack(r api.Range, gateway uint32) bool {
	return !r.IsZero() && c.undated > 0 && (gateway == 0 || c.undatedOf&gatewayBit(gateway) != 0)
}

// hasStrays reports whether any IDs are dated outside api.LikelyCreations. Those are in the intervals, and in no count.
func (c *cover) hasStrays() bool {
	all := c.intervals
	return len(all) > 0 && (all[0].first < firstLikely || all[len(all)-1].last > lastLikely)
}

// mayStray is mayLack for strays.
func (c *cover) mayStray(r api.Range, gateway uint32) bool {
	return !r.IsZero() && c.hasStrays() && (gateway == 0 || c.straysOfAny || c.undatedOf&gatewayBit(gateway) != 0)
}
