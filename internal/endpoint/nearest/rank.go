package nearest

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// state is what was last learnt of a member. Lower is better.
type state int

const (
	live    state = iota
	unknown       // it has yet to answer its first probe
	left          // it has failed a request or a probe
	quiet         // it has not answered in time
)

// nearSlack keeps the noise of a busy network from splitting one site, and is well below the trip between two regions.
const nearSlack = 4 * time.Millisecond

// trip is the member's round trip, or zero if none has been measured.
func (m *member[T]) trip() time.Duration {
	return min(cmp.Or(m.trips[0], m.trips[1]), cmp.Or(m.trips[1], m.trips[0]))
}

// nearLimit is the longest trip that counts as near.
func (s *Set[T]) nearLimit() time.Duration {
	limit := time.Duration(math.MaxInt64)
	for _, m := range s.ranked {
		if trip := m.trip(); m.state == live && trip != 0 {
			limit = min(limit, trip+trip/4+nearSlack)
		}
	}
	return limit
}

// distance is the same for all near members, but that a slow one comes just after the others.
func (m *member[T]) distance(nearLimit time.Duration) time.Duration {
	if m.slow {
		return max(m.trip(), nearLimit)
	}
	return max(m.trip(), nearLimit) - 1
}

// rank follows every change to the members. Near ones keep their order, so a client stays where it is.
func (s *Set[T]) rank() {
	s.ranked = slices.DeleteFunc(slices.Clone(s.members), func(m *member[T]) bool { return m.dropped })
	limit := s.nearLimit()
	better := func(a, b *member[T]) int {
		if a.state != live || b.state != live {
			return cmp.Compare(a.state, b.state)
		}
		return cmp.Compare(a.distance(limit), b.distance(limit))
	}
	slices.SortStableFunc(s.ranked, better)
	for s.equals = 1; s.equals < len(s.ranked) && s.ranked[0].state == live && better(s.ranked[0], s.ranked[s.equals]) == 0; {
		s.equals++
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *Set[T]) setState(m *member[T], next state) {
	if m.state != next {
		m.state = next
		s.rank()
	}
}
