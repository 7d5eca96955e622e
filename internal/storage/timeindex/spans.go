package timeindex

import "slices"

// mostSpans keeps Spans small enough for the replicated state.
const mostSpans = 256

// Spans holds the first and the last millisecond of each of some intervals, in rising order.
type Spans []int64

// Hold reports whether a time is in any of them.
func (s Spans) Hold(unixMilli int64) bool {
	at, isEnd := slices.BinarySearch(s, unixMilli)
	return isEnd || at%2 == 1
}

// With holds the times of both, and perhaps more.
func (s Spans) With(other Spans) Spans {
	var c cover
	for ends := range slices.Chunk(slices.Concat(s, other), 2) {
		c.add(interval{ends[0], ends[1]}, mostSpans, anyPresent)
	}
	var both Spans
	for _, v := range c.intervals {
		both = append(both, v.first, v.last)
	}
	return both
}

// IDTimes is what a Summary says of its records' IDs, on either side of a limit.
type IDTimes struct {
	// Latest is the latest time up to the limit that an ID may have, and Later holds all after it.
	Latest int64
	Later  Spans
	// Known is false if the IDs may have any time, and AllDated also if some have none.
	Known, AllDated bool
}

// IDTimes divides the times at a limit.
func (s *Summary) IDTimes(limitMilli int64) (t IDTimes) {
	if slices.Contains(s.created.intervals, allTime) {
		return t
	}
	for _, v := range s.created.intervals {
		if v.first <= limitMilli {
			t.Latest = min(v.last, limitMilli)
		}
		if v.last > limitMilli {
			t.Later = append(t.Later, max(v.first, limitMilli), v.last)
		}
	}
	t.Known, t.AllDated = true, s.created.undated == 0
	return t
}
