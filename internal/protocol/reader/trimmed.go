package reader

import (
	"cmp"
	"math"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// What may be read of the log to learn the times of trimmed records, by a reader and before they are deleted.
const seekBytes, trimBytes = 16 << 20, 128 << 20

// Seek is service.Service's.
func (r *Reader) Seek(from uint64, filter api.Filter) (start uint64, err error) {
	if _, err = r.numberOf(filter.Gateway); err == nil {
		err = r.checkStart(from)
	}
	return max(from, 1), err
}

// passTrimmed moves a scan on to the first position that may be read. Trimmed records are held to the
// same rule as a block of the index: their summary must show what reading them would have given.
func (r *Reader) passTrimmed(s *scan, first uint64) error {
	trimmed := r.timesThrough(first-1, seekBytes)
	undated, ok := trimmed.Skippable(&s.filter, s.only)
	if r.archive && r.state.TrimmedTimes().GetThrough() >= first && (!ok || undated > 0) {
		// The summary reaches past the start of this backup, whose first time then says more.
		trimmed = r.unreadTimesThrough(first - 1)
		undated, ok = trimmed.Skippable(&s.filter, s.only)
	}
	// A count is of no use for only some of the summary's records.
	if ok && (undated == 0 || s.page.Next == 1 && r.state.TrimmedTimes().GetThrough() < first) {
		s.page.Next, s.page.Undated, s.page.UndatedUnknown = first, undated, trimmed.PartlyUnknown()
		return nil
	}
	// A reader that looks at the count can be told that there is none. But an ID with no time may be of any month.
	wider := s.filter
	wider.IncludeUndated = wider.IncludeUndated || !wider.CreatedRange().IsZero()
	if trimmed.MayMatch(&wider, s.only) {
		return r.explain(logstore.ErrTrimmed)
	}
	s.page.Next, s.page.UndatedUnknown = first, true
	return s.filter.MayCount()
}

// TrimmedTimes returns what the state should remember of the records through a position,
// before they are deleted. It may read the disk.
func (r *Reader) TrimmedTimes(through uint64) *wire.TrimmedTimes {
	return &wire.TrimmedTimes{Through: through, Summary: new(r.timesThrough(through, trimBytes)).Append(nil)}
}

// timesThrough covers all records through a position, and perhaps later ones.
func (r *Reader) timesThrough(through uint64, maxBytes int) timeindex.Summary {
	var all, rest timeindex.Summary
	var err error
	known := r.state.TrimmedTimes()
	if known != nil {
		all, err = timeindex.ParseSummary(known.Summary)
	}
	if err == nil {
		rest, err = r.times.Summarize(known.GetThrough()+1, through, maxBytes)
	}
	if err != nil && r.state.TrimmedTimes() != known { // the records were noted, and deleted, meanwhile
		return r.timesThrough(through, maxBytes)
	} else if err != nil {
		return r.unreadTimesThrough(through)
	}
	all.Merge(&rest)
	return all
}

// unreadTimesThrough covers records that cannot be read, such as those that an earlier release trimmed.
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
