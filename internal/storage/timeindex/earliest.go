package timeindex

import "time"

// Earliest is the time of the earliest record. It is zero if none has a time, or if some are Unknown.
func (s *Summary) Earliest() time.Time {
	if len(s.time.intervals) == 0 || s.PartlyUnknown() {
		return time.Time{}
	}
	return time.UnixMilli(s.time.intervals[0].first)
}
