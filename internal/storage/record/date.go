package record

import "time"

// DateTolerance is how far the clock may be behind the last date before that date counts as wrong.
const DateTolerance = time.Minute

// Date is when a batch was given its place in the log, by the clock that a
// majority of the voters agreed on. It committed later, perhaps after an outage.
type Date struct {
	// UnixMilli goes back only from Level3 on, and only by more than DateTolerance.
	// A batch whose date is not Known repeats the last, which at first is zero.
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

// WellAfter reports whether the date and a later reading of the clock cannot both be right.
func (d Date) WellAfter(now time.Time) bool {
	return d.UnixMilli-now.UnixMilli() > DateTolerance.Milliseconds()
}

// Next returns the date of the following batch, given the time and whether it is agreed.
func (d Date) Next(level Level, now time.Time, agreed bool) Date {
	switch {
	case !agreed, now.UnixMilli() <= 0, d.WellAfter(now) && level < Level3:
		return Date{UnixMilli: d.UnixMilli}
	case d.WellAfter(now):
		return Date{UnixMilli: now.UnixMilli(), Known: true}
	}
	return Date{UnixMilli: max(d.UnixMilli, now.UnixMilli()), Known: true}
}
