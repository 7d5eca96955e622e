package reader

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

func day(n int64) time.Time { return time.UnixMilli(n * 86_400_000) }

// commitOn commits a record on each day. Zero is one with no date.
func (s *script) commitOn(days ...int64) {
	for _, n := range days {
		s.commitAt(record.Level3, s.state.Date().Next(record.Level3, day(n), n != 0), 40, 1)
	}
}

// forgetLeaps makes the state that of a checkpoint by release 0.3.0.
func (s *script) forgetLeaps() {
	snapshot := s.state.Snapshot()
	snapshot.Checkpoint.DateLeaps = nil
	s.state.Restore(snapshot)
}

func TestReadsByTimeAcrossWrongDates(t *testing.T) {
	type read struct {
		since, until int64
		want         []uint64
		done         bool
	}
	for name, c := range map[string]struct {
		days  []int64
		today int64
		trim  uint64
		reads []read
	}{
		"ahead, and put right": {[]int64{400, 402, 900, 900, 0, 404, 406}, 406, 0, []read{
			{403, 405, []uint64{3, 4, 5, 6}, true}, {399, 401, []uint64{1}, true}, {405, 407, []uint64{7}, false}, {900, 901, []uint64{3, 4, 5}, false},
		}},
		"ahead, and nothing written since": {[]int64{400, 402, 900, 900}, 404, 0, []read{
			{403, 405, []uint64{3, 4}, false}, {399, 401, []uint64{1}, true}, {406, 407, []uint64{3, 4}, false},
		}},
		"ahead twice": {[]int64{400, 900, 402, 903, 404}, 404, 0, []read{
			{401, 402, []uint64{2}, true}, {403, 404, []uint64{4}, true}, {300, 399, nil, true},
		}},
		"behind, and put right": {[]int64{400, 402, 0, 10, 11, 404, 406}, 406, 0, []read{
			{403, 405, []uint64{1, 2, 3, 4, 5, 6}, true}, {0, 401, []uint64{1, 2, 3, 4, 5}, true}, {11, 12, []uint64{1, 2, 3, 4, 5}, true}, {405, 0, []uint64{7}, false},
		}},
		"still behind":                      {[]int64{400, 402, 10, 11}, 11, 0, []read{{401, 403, []uint64{2}, false}}},
		"the wrong dates are trimmed":       {[]int64{400, 900, 402, 404, 406}, 406, 3, []read{{405, 0, []uint64{5}, false}}},
		"behind, and nothing written since": {[]int64{400, 402, 10, 11}, 404, 0, []read{{401, 405, []uint64{1, 2, 3, 4}, false}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.TimeOfDay = func() (time.Time, bool) { return day(c.today), true }
			for i, n := range c.days {
				if s.commitOn(n); uint64(i+1) == c.trim {
					s.command(&wire.Command{Trim: wire.MarkOf(s.log.Last())})
				}
			}
			for _, r := range c.reads {
				filter := api.Filter{Since: api.TimeOf(day(r.since).UnixMilli()).Time, Until: api.TimeOf(day(r.until).UnixMilli()).Time}
				for _, limit := range []int{1, 100} {
					if got, page, err := s.search(limit, filter); err != nil || !slices.Equal(got, r.want) || page.Done != r.done {
						t.Errorf("%+v gave %v, %+v and %v", r, got, page, err)
					}
				}
			}
		})
	}
}

func TestWrongDatesDoNotHideATrim(t *testing.T) {
	for name, c := range map[string]struct {
		trimmed, kept []int64
		since         int64
	}{
		"the kept are behind":    {[]int64{400, 402}, []int64{10, 11, 404}, 399},
		"the trimmed are ahead":  {[]int64{400, 900}, []int64{402, 404}, 899},
		"ahead in two leaps":     {[]int64{400, 403, 900}, []int64{402, 404}, 403},
		"ahead, and then behind": {[]int64{400, 900, 10}, []int64{11}, 399},
	} {
		s := newScript(t)
		s.TimeOfDay = func() (time.Time, bool) { return day(404), true }
		s.commitOn(c.trimmed...)
		s.command(&wire.Command{Trim: wire.MarkOf(s.log.Last())})
		s.commitOn(c.kept...)
		for _, leaps := range []string{"known", "forgotten"} {
			if _, _, err := s.search(10, api.Filter{Since: day(c.since), Until: day(c.since + 2)}); api.ReasonOf(err) != api.Trimmed {
				t.Errorf("where %s, with the leaps %s, it gave %v", name, leaps, err)
			}
			s.forgetLeaps()
		}
	}
}

func TestATrimmedSpellOfFastClocksLeavesThePresentReadable(t *testing.T) {
	s := newScript(t)
	s.TimeOfDay = func() (time.Time, bool) { return day(604), true }
	for n := range int64(200) { // more lulls than the state remembers
		if s.commitOn(400 + n); n == 100 {
			s.commitOn(900, 900)
		}
	}
	s.command(&wire.Command{Trim: wire.MarkOf(s.log.Last())})
	s.commitOn(602, 604)
	s.state.Restore(s.state.Snapshot())
	if got, _, err := s.search(10, api.Filter{Since: day(603)}); err != nil || !slices.Equal(got, []uint64{204}) {
		t.Errorf("it gave %v and %v", got, err)
	}
	if leaps := len(s.state.Leaps()); leaps > 100 {
		t.Errorf("the state holds %d leaps", leaps)
	}
}

