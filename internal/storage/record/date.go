package record

import "time"

// Date is when a batch was given its place in the log, by the clock that a
// majority of the voters agreed on. It committed a moment later.
type Date struct {
	// UnixMilli never goes back from one batch to the next, so the log can be searched
	// by it. A batch whose date is not Known repeats the last, which at first is zero.
	UnixMilli int64
	// Known is false in a batch of Level1, and in one made while the clocks disagreed.
	Known bool
}

// Time returns the date, if the batch has one.
func (d Date) Time() (t time.Time, known bool) {
	if !d.Known {
		return time.Time{}, false
	}
	return time.UnixMilli(d.UnixMilli).UTC(), true
}

// Next returns the date of the following batch, given the time and whether it is agreed.
func (d Date) Next(now time.Time, agreed bool) Date {
	if !agreed {
		return Date{UnixMilli: d.UnixMilli}
	}
	return Date{UnixMilli: max(d.UnixMilli, now.UnixMilli()), Known: true}
}
