package upkeep

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// Ages tells how old records are by one validator's own segments and its AgeClock. That
// is only its vote, since earlier releases and a restore date segments by the time of day.
type Ages struct {
	// A segment is undated if its date has not come. It is then as old as the next dated one.
	// If none follows, it is dated when it is first seen: these are its last index, and that time.
	undated uint64
	seenAt  time.Time

	// sightings says when closed segments were first seen to be committed, oldest first.
	sightings  []sighting
	observedAt time.Time
}

// sighting is a time by which the log was committed through an index.
type sighting struct {
	index uint64
	at    time.Time
}

// Observe notes which closed segments have committed, at a reading of the AgeClock.
func (a *Ages) Observe(now time.Time, segments []logstore.SegmentInfo, committed uint64) {
	for len(a.sightings) > 0 && a.sightings[0].index < segments[0].Last.Index {
		a.sightings = a.sightings[1:]
	}
	a.observedAt = now
	for _, segment := range slices.Backward(segments) {
		if last := segment.Last.Index; last <= committed && !segment.Closed.IsZero() {
			if n := len(a.sightings); n == 0 || a.sightings[n-1].index < last {
				a.sightings = append(a.sightings, sighting{last, now})
			}
			return
		}
	}
}

// Expired returns the position through which records were closed and committed at least so many
// seconds before the last Observe. Their closing alone would do while the voters stay the same, since a majority must
// find a record old. But after a removal, the minority that held one for long may be a majority.
//
// A commit is dated by when it was seen, or by the first segment that was closed after it.
// Only the second outlasts a restart, which therefore keeps records longer, and never less long.
func (a *Ages) Expired(segments []logstore.SegmentInfo, applied uint64, seconds int64) (position uint64) {
	var committed uint64
	for _, seen := range a.sightings {
		if a.observedAt.Sub(seen.at).Seconds() >= float64(seconds) {
			committed = seen.index
		}
	}
	old := segments[:a.countOld(segments, seconds)]
	for _, segment := range old {
		committed = max(committed, segment.Committed)
	}
	for _, segment := range old {
		if segment.Last.Index <= min(committed, applied) {
			position = segment.Last.Position
		}
	}
	return position
}

// countOld returns how many segments, from the first, were closed at least so many seconds ago.
func (a *Ages) countOld(segments []logstore.SegmentInfo, seconds int64) (count int) {
	for i, segment := range segments {
		date := segment.Closed
		if date.After(a.observedAt) {
			if i+1 < len(segments) && !segments[i+1].Closed.IsZero() {
				continue
			}
			if a.undated != segment.Last.Index {
				a.undated, a.seenAt = segment.Last.Index, a.observedAt
			}
			date = a.seenAt
		}
		if date.IsZero() || a.observedAt.Sub(date).Seconds() < float64(seconds) {
			break
		}
		count = i + 1
	}
	return count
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
