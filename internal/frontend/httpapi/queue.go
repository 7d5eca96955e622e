package httpapi

import (
	"slices"
	"time"
)

const (
	// staleAfter is half of the usual timeout. It is all of nginx's, so nothing is passed over that nginx would have waited for.
	staleAfter = 500 * time.Millisecond
	// One part in oldestParts of a round always goes to the oldest, so that no request waits for ever.
	oldestParts = 8
	// A round takes up to abandonedParts times its size of abandoned requests. If it took all, the newest would be abandoned meanwhile.
	abandonedParts = 8
)

// queue is the connections that have something to read, oldest first.
type queue []*client

// take moves up to n connections to taken, for one round.
//
// Once the oldest is stale, the newest go first. Otherwise every answer would come just too
// late, and cost a new connection, and that work would keep the queue long for good.
// A stale request whose client has hung up is marked as abandoned, and is taken beyond the n.
func (q *queue) take(taken []*client, n int, now time.Time) []*client {
	all, oldest := *q, n
	stale := func(c *client) bool { return now.Sub(c.since) > staleAfter }
	if stale(all[0]) {
		oldest = n / oldestParts
	}
	from, awaited := 0, 0
	for ; from < min(len(all), abandonedParts*n) && awaited < oldest; from++ {
		c := all[from]
		if c.abandoned = stale(c) && c.socket.HungUp(); !c.abandoned {
			awaited++
		}
	}
	to := max(len(all)-(n-awaited), from)
	taken = append(append(taken, all[:from]...), all[to:]...)
	clear(all[to:])
	*q = slices.Delete(all[:to], 0, from)
	return taken
}
