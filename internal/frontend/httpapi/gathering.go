package httpapi

import (
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// A pause takes at most one part in pauseParts of the time that a commit takes. On
	// average a write waits for half of the pause.
	pauseParts = 8
	// shortestPause is what the runtime's timers manage when the process is idle.
	shortestPause, longestPause = time.Millisecond, 4 * time.Millisecond
	// edgePause is the longest on an edge, whose rounds share no signature checks, and whose writes gather again.
	edgePause = 2 * time.Millisecond
	// enoughRequests share a round's fixed costs so widely that more would gain little.
	enoughRequests = 32
	// The averages follow this many commits, and this many polls.
	commitMemory, pollMemory = 64, 8
)

// gathering decides how long requests gather between two rounds. Where commits are quick,
// or requests are few, they are read as they come.
type gathering struct {
	commit time.Duration // the average wait for a commit
	// between and arrivals are the averages of a poll.
	between  time.Duration
	arrivals float64
	polledAt time.Time
}

func (g *gathering) note(result *api.Result, waited time.Duration) {
	if result.Outcome == api.Committed {
		g.commit += (min(waited, 2*pauseParts*longestPause) - g.commit) / commitMemory
	}
}

// pause takes the number of requests that a poll has found, and returns the time until the
// next poll. Zero means as soon as there is a request.
func (g *gathering) pause(arrivals int, now time.Time) time.Duration {
	g.between += (min(now.Sub(g.polledAt), time.Second) - g.between) / pollMemory
	g.arrivals += (float64(arrivals) - g.arrivals) / pollMemory
	g.polledAt = now
	pause := min(g.commit/pauseParts, longestPause)
	if arrivals == 0 || pause < shortestPause*3/4 {
		return 0
	}
	apart := time.Duration(float64(g.between) / g.arrivals)
	if apart > pause {
		return 0
	}
	return min(pause, enoughRequests*apart)
}
