package reader

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/record"
)

// reaches reports whether a batch, and so every later one of its stretch, is no earlier than t.
func reaches(d record.Date, t time.Time) bool {
	return d.UnixMilli != 0 && !time.UnixMilli(d.UnixMilli).Before(t)
}

// datedBefore reports whether a batch, and so every earlier one of its stretch, is earlier than t.
func datedBefore(d record.Date, t time.Time) bool { return d.Known && !reaches(d, t) }

// Seek is service.Service's.
func (r *Reader) Seek(from uint64, filter api.Filter) (start uint64, err error) {
	if _, err := r.numberOf(filter.Gateway); err != nil {
		return 0, err
	}
	if err := r.checkStart(from); err != nil {
		return 0, err
	}
	last, first := r.applied.Load().shown, r.First()
	start = max(from, first)
	missesNone := max(from, 1) >= first
	if !filter.Since.IsZero() {
		all, err := r.stretches(last)
		if err != nil {
			return 0, err
		}
		var afterEarlier bool
		if start, afterEarlier, err = r.seekRange(all, start, last, &filter); err == nil && !missesNone && afterEarlier {
			missesNone, err = r.noneTrimmedIsDatedIn(all.from(from), first, last, &filter)
		}
		if err != nil {
			return 0, r.explain(err)
		}
	}
	if !missesNone {
		failure := api.Errorf(api.Trimmed, "the log now starts at position %d, and the trimmed records may include some that were asked for", first)
		failure.FirstPosition = first
		return 0, failure
	}
	return start, nil
}

// seekRange skips the records that do not belong to the filter's range. It reports whether it
// met a sure date before the range, which shows that all before from were written too early.
func (r *Reader) seekRange(all stretches, from, last uint64, filter *api.Filter) (start uint64, afterEarlier bool, err error) {
	opens, afterEarlier, err := r.seekSure(all, from, last, filter.Since)
	if err != nil {
		return 0, false, err
	}
	for _, s := range all.from(from) {
		if s.last >= opens {
			break
		}
		if start = max(from, s.first); s.unordered {
			return start, afterEarlier, nil
		}
		if s.mayBeDatedIn(filter) {
			if start, _, err = r.seekTime(start, s.last, filter.Since); err != nil || start <= s.last {
				return start, afterEarlier, err
			}
		}
	}
	return opens, afterEarlier, nil
}

// seekSure skips to the last sure date before t, if there is one from a position on.
func (r *Reader) seekSure(all stretches, from, last uint64, t time.Time) (start uint64, found bool, err error) {
	for _, s := range slices.Backward(all.from(from)) {
		if s.sureFrom > s.sureThrough || s.sureFrom > t.UnixMilli() {
			continue
		}
		below := t
		if s.sureThrough < t.UnixMilli() {
			below = time.UnixMilli(s.sureThrough + 1)
		}
		start, met, err := r.seekTime(max(from, s.first), min(s.last, last), below)
		if err != nil || met.Known && s.isSure(met) {
			return start, true, err
		}
	}
	return from, false, nil
}

// noneTrimmedIsDatedIn reports whether no record before first can carry a date of the filter's range.
func (r *Reader) noneTrimmedIsDatedIn(all stretches, first, last uint64, filter *api.Filter) (bool, error) {
	for _, s := range all {
		switch {
		case s.first >= first || !s.mayBeDatedIn(filter):
		case s.outrun != 0 && filter.Until.IsZero() && filter.Since.UnixMilli() <= s.outrun:
			// A range with no end runs to the present, which has not reached these dates.
		case s.last < first || first > last || s.unordered:
			return false, nil
		default:
			oldest, err := r.describe(first)
			return !reaches(oldest.Date, filter.Since), err
		}
	}
	return true, nil
}

// seekTime skips the records between two positions of one stretch that are known to be
// earlier than t. It returns the date of the last that it met, which is not Known if it met none.
func (r *Reader) seekTime(from, last uint64, t time.Time) (start uint64, met record.Date, err error) {
	start, before, err := r.bisect(from, last, t)
	if err != nil || start == from || before.Known {
		return start, before, err
	}
	// Undated batches come just before, and may be in the range. They repeat the date of
	// the last dated one, so a search for that finds where they begin.
	if before.UnixMilli == 0 {
		return from, before, nil
	}
	if start, _, err = r.bisect(from, start-1, time.UnixMilli(before.UnixMilli)); err != nil {
		return 0, record.Date{}, err
	}
	dated, err := r.describe(start)
	return start, dated.Date, err
}

// bisect finds the first position from low to high that reaches t, or else high+1,
// and the date of the one before if that is not below low.
func (r *Reader) bisect(low, high uint64, t time.Time) (found uint64, before record.Date, err error) {
	// A reader that resumes is most often in its range already, so it looks there first.
	for probe := low; low <= high; probe = low + (high-low)/2 {
		d, err := r.describe(probe)
		if err != nil {
			return 0, record.Date{}, err
		}
		if reaches(d.Date, t) {
			high = d.First - 1
		} else {
			low, before = d.Last()+1, d.Date
		}
	}
	return low, before, nil
}

// describe returns the header of the batch that holds a position.
func (r *Reader) describe(position uint64) (d record.Description, err error) {
	err = r.batches.Walk(position, position, func(batch *record.Batch) (uint64, error) {
		d = batch.Description
		return batches.GoOn, nil
	})
	return d, err
}
