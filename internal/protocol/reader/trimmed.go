package reader

import (
	"cmp"
	"math"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// What may be read of the log to learn the times of trimmed records, by a reader and before they are deleted.
const seekBytes, trimBytes = 16 << 20, 128 << 20

// Seek is service.Service's.
func (r *Reader) Seek(from uint64, filter api.Filter) (start uint64, err error) {
	only, err := r.numberOf(filter.Gateway)
	if err == nil {
		err = r.checkStart(from)
	}
	if err != nil {
		return 0, err
	}
	first := r.First()
	if max(from, 1) >= first {
		return max(from, 1), nil
	}
	if filter.HasRange() {
		// An ID that holds no time may be of any month, and once it is trimmed no page can count it.
		wider := filter
		wider.IncludeUndated = filter.IncludeUndated || !filter.CreatedRange().IsZero()
		// The summary reaches past the start of a backup, whose first time then says more.
		if trimmed := r.timesThrough(first-1, seekBytes); !trimmed.MayMatch(&wider, only) || !new(r.unreadTimesThrough(first-1)).MayMatch(&filter, only) {
			return first, nil
		}
	}
	failure := api.Errorf(api.Trimmed, "the log now starts at position %d, and the trimmed records may include some that were asked for", first)
	failure.FirstPosition = first
	return 0, failure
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
	if next, err := r.describe(through + 1); err == nil && (next.Date.Known || next.Level == record.Level1) {
		latest = next.Date.UnixMilli
	}
	return timeindex.Unknown(max(latest, r.state.Disorder().GetHighest()))
}
