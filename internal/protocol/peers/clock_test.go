package peers

import (
	"testing"
	"time"
)

const day = 24 * time.Hour

var noon = time.Unix(1_800_000_000, 0)

// clocksAt returns clocks that are off the true time by the given amounts.
func clocksAt(now time.Time, offsets ...time.Duration) (clocks []Span) {
	for _, offset := range offsets {
		clocks = append(clocks, Span{now, now}.add(offset))
	}
	return clocks
}

func TestTheAgreedTimeNeedsAMajorityOfClocksCloseTogether(t *testing.T) {
	for name, c := range map[string]struct {
		offsets          []time.Duration
		majority         int
		agreed           bool
		earliest, latest time.Duration
	}{
		"one far ahead":                    {[]time.Duration{8 * day, 0, time.Second}, 2, true, 0, time.Second},
		"one far behind":                   {[]time.Duration{time.Second, -8 * day, 0}, 2, true, 0, time.Second},
		"one a little ahead":               {[]time.Duration{0, 30 * time.Second, 0}, 2, true, 0, 0},
		"four of nine wrong alike":         {[]time.Duration{day, day, day, day, 0, 0, 0, 0, time.Second}, 5, true, 0, time.Second},
		"a bare majority, one a bit ahead": {[]time.Duration{0, 30 * time.Second}, 2, true, 0, 30 * time.Second},
		"a bare majority, one far ahead":   {offsets: []time.Duration{0, 8 * day}, majority: 2},
		"a bare majority, one far behind":  {offsets: []time.Duration{0, -8 * day}, majority: 2},
		"two wrong in different ways":      {offsets: []time.Duration{0, 8 * day, 9 * day}, majority: 2},
		"alone":                            {offsets: []time.Duration{0}, majority: 2},
	} {
		t.Run(name, func(t *testing.T) {
			var clock Clock
			clock.Expect(noon, 0)
			clock.Set(noon, clocksAt(noon, c.offsets...), c.majority)
			later := noon.Add(time.Second)
			span, ok := clock.Read(later)
			if ok != c.agreed || ok && (span.Earliest.Sub(later) != c.earliest || span.Latest.Sub(later) != c.latest) {
				t.Errorf("got %v, %v", span, ok)
			}
		})
	}
}

func TestAJumpOfEveryClockIsBelievedOnlyOnceItHasLasted(t *testing.T) {
	type step struct {
		after, offset time.Duration
		agreed        bool
	}
	for name, steps := range map[string][]step{
		"while it runs": {
			{0, 0, true},
			{time.Second, 10 * time.Minute, false},
			{time.Second, 0, true},
			{jumpWait, 8 * day, false}, // the first jump's wait does not count for the second
			{jumpWait / 2, 8 * day, false},
			{jumpWait / 2, 8 * day, true},
			{day, 0, true}, // a return needs no wait
		},
		"ahead at boot":           {{0, time.Hour, false}, {2 * time.Second, 0, true}},
		"behind at boot":          {{0, -10 * time.Minute, false}, {2 * time.Second, 0, true}},
		"ahead at boot, for long": {{0, 365 * day, false}, {jumpWait, 365 * day, true}, {day, 0, true}},
		"after a short lull":      {{0, 30 * time.Minute, true}},
	} {
		var clock Clock
		now := noon
		for i, step := range steps {
			now = now.Add(step.after)
			if i == 0 {
				clock.Expect(now, noon.UnixMilli())
			}
			clock.Set(now, clocksAt(now, step.offset), 1)
			if span, ok := clock.Read(now); ok != step.agreed || ok && span.Earliest.Sub(now) != step.offset {
				t.Errorf("%s, step %d: got %v, %v", name, i, span, ok)
			}
		}
	}
}
