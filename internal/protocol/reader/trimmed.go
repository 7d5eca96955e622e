package reader

import (
	"cmp"
	"errors"
	"math"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// What may be read of the log to learn the times of trimmed records, by a reader and in one step before they are deleted.
const seekBytes, trimBytes = 16 << 20, 128 << 20

var errTimesUnread = hint.Errorf(api.Repairing, hint.CatchUp, "this validator is still reading the times of records that were just trimmed; ask again")

// Seek is service.Service's.
func (r *Reader) Seek(from uint64, filter api.Filter) (start uint64, err error) {
	if _, err = NumberOf(&r.state.Gateways, filter.Gateway); err == nil {
		err = r.checkStart(from)
	}
	return max(from, 1), err
}

// passTrimmed moves a scan on to the first position that may be read. Trimmed records are held to the
// same rule as a block of the index: their summary must show what reading them would have given.
func (r *Reader) passTrimmed(s *scan, first uint64) error {
	trimmed, reached, _ := r.timesThrough(first-1, seekBytes, nil)
	if reached < first-1 {
		trimmed = r.unreadTimesThrough(first - 1)
	}
	undated, ok := trimmed.Skippable(&s.filter, s.only)
	if r.archive && r.state.TrimmedTimes().GetThrough() >= first && (!ok || undated > 0) {
		// The summary reaches past the start of this backup, whose first time then says more.
		trimmed = r.unreadTimesThrough(first - 1)
	}
	var after timeindex.Around
	if timeindex.Matters(&s.filter) {
		after, _ = s.findAround(first)
	}
	if passed, err := PassGone(&s.page, first, after.Next, &trimmed, r.state.TrimmedTimes().GetThrough() < first, s.filter, s.only); passed {
		return err
	} else if reached < first-1 && !r.archive {
		return errTimesUnread
	}
	return r.explain(logstore.ErrTrimmed)
}

// PassGone moves a page on to a position, if a summary of all before that allows it. An exact summary covers no later record.
// nextTime is that of the first dated record from there on, or zero.
func PassGone(page *api.Page, first uint64, nextTime int64, gone *timeindex.Summary, exact bool, filter api.Filter, gateway uint32) (passed bool, err error) {
	if _, latest := gone.Ends(); gone.RulesOut(&filter, timeindex.Around{Next: nextTime}) && latest <= nextTime { // or the dates went back
		page.Next = first
		return true, nil
	}
	strays := gone.HasStrays(&filter, gateway)
	if strays && filter.IncludeUndated {
		return false, nil
	}
	// A count is of no use for only some of the summary's records.
	if undated, ok := gone.SkippableButForStrays(&filter, gateway); ok && (undated == 0 || page.Next == 1 && exact) {
		page.Next, page.Undated, page.UndatedUnknown = first, undated, strays || gone.PartlyUnknown() && !filter.TimeRange().IsZero()
		if strays {
			err = filter.MayCount()
		}
		return true, err
	}
	// A reader that looks at the count can be told that there is none. But an ID with no time may be of any month.
	wider := filter
	wider.IncludeUndated = wider.IncludeUndated || !wider.CreatedRange().IsZero()
	if gone.MayMatch(&wider, gateway) {
		return false, nil
	}
	page.Next, page.UndatedUnknown = first, true
	return true, filter.MayCount()
}

// TrimmedTimes returns what the state should remember of the records through a position, before they are deleted. It may
// read the disk, and ends earlier rather than read over maxBytes. It also ends, with an error, before records that cannot be read now.
func (r *Reader) TrimmedTimes(through uint64, maxBytes int) (*wire.TrimmedTimes, error) {
	var w writers
	times, reached, err := r.timesThrough(through, min(maxBytes, trimBytes), &w)
	return &wire.TrimmedTimes{Through: reached, Summary: times.Append(nil), Writers: w.stored()}, err
}

// TimesOfExactly returns an encoded summary of the records through a position, which counts no later one. It may read the disk.
func (r *Reader) TimesOfExactly(through uint64) ([]byte, error) {
	times, _, err := r.timesThrough(through, math.MaxInt, nil)
	if err != nil {
		return nil, err
	}
	if r.state.TrimmedTimes().GetThrough() > through {
		more := times
		times = r.unreadTimesThrough(through)
		times.Within(&more)
	}
	return times.Append(nil), nil
}

// timesThrough covers all records through a position, and perhaps later ones, unless maxBytes or an error stops it at an
// earlier one. Only records that are gone for good are taken to be of any time. It sets w to their writers, unless that is nil.
func (r *Reader) timesThrough(through uint64, maxBytes int, w *writers) (all timeindex.Summary, reached uint64, err error) {
	var rest timeindex.Summary
	known := r.state.TrimmedTimes()
	var wrote timeindex.Wrote
	if w != nil {
		*w, wrote = writersOf(known), w.add
	}
	if known != nil {
		all, err = timeindex.ParseSummary(known.Summary)
	}
	if err == nil {
		rest, err = r.times.Summarize(known.GetThrough()+1, through, maxBytes, wrote)
	}
	unfinished, stopped := errors.AsType[timeindex.UnfinishedError](err)
	switch {
	case err == nil:
	case stopped && !r.log.IsGone(err):
		through, err = unfinished.Through, unfinished.Unreadable
	case r.state.TrimmedTimes() != known: // the records were noted, and deleted, meanwhile
		return r.timesThrough(through, maxBytes, w)
	default:
		if w != nil {
			*w = writers{unknownThrough: through}
		}
		return r.unreadTimesThrough(through), through, nil
	}
	all.Merge(&rest)
	return all, through, err
}

// unreadTimesThrough covers records that cannot be read any more, such as those that an earlier release trimmed.
func (r *Reader) unreadTimesThrough(through uint64) timeindex.Summary {
	latest := cmp.Or(r.state.Date().UnixMilli, math.MaxInt64)
	_ = r.batches.Walk(through+1, through+1, func(next *record.Batch) (uint64, error) {
		if next.Date.Known || next.Level == record.Level1 {
			latest = next.Date.UnixMilli
		}
		return batches.GoOn, nil
	})
	return timeindex.Unknown(max(latest, r.state.Disorder().GetHighest()))
}
