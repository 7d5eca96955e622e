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
)

// queue is the connections that have something to read, oldest first.
type queue []*client

// take moves up to n connections to taken, for one round.
//
// Once the oldest is stale, the newest go first. Otherwise every answer would come just too
// late, and cost a new connection, and that work would keep the queue long for good.
// A stale request whose client has hung up is not read, but passed to drop.
func (q *queue) take(taken []*client, n int, now time.Time, drop func(*client)) []*client {
	all, oldest := *q, n
	stale := func(c *client) bool { return now.Sub(c.since) > staleAfter }
	if stale(all[0]) {
		oldest = n / oldestParts
	}
	from := 0
	for ; from < len(all) && len(taken) < oldest; from++ {
		if c := all[from]; stale(c) && c.socket.HungUp() {
			drop(c)
		} else {
			taken = append(taken, c)
		}
	}
	to := max(len(all)-(n-len(taken)), from)
	taken = append(taken, all[to:]...)
	clear(all[to:])
	*q = slices.Delete(all[:to], 0, from)
	return taken
}
