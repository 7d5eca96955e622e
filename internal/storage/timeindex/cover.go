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
	// undated counts the records that lack this time, and undatedOf has the gatewayBit of each.
	undated, undatedOf uint64
}

func gatewayBit(number uint32) uint64 { return 1 << (number % 64) }

// add keeps to the most intervals allowed by closing the narrowest gap. It returns v, joined with those near it.
func (c *cover) add(v interval, most int) interval {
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
		all, narrowest := c.intervals, 1
		for i := 2; i < len(all); i++ {
			if all[i].first-all[i-1].last < all[narrowest].first-all[narrowest-1].last {
				narrowest = i
			}
		}
		all[narrowest-1].last = all[narrowest].last
		c.intervals = slices.Delete(all, narrowest, narrowest+1)
	}
	return v
}

func (c *cover) addUndated(gateway uint32) {
	c.undated, c.undatedOf = c.undated+1, c.undatedOf|gatewayBit(gateway)
}

func (c *cover) merge(other *cover) {
	for _, v := range other.intervals {
		c.add(v, mergedIntervals)
	}
	c.undated, c.undatedOf = c.undated+other.undated, c.undatedOf|other.undatedOf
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
