package upkeep

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// SegmentDate is the date for a segment that is closed now: no earlier than the
// true time. With no agreed time it is the far future, which Ages takes as no date.
func SegmentDate(clock *peers.Clock, now time.Time) time.Time {
	if span, ok := clock.Read(now); ok {
		return span.Latest
	}
	return time.Unix(0, math.MaxInt64)
}

// Ages tells how old records are by one validator's own segments. That is only
// its vote, since release 0.1.0 and a restore date segments by a single clock.
type Ages struct {
	// An undated segment is as old as the next dated one. If none follows, it is
	// dated when it is first seen: these are its last index, and that time.
	undated uint64
	seenAt  time.Time

	// late holds the segments that were closed before they committed, by their last index.
	// They age from when the commit was seen, which is the zero time until then.
	late       map[uint64]time.Time
	observedAt time.Time
}

// Observe notes which closed segments still wait for their commit, at the validator's monotonic time.
// Their dates alone would do while the voters stay the same, since a majority must find a record old.
// But after a removal, the minority that held one for long may be a majority.
func (a *Ages) Observe(now time.Time, segments []logstore.SegmentInfo, committed uint64) {
	late := map[uint64]time.Time{}
	for _, segment := range segments {
		last := segment.Last.Index
		if at, wasLate := a.late[last]; last > committed && !segment.Closed.IsZero() {
			late[last] = time.Time{}
		} else if wasLate {
			late[last] = cmp.Or(at, now)
		}
	}
	a.late, a.observedAt = late, now
}

func (a *Ages) committedLately(last uint64, seconds int64) bool {
	at, late := a.late[last]
	return late && (at.IsZero() || a.observedAt.Sub(at).Seconds() < float64(seconds))
}

// Expired returns the position through which records are at least so many seconds old.
// It speaks only of entries that have been applied: a later leader may replace the
// others, and give their positions to records that are new.
func (a *Ages) Expired(segments []logstore.SegmentInfo, applied uint64, now peers.Span, seconds int64) (position uint64) {
	old := func(date time.Time) bool { return now.Earliest.Sub(date).Seconds() >= float64(seconds) }
	for i, segment := range segments {
		if segment.Last.Index > applied || a.committedLately(segment.Last.Index, seconds) {
			break
		}
		date := segment.Closed
		if date.After(now.Latest) {
			if i+1 < len(segments) && !segments[i+1].Closed.IsZero() {
				continue
			}
			if a.undated != segment.Last.Index {
				a.undated, a.seenAt = segment.Last.Index, now.Latest
			}
			date = a.seenAt
		}
		if date.IsZero() || !old(date) {
			break
		}
		position = segment.Last.Position
	}
	return position
}

// ExpiredByMajority returns the position through which a majority of the votes
// find the records to be at least so many seconds old.
func ExpiredByMajority(votes []*wire.Expired, majority int, seconds int64) uint64 {
	var positions []uint64
	for _, vote := range votes {
		if vote.GetSeconds() >= seconds { // or it has not heard of a longer retention yet
			positions = append(positions, vote.GetPosition())
		}
	}
	if len(positions) < majority {
		return 0
	}
	slices.Sort(positions)
	return positions[len(positions)-majority]
}