func TestARangeHoldsEveryRecordDatedInItWhateverTheClocksDid(t *testing.T) {
	for seed := range uint64(40) {
		random, s := rand.New(rand.NewPCG(seed, 1)), newScript(t)
		days := make([]int64, 30)
		if seed == 0 {
			days = make([]int64, 3*state.MaxDateSteps)
		}
		for i := range days {
			if days[i] = random.Int64N(50); i > 0 && seed > 0 && random.IntN(4) > 0 {
				days[i] = days[i-1] + random.Int64N(2)
			}
		}
		s.commitOn(days...)
		if steps := len(s.state.Cluster().DateSteps); steps > state.MaxDateSteps || seed == 0 && steps < state.MaxDateSteps {
			t.Fatalf("seed %d: the state holds %d steps", seed, steps)
		}
		for range 30 * 30 / min(len(days), 900) {
			since := 1 + random.Int64N(50)
			until := since + 1 + random.Int64N(10)
			got, _, err := s.search(1+random.IntN(20), api.Filter{Since: day(since), Until: day(until)})
			s.must(err)
			for i, n := range days {
				if _, found := slices.BinarySearch(got, uint64(i+1)); since <= n && n < until && !found {
					t.Fatalf("seed %d: days %d to %d leave out position %d", seed, since, until, i+1)
				}
			}
		}
	}
}

// Each spell is shorter than its offset, and than any step by which it is put right.
func TestARangeHoldsAllThatWasWrittenInItOrReportsATrim(t *testing.T) {
	var trimmed, done int
	for seed := range uint64(1000) {
		random, s := rand.New(rand.NewPCG(seed, 2)), newScript(t)
		var written, dates []int64
		var trim uint64
		now, offset, trimAt := int64(10_000), int64(0), random.IntN(60)
		for i := range 30 {
			if i > 0 && random.IntN(5) == 0 {
				offset = []int64{0, 0, -2000, -1000, 1000, 2000}[random.IntN(6)]
			}
			now += 1 + random.Int64N(3)
			written, dates = append(written, now), append(dates, now+offset)
			if s.commitOn(now + offset); i == trimAt {
				trim = s.log.Last().Position
				s.command(&wire.Command{Trim: wire.MarkOf(s.log.Last())})
			}
		}
		if seed%2 == 0 {
			s.forgetLeaps()
		}
		s.TimeOfDay = func() (time.Time, bool) { return day(now + 1), true }
		for range 30 {
			since := 10_000 + random.Int64N(70) + []int64{0, 0, 0, -1000, 1000}[random.IntN(5)]
			until := since + 1 + random.Int64N(20)
			got, page, err := s.search(1+random.IntN(20), api.Filter{Since: day(since), Until: day(until)})
			if trim > 0 && api.ReasonOf(err) == api.Trimmed {
				trimmed++
				continue
			}
			if s.must(err); page.Done {
				done++
			}
			for i := range written {
				belongs := since <= written[i] && written[i] < until || since <= dates[i] && dates[i] < until
				if belongs && !slices.Contains(got, uint64(i+1)) {
					t.Fatalf("seed %d: days %d to %d leave out position %d of %v, trimmed through %d", seed, since, until, i+1, dates, trim)
				}
			}
		}
	}
	if trimmed == 0 || done < 1000 {
		t.Errorf("%d searches met a trim, and %d were complete", trimmed, done)
	}
}

func TestOneClockThatContradictsTheDatesSettlesNothing(t *testing.T) {
	s := newScript(t)
	s.commitOn(400, 402, 900)
	s.TimeOfDay = func() (time.Time, bool) { return day(404), false }
	for _, filter := range []api.Filter{{Since: day(403), Until: day(405)}, {Until: day(405)}} {
		if got, page, err := s.search(10, filter); api.ReasonOf(err) != api.CatchingUp {
			t.Errorf("%+v gave %v, %+v and %v", filter, got, page, err)
		}
	}
	if got, _, err := s.search(10, api.Filter{Gateway: "shop"}); err != nil || len(got) != 3 {
		t.Errorf("a read with no range gave %v and %v", got, err)
	}
	s.TimeOfDay = func() (time.Time, bool) { return day(901), false }
	if got, _, err := s.search(10, api.Filter{Since: day(401)}); err != nil || !slices.Equal(got, []uint64{2, 3}) {
		t.Errorf("with a clock that fits the dates it gave %v and %v", got, err)
	}
}

// A leader also takes a date for a batch in rows, which has no room for it.
func TestADateThatOnlyUndatedBatchesCarryOutlivesItsLeader(t *testing.T) {
	s := newScript(t)
	s.commitAt(record.Level3, record.Date{UnixMilli: day(400).UnixMilli()}, 40, 1)
	s.commitOn(0, 0, 0, 402)
	if got, _, err := s.search(10, api.Filter{Since: day(400), Until: day(401)}); err != nil || !slices.Equal(got, []uint64{1, 2, 3, 4}) {
		t.Errorf("it gave %v and %v", got, err)
	}
	if next, err := s.describe(2); err != nil || next.Date.UnixMilli != day(400).UnixMilli() {
		t.Errorf("the next batch is %+v: %v", next, err)
	}
}
