package pace

import (
	"cmp"
	"time"
)

const (
	// firstLineBytes is a second of a line of 2 Mbit/s, and holds a burst of ordinary writes.
	firstLineBytes = 256 << 10
	leastLineBytes = 16 << 10
	// lightLoad is so few bytes that their answer mostly shows the time which the cluster takes.
	lightLoad = 64 << 10
	// lineQueue is how long bytes should wait for the line.
	lineQueue = time.Second
	// requestsOnLine is how many requests share the limit, so that the line never waits for an answer.
	requestsOnLine = 4
	// overtaking is about how long a leader holds an ordered request for the one before it.
	overtaking = 200 * time.Millisecond
	// A load of under one part in slightLoad of the limit is not what made an answer late.
	slightLoad = 8
	// crowdedFor requests outlast the small ones with which a gateway starts again after a failure.
	crowdedFor = 8
)

// Line limits the bytes in flight to what the way to the cluster carries in about a second.
// Past that, requests only slow each other down until they all time out. It is not safe for
// concurrent use.
type Line struct {
	limit, inFlight int
	// usual is how long an answer takes under a light load, and longest is the most to allow for one.
	usual, longest time.Duration
	// quickest stands in for usual where every request is a heavy load.
	quickest time.Duration
	// crowded counts down from the latest request that waited so long that another could have overtaken it.
	crowded int
}

// NewLine takes the time after which a request is given up.
func NewLine(timeout time.Duration) Line { return Line{limit: firstLineBytes, longest: timeout / 2} }

// RequestBytes is the most that a request of several writes should hold.
func (l *Line) RequestBytes(ordered bool) int {
	if ordered && l.crowded > 0 {
		return l.limit
	}
	return l.limit / requestsOnLine
}

// Fits reports whether a request may be sent now. On a crowded line, ordered ones go one at a time.
func (l *Line) Fits(bytes int, ordered bool) bool {
	return l.inFlight == 0 || l.inFlight+bytes <= l.limit && (!ordered || l.crowded == 0)
}

// Send counts a request as in flight. The caller owes one Land, to which it gives the load.
func (l *Line) Send(bytes int) (load int) {
	l.inFlight += bytes
	return l.inFlight
}

// Land ends the flight of a request, which has been answered or has failed after so long.
func (l *Line) Land(bytes, load int, took time.Duration, answered bool) {
	l.inFlight -= bytes
	if answered && (load <= lightLoad || took < l.usual) {
		l.usual = took
	}
	if answered {
		l.quickest = min(cmp.Or(l.quickest, took), took)
	}
	if l.crowded = max(l.crowded-1, 0); took > cmp.Or(l.usual, l.quickest)+overtaking && load > l.limit/slightLoad {
		l.crowded = crowdedFor
	}
	allowed := min(l.usual+lineQueue, l.longest)
	// A shaped line lets its first bytes through at once, so the limit at most doubles in a round trip.
	switch carried := float64(load) * float64(allowed) / float64(max(took, 1)); {
	case took > allowed:
		l.limit = max(min(l.limit, int(carried)), leastLineBytes)
	case answered && carried > float64(l.limit):
		l.limit = int(min(carried, float64(l.limit+bytes), 1<<30))
	}
}
