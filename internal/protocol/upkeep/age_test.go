package upkeep

import (
	"math"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

var noon = time.Unix(1_800_000_000, 0)

func second(n int) time.Time { return noon.Add(time.Duration(n) * time.Second) }

// segmentsClosed returns segments of 10 records and 100 bytes each, and an active one after them.
func segmentsClosed(dates ...time.Time) (segments []logstore.SegmentInfo) {
	for i, date := range append(dates, time.Time{}) {
		last := record.Mark{Index: uint64(i + 1), Position: uint64(10 * (i + 1))}
		segments = append(segments, logstore.SegmentInfo{Last: last, Bytes: 100, Closed: date, Committed: last.Index})
	}
	return segments
}

// expiredAt is for segments whose commit only their successors show.
func (a *Ages) expiredAt(now time.Time, segments []logstore.SegmentInfo, applied uint64) uint64 {
	a.Observe(now, segments, 0)
	return a.Expired(segments, applied, 60)
}

func TestRecordsExpireByTheirSegmentsDates(t *testing.T) {
	undated := new(AgeClock).Read(noon)
	for name, c := range map[string]struct {
		dates []time.Time
		want  uint64
	}{
		"nothing closed":                  {nil, 0},
		"one a second too young":          {[]time.Time{second(0), second(40), second(41)}, 20},
		"dated too early, after a young":  {[]time.Time{second(90), second(-1000)}, 0},
		"undated, before an old segment":  {[]time.Time{undated, undated, second(0)}, 30},
		"undated, before a young segment": {[]time.Time{second(0), undated, second(90)}, 10},
	} {
		if got := new(Ages).expiredAt(second(100), segmentsClosed(c.dates...), math.MaxUint64); got != c.want {
			t.Errorf("%s: expired through %d, want %d", name, got, c.want)
		}
	}
}

func TestALastSegmentWithNoDateAgesFromWhenItIsSeen(t *testing.T) {
	var ages Ages
	segments := segmentsClosed(new(AgeClock).Read(noon))
	for _, step := range []struct{ at, want int }{{1000, 0}, {1059, 0}, {1060, 10}} {
		if got := ages.expiredAt(second(step.at), segments, math.MaxUint64); got != uint64(step.want) {
			t.Errorf("at %d: expired through %d, want %d", step.at, got, step.want)
		}
	}
}

func TestEntriesThatMayBeReplacedDoNotExpire(t *testing.T) {
	segments := segmentsClosed(second(0), second(1), second(2))
	if got := new(Ages).expiredAt(second(100), segments, 1); got != 10 {
		t.Errorf("expired through %d, and only the positions through 10 are applied", got)
	}
}

func TestASegmentThatCommitsLateAgesFromItsCommit(t *testing.T) {
	var ages Ages
	segments := segmentsClosed(second(0), second(1))
	segments[1].Committed = 1
	for _, step := range []struct{ at, committed, want uint64 }{{100, 1, 10}, {200, 2, 10}, {259, 2, 10}, {260, 2, 20}} {
		now := second(int(step.at))
		ages.Observe(now, segments, step.committed)
		if got := ages.Expired(segments, step.committed, 60); got != step.want {
			t.Errorf("at %d: expired through %d, want %d", step.at, got, step.want)
		}
	}
}

func TestAfterARestartACommitIsDatedByALaterSegment(t *testing.T) {
	var ages Ages
	segments := segmentsClosed(second(0), second(50), second(51))
	segments[0].Committed, segments[2].Committed = 0, 2
	for _, step := range []struct{ at, want uint64 }{{100, 0}, {109, 0}, {110, 20}, {159, 20}, {160, 30}} {
		now := second(int(step.at))
		ages.Observe(now, segments, 3)
		if got := ages.Expired(segments, 3, 60); got != step.want {
			t.Errorf("at %d: expired through %d, want %d", step.at, got, step.want)
		}
	}
}

func TestAMinorityOfVotesExpiresNothing(t *testing.T) {
	vote := func(position uint64, seconds int64) *wire.Expired {
		return &wire.Expired{Position: position, Seconds: seconds}
	}
	for name, c := range map[string]struct {
		votes []*wire.Expired
		want  uint64
	}{
		"one has wrong dates":       {[]*wire.Expired{vote(900, 60), vote(20, 60), vote(10, 60)}, 20},
		"the others do not vote":    {[]*wire.Expired{vote(900, 60), nil, nil}, 0},
		"a vote on a shorter limit": {[]*wire.Expired{vote(900, 60), vote(900, 1), vote(10, 60)}, 10},
	} {
		if got := ExpiredByMajority(c.votes, 2, 60); got != c.want {
			t.Errorf("%s: expired through %d, want %d", name, got, c.want)
		}
	}
}

func TestTheAgeClockStartsNoLaterThanTheFolderShows(t *testing.T) {
	for name, c := range map[string]struct {
		saved int64
		dates []time.Time
		want  time.Time
	}{
		"from its saved reading":      {second(5).UnixNano(), []time.Time{second(90)}, second(5)},
		"a folder of release 0.2.0":   {0, []time.Time{second(10), second(20)}, second(20)},
		"one that holds a wrong date": {0, []time.Time{second(10), second(9000)}, second(10)},
		"a new folder":                {0, nil, second(100)},
	} {
		var clock AgeClock
		clock.Start(noon, c.saved, segmentsClosed(c.dates...), second(100))
		if got := clock.Read(second(7)).Sub(c.want); got != 7*time.Second {
			t.Errorf("%s: after 7s it has moved %v", name, got)
		}
	}
}
