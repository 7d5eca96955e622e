package client

import (
	"slices"
	"time"
)

// stallRest is how long a heavy tail keeps away from a validator that has stalled it. One whose disk hangs still answers every question.
const stallRest = 5 * time.Minute

type stall struct {
	source turn
	at     time.Time
}

func (s stall) isOver() bool { return time.Since(s.at) >= stallRest }

// stalls has one tail's latest stall at each source.
type stalls []stall

// note adds the sources that have sent nothing for a while, not even an idle log's keep-alive.
func (all *stalls) note(sources []turn, heardAt []time.Time, while time.Duration) {
	for i, source := range sources {
		if time.Since(heardAt[i]) >= while {
			*all = append(slices.DeleteFunc(*all, func(s stall) bool { return s.isOver() || s.source.Same(source) }), stall{source, time.Now()})
		}
	}
}

func (all *stalls) has(source turn) bool {
	return slices.ContainsFunc(*all, func(s stall) bool { return !s.isOver() && s.source.Same(source) })
}
