package timeindex

import "time"

// Earliest is the time of the earliest record. It is zero if none has a time, or if some are Unknown.
func (s *Summary) Earliest() time.Time {
	if len(s.time.intervals) == 0 || s.PartlyUnknown() {
		return time.Time{}
	}
	return time.UnixMilli(s.time.intervals[0].first)
}

// Ends returns the earliest and the latest time of the records, or zeros if none has one.
func (s *Summary) Ends() (earliest, latest int64) {
	if all := s.time.intervals; len(all) > 0 {
		return all[0].first, all[len(all)-1].last
	}
	return 0, 0
}
