package timeindex

import (
	"math"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/record"
)

// aroundBytes bounds what is read to find the next time. It is enough for a block.
const aroundBytes = 4 << 20

// Around bounds the times that some records with no time would have had, by those of the
// records around them. Either is zero if it is not known.
type Around struct{ Previous, Next int64 }

// Meets reports whether the records may belong to a range. If the dates went back among them, they may belong to any.
func (a Around) Meets(r api.Range) bool {
	next := a.Next
	if next == 0 {
		next = math.MaxInt64
	}
	first, last := r.Milliseconds()
	return next < a.Previous || a.Previous <= last && first <= next
}

// Matters reports whether a filter's answer can depend on an Around.
func Matters(f *api.Filter) bool { return !f.TimeRange().IsZero() && !f.IncludeUndated }

// FindAround reads the log from a position to the next record with a time. The result holds for all through
// the position that it returns. The index, which may be nil, spares it the blocks that have no time.
func FindAround(log Log, x *Index, position, last uint64) (a Around, through uint64) {
	through = position - 1
	for bytes := 0; through < last && bytes < aroundBytes && a.Next == 0; {
		from, end := through+1, last
		if x != nil {
			end = min(x.blockEnd(from), last)
			if passed := x.undatedThrough(from); from > position && passed >= from {
				through = min(passed, last)
				continue
			}
		}
		err := log.Walk(from, end, func(batch *record.Batch) (uint64, error) {
			if batch.Date.Known {
				a.Next = batch.Date.UnixMilli
				return batch.Last(), nil
			} else if batch.First <= position {
				a.Previous = batch.Date.UnixMilli // which repeats the last
			}
			if through, bytes = min(batch.Last(), end), bytes+batch.StoredBytes; bytes >= aroundBytes {
				return through, nil
			}
			return batches.GoOn, nil
		})
		if err != nil || through < from {
			break
		}
	}
	return a, through
}

// Around is FindAround in the index's own log.
func (x *Index) Around(position, last uint64) (Around, uint64) {
	return FindAround(x.log, x, position, last)
}

// undatedThrough is the end of a position's part or block, if no record in that has a time, and otherwise zero.
func (x *Index) undatedThrough(position uint64) uint64 {
	if p := x.held(x.partOf(position)); p != nil && p.complete && p.whole.AllUndated() {
		return x.partEnd(position)
	}
	if block := x.load(x.partOf(position)).blocks[x.blockOf(position)]; block != nil && block.AllUndated() {
		return x.blockEnd(position)
	}
	return 0
}

// AnyUndated reports whether some record has no time.
func (s *Summary) AnyUndated() bool { return s.time.undated > 0 }

// AllUndated reports whether that is so of all.
func (s *Summary) AllUndated() bool { return s.AnyUndated() && len(s.time.intervals) == 0 }

// RulesOut reports whether no record, with a time or without, can belong to a filter's range of times.
func (s *Summary) RulesOut(f *api.Filter, a Around) bool {
	return Matters(f) && !s.time.mayPass(f.TimeRange()) && !a.Meets(f.TimeRange())
}
