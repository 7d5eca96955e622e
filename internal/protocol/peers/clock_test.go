package peers

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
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
			clock.Expect(noon, 0, time.Time{})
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
				clock.Expect(now, noon.UnixMilli(), time.Time{})
			}
			clock.Set(now, clocksAt(now, step.offset), 1)
			if span, ok := clock.Read(now); ok != step.agreed || ok && span.Earliest.Sub(now) != step.offset {
				t.Errorf("%s, step %d: got %v, %v", name, i, span, ok)
			}
		}
	}
}

func TestASettledClockExplainsALullButNoLaterTime(t *testing.T) {
	for offset, want := range map[time.Duration]bool{0: true, time.Hour: false, -2 * day: false} {
		var clock Clock
		clock.Expect(noon, noon.Add(-day).UnixMilli(), noon)
		clock.Set(noon, clocksAt(noon, offset), 1)
		if _, agreed := clock.Read(noon); agreed != want {
			t.Errorf("a majority that is %v ahead of a settled clock is believed: %t", offset, agreed)
		}
	}
}

func TestAPulseThatHasWaitedDoesNotSetAPeersClockBack(t *testing.T) {
	const trip, pause = time.Millisecond, 2 * time.Second
	for name, c := range map[string]struct{ step, held, want time.Duration }{
		"it waited through a pause":  {held: pause},
		"the clock was set back":     {step: -pause, want: -pause},
		"it was set far back":        {step: -day, held: pause, want: -day - pause},
		"the clock was set forwards": {step: day, want: day},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			table := s.ends["a"].Table
			// pulse is sent now, by a clock that is off by a step, and is read once it has been held.
			pulse := func(step, held time.Duration) {
				sent := proto.CloneOf(table.Named("b").Pulse)
				sent.UnixMicros, sent.EchoMicros = s.now.Add(step).UnixMicro(), table.clockMicros(s.now.Add(-trip))
				s.now = s.now.Add(held)
				table.OnMessage(s.now, "b", wire.Bulk, &wire.Message{})
				table.OnMessage(s.now, "b", wire.Control, &wire.Message{Pulse: sent})
			}
			pulse(0, 0)
			pulse(c.step, c.held)
			clocks, _ := table.Clocks(s.now)
			if len(clocks) != 1 || clocks[0].Earliest.Sub(s.now) != c.want || clocks[0].width() < 0 {
				t.Errorf("at %v the clocks are %v, and the earliest should be off by %v", s.now, clocks, c.want)
			}
		})
	}
}

func TestANewProcessBelievesAtOnceWhatAPeerAndAMajoritysClocksAgreeOn(t *testing.T) {
	for offset, want := range map[time.Duration]bool{0: true, time.Hour: false} {
		var clock Clock
		clock.Expect(noon, noon.Add(-day).UnixMilli(), time.Time{})
		clock.Set(noon, clocksAt(noon, 0, 0, offset), 2)
		if clock.Believes(noon, noon) {
			t.Fatal("it believed a day's lull by itself")
		}
		clock.Adopt(noon, clocksAt(noon, offset))
		if clock.Set(noon, clocksAt(noon, 0, 0, offset), 2); clock.Believes(noon, noon) != want || clock.Believes(noon, noon.Add(time.Hour)) {
			t.Errorf("beside a peer that believes a clock %v off, it believes its own: %t", offset, !want)
		}
	}
}
