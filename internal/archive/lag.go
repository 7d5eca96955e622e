package archive

import (
	"slices"
	"sync"
	"time"
)

const maxSightings = 1024

// Lag measures how long records wait for the archive, with no time of day. Any goroutine may use it.
type Lag struct {
	mu   sync.Mutex
	seen []sighting
}

// A sighting is when the records after the previous one's, through a position, were first seen.
type sighting struct {
	position uint64
	at       time.Time
}

// Observe takes the ends of the log and of the archive, and returns the age of the oldest record between them.
func (l *Lag) Observe(now time.Time, last, archived uint64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.seen) == maxSightings { // joining two overstates the lag, if anything
		for i := range maxSightings / 2 {
			l.seen[i] = sighting{l.seen[2*i+1].position, l.seen[2*i].at}
		}
		l.seen = l.seen[:maxSightings/2]
	}
	if n := len(l.seen); n == 0 || last > l.seen[n-1].position {
		l.seen = append(l.seen, sighting{last, now})
	}
	if l.seen = slices.DeleteFunc(l.seen, func(s sighting) bool { return s.position <= archived }); len(l.seen) == 0 {
		return 0
	}
	return max(now.Sub(l.seen[0].at), 0)
}
