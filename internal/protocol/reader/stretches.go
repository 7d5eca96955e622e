package reader

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// stretch is the positions between two steps of the dates, which never go back within it.
// Nearly every log is one stretch. Its times are in milliseconds since 1970.
//
// Where two dates contradict each other, neither is believed. A date is sure if no later one, nor
// the present, is below it, and no earlier one that the present has reached is above it. A range
// is all between the last sure date before it and the first after it, and whatever is dated in it.
type stretch struct {
	first, last uint64
	// Its dates lie from earliest through latest.
	earliest, latest      int64
	sureFrom, sureThrough int64
	// outrun is the present, if all of its dates are ahead of that, and so surely wrong.
	outrun int64
	// unordered is set if it holds steps that the state has forgotten.
	unordered bool
}

const endless = math.MaxInt64

var errDatesInDoubt = hint.Errorf(api.CatchingUp, hint.CatchUp,
	"the log has times that are ahead of this validator's clock, and it cannot tell which is right until a majority of the clocks agree; ask another")

func (s *stretch) isSure(d record.Date) bool {
	return s.sureFrom <= d.UnixMilli && d.UnixMilli <= s.sureThrough
}

// mayBeDatedIn reports whether any of its dates may lie in the filter's range.
func (s *stretch) mayBeDatedIn(f *api.Filter) bool {
	return s.unordered || f.Since.UnixMilli() <= s.latest && (f.Until.IsZero() || f.Until.After(time.UnixMilli(s.earliest)))
}

// stretches divides the log, whose last position is given.
func (r *Reader) stretches(last uint64) (stretches, error) {
	date, cluster := r.state.Date(), r.state.Cluster()
	steps := cluster.GetDateSteps()
	now, agreed := r.TimeOfDay()
	isAhead := func(unixMilli int64) bool { return !now.IsZero() && record.Date{UnixMilli: unixMilli}.WellAfter(now) }
	if !agreed && (isAhead(date.UnixMilli) || slices.ContainsFunc(steps, func(step *wire.DateStep) bool { return isAhead(step.From) })) {
		// To believe the dates may hide records, and to believe one clock may hide a trim.
		return nil, errDatesInDoubt
	}
	unordered := len(steps) == state.MaxDateSteps
	steps = r.withTrimmedLeaps(steps, unordered)
	all := make(stretches, len(steps)+1)
	all[0] = stretch{first: 1, unordered: unordered}
	for i, step := range steps {
		all[i].last, all[i].latest = step.Position-1, step.From
		all[i+1] = stretch{first: step.Position, earliest: step.To}
	}
	all[len(steps)].last, all[len(steps)].latest = endless, endless

	var reached int64
	for i := range all {
		s := &all[i]
		if s.sureFrom = max(reached, s.earliest); s.unordered {
			s.sureFrom = endless
		}
		latest := s.latest
		if s.last != endless && isAhead(latest) {
			if isAhead(s.earliest) {
				s.outrun = now.UnixMilli()
			}
			var err error
			if latest, err = r.latestReached(s, last, now); err != nil {
				return nil, r.explain(err)
			}
		}
		reached = max(reached, latest)
	}
	lowest := int64(endless)
	if isAhead(date.UnixMilli) {
		lowest = now.UnixMilli()
	}
	for i := range slices.Backward(all) {
		all[i].sureThrough, lowest = lowest, min(lowest, all[i].earliest)
	}
	return all, nil
}

// withTrimmedLeaps divides the trimmed stretches further, since their dates cannot be read.
// Otherwise one that ends a year ahead might hold any date of that year.
func (r *Reader) withTrimmedLeaps(steps []*wire.DateStep, unordered bool) []*wire.DateStep {
	if len(steps) == 0 {
		return nil
	}
	all, through := slices.Clone(steps), min(r.First(), steps[len(steps)-1].Position)
	for _, leap := range r.state.Leaps() {
		if leap.Position <= through && (!unordered || leap.Position > steps[0].Position) {
			all = append(all, leap)
		}
	}
	slices.SortFunc(all, func(a, b *wire.DateStep) int { return cmp.Compare(a.Position, b.Position) })
	return all
}

// reachedDate is an answer of latestReached, which holds until the present comes to next.
type reachedDate struct {
	last         uint64
	latest, next int64
}

// latestReached finds the latest date that the present has reached, in a stretch that ends ahead of it.
func (r *Reader) latestReached(s *stretch, last uint64, now time.Time) (int64, error) {
	present := now.UnixMilli()
	if known := r.reached.Load(); known != nil && known.last == s.last && known.latest <= present && present < known.next {
		return known.latest, nil
	}
	if s.earliest > present {
		return 0, nil
	}
	if s.unordered || s.last > last {
		return present, nil
	}
	next, before, err := r.bisect(max(s.first, r.First()), s.last, time.UnixMilli(present+1))
	latest := max(before.UnixMilli, s.earliest)
	if err == nil && next <= s.last {
		var ahead record.Description
		if ahead, err = r.describe(next); err == nil {
			r.reached.Store(&reachedDate{s.last, latest, ahead.Date.UnixMilli})
		}
	}
	return latest, err
}

// stretches is those of a log, in order.
type stretches []stretch

// from returns the stretch that holds a position, and those after it.
func (all stretches) from(position uint64) stretches {
	i, _ := slices.BinarySearchFunc(all, position, func(s stretch, position uint64) int { return cmp.Compare(s.last, position) })
	return all[min(i, len(all)-1):]
}
