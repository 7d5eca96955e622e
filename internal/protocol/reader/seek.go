package reader

import (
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
	last, first := r.applied.Load().Position, r.First()
	start = max(from, first)
	missesNone := max(from, 1) >= first
	if !filter.Since.IsZero() {
		all, err := r.stretches()
		if err != nil {
			return 0, err
		}
		var afterEarlier bool
		if start, afterEarlier, err = r.seekRange(all, start, last, &filter); err != nil {
			return 0, r.explain(err)
		}
		missesNone = missesNone || afterEarlier
	}
	if !missesNone {
		failure := api.Errorf(api.Trimmed, "the log now starts at position %d, and the trimmed records may include some that were asked for", first)
		failure.FirstPosition = first
		return 0, failure
	}
	return start, nil
}

// seekRange skips the records that are known to be earlier than the filter's range. It
// reports whether the trimmed records are so too, if the first of them precede from.
func (r *Reader) seekRange(all stretches, from, last uint64, filter *api.Filter) (start uint64, afterEarlier bool, err error) {
	start = from
	for _, s := range all.from(from) {
		through := min(s.last, last)
		afterEarlier = afterEarlier || start <= last && s.doubtAfter != endless && !s.behind && filter.Since.After(time.UnixMilli(s.doubtAfter))
		switch {
		case start > last, s.unordered, s.behind && s.takesDoubted(filter):
			return start, afterEarlier, nil
		case s.endsBefore(filter.Since):
			start, afterEarlier = through+1, true
		default:
			var met bool
			if start, met, err = r.seekTime(start, through, filter.Since); err != nil {
				return 0, false, err
			}
			if afterEarlier = afterEarlier || met && !s.behind; start <= through {
				return start, afterEarlier, nil
			}
		}
	}
	return start, afterEarlier, nil
}

// seekTime skips the records between two positions of one stretch that are known to be earlier than
// t. It reports whether it met any, which shows that all before them are earlier too.
func (r *Reader) seekTime(from, last uint64, t time.Time) (start uint64, afterEarlier bool, err error) {
	start, before, err := r.bisect(from, last, t)
	if err != nil || start == from || before.Known {
		return start, start > from, err
	}
	// Undated batches come just before, and may be in the range. They repeat the date of
	// the last dated one, so a search for that finds where they begin.
	if before.UnixMilli == 0 {
		return from, false, nil
	}
	if start, _, err = r.bisect(from, start-1, time.UnixMilli(before.UnixMilli)); err != nil {
		return 0, false, err
	}
	dated, err := r.describe(start)
	return start, dated.Date.Known, err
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
