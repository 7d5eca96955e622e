package reader

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// stretch is the positions between two steps of the dates, which never go back within it.
// Nearly every log is one stretch. Its times are in milliseconds since 1970.
type stretch struct {
	first, last uint64
	// latest is no earlier than any of its records, dated or not.
	latest int64
	// A date after doubtAfter is in doubt, since other dates contradict it. Its records
	// may really be from any time from mayBeFrom through mayBeThrough.
	doubtAfter, mayBeFrom, mayBeThrough int64
	// behind is set if the clocks seem to have been behind throughout.
	behind bool
	// unordered is set if it holds steps that the state has forgotten.
	unordered bool
}

const endless = math.MaxInt64

var errDatesInDoubt = hint.Errorf(api.CatchingUp, hint.CatchUp,
	"the log's last time is ahead of this validator's clock, and it cannot tell which is right until a majority of the clocks agree; ask another")

func (s *stretch) isLast() bool { return s.last == endless }

func (s *stretch) doubts(d record.Date) bool { return d.UnixMilli > s.doubtAfter }

// takesDoubted reports whether the records whose dates are in doubt may belong to the filter's range.
func (s *stretch) takesDoubted(f *api.Filter) bool {
	return s.doubtAfter != endless && !f.Since.After(time.UnixMilli(s.mayBeThrough)) &&
		(f.Until.IsZero() || f.Until.After(time.UnixMilli(s.mayBeFrom)))
}

// endsBefore reports whether every record is earlier than t, by its date and in truth.
func (s *stretch) endsBefore(t time.Time) bool { return t.UnixMilli() > s.latest }

// stretches divides the log. The later of two dates that contradict each other is
// believed, and the present time most of all, unless a leap forward has undone it.
func (r *Reader) stretches() (stretches, error) {
	floor := int64(endless) // the earliest date that is believed, among those of later stretches
	if now, agreed := r.TimeOfDay(); !now.IsZero() && r.state.Date().WellAfter(now) {
		if !agreed {
			// To believe the dates may hide records, and to believe one clock may hide a trim.
			return nil, errDatesInDoubt
		}
		floor = now.UnixMilli()
	}
	steps := r.state.Cluster().GetDateSteps()
	all := make(stretches, len(steps)+1)
	for i := len(steps); i >= 0; i-- {
		s := &all[i]
		*s = stretch{first: 1, last: endless, latest: endless}
		if i < len(steps) {
			end := steps[i]
			s.last, s.latest = end.Position-1, max(end.From, end.To)
			if all[i+1].behind {
				s.latest = all[i+1].latest
			} else if end.To < end.From {
				floor = min(floor, end.To)
			}
			s.behind = i > 0 && end.To > end.From && floor >= steps[i-1].From
			s.unordered = i == 0 && len(steps) == state.MaxDateSteps
		}
		s.doubtAfter, s.mayBeThrough = floor, floor
		if i > 0 {
			start := steps[i-1]
			if s.first, s.mayBeFrom = start.Position, min(start.From, start.To, floor); s.behind {
				s.doubtAfter, s.mayBeFrom, s.mayBeThrough = 0, start.From, s.latest
			}
		}
	}
	return all, nil
}

// stretches is those of a log, in order.
type stretches []stretch

// from returns the stretch that holds a position, and those after it.
func (all stretches) from(position uint64) stretches {
	i, _ := slices.BinarySearchFunc(all, position, func(s stretch, position uint64) int { return cmp.Compare(s.last, position) })
	return all[min(i, len(all)-1):]
}
