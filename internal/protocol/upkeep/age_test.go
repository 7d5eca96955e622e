package upkeep

import (
	"math"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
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

func TestRecordsExpireByTheEarliestOfTheAgreedClocks(t *testing.T) {
	undated := SegmentDate(&peers.Clock{}, noon)
	now := peers.Span{Earliest: second(100), Latest: second(130)}
	for name, c := range map[string]struct {
		dates []time.Time
		want  uint64
	}{
		"nothing closed":                  {nil, 0},
		"old only by the latest clock":    {[]time.Time{second(0), second(40), second(41)}, 20},
		"dated too early, after a young":  {[]time.Time{second(90), second(-1000)}, 0},
		"undated, before an old segment":  {[]time.Time{undated, undated, second(0)}, 30},
		"undated, before a young segment": {[]time.Time{second(0), undated, second(90)}, 10},
	} {
		if got := new(Ages).Expired(segmentsClosed(c.dates...), math.MaxUint64, now, 60); got != c.want {
			t.Errorf("%s: expired through %d, want %d", name, got, c.want)
		}
	}
}

func TestALastSegmentWithNoDateAgesFromWhenItIsSeen(t *testing.T) {
	var ages Ages
	segments := segmentsClosed(SegmentDate(&peers.Clock{}, noon))
	for _, step := range []struct{ at, want int }{{1000, 0}, {1059, 0}, {1060, 10}} {
		if got := ages.Expired(segments, math.MaxUint64, peers.Span{Earliest: second(step.at), Latest: second(step.at)}, 60); got != uint64(step.want) {
			t.Errorf("at %d: expired through %d, want %d", step.at, got, step.want)
		}
	}
}

func TestEntriesThatMayBeReplacedDoNotExpire(t *testing.T) {
	segments, now := segmentsClosed(second(0), second(1), second(2)), peers.Span{Earliest: second(100), Latest: second(100)}
	if got := new(Ages).Expired(segments, 1, now, 60); got != 10 {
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
		if got := ages.Expired(segments, step.committed, peers.Span{Earliest: now, Latest: now}, 60); got != step.want {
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
		if got := ages.Expired(segments, 3, peers.Span{Earliest: now, Latest: now}, 60); got != step.want {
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
