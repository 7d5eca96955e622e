package nearest

import (
	"slices"
	"time"
)

const leastRest, mostRest = time.Second, 30 * time.Second

// Rest is a time for which an endpoint is spared. Each is twice as long as the last, if it follows that soon.
type Rest struct {
	since time.Time
	lasts time.Duration
}

// Begin starts the next, and returns its length.
func (r *Rest) Begin(now time.Time) time.Duration {
	if now.Sub(r.since) > 2*mostRest {
		r.lasts = 0
	}
	r.since, r.lasts = now, min(max(2*r.lasts, leastRest), mostRest)
	return r.lasts
}

// Fresh reports whether it has only just begun.
func (r *Rest) Fresh(now time.Time) bool { return now.Sub(r.since) < leastRest }

func (r *Rest) over(now time.Time) bool { return now.Sub(r.since) >= r.lasts }

// Avoid takes an endpoint's word that it is slow. For a rest, any other that is as near comes before it.
// Only one is avoided at a time, or a region's whole load could end up at one validator. That changes at most once a second.
func (t Turn[T]) Avoid() {
	s, m := t.set, t.member
	s.mu.Lock()
	defer s.mu.Unlock()
	if !m.slow && !slices.ContainsFunc(s.members, func(other *member[T]) bool { return other.slowRest.Fresh(time.Now()) }) {
		for _, other := range s.members {
			other.slow = other == m
		}
		m.slowRest.Begin(time.Now())
		s.putLast(m)
		s.rank()
	}
}

// Avoided is false for the zero Turn.
func (t Turn[T]) Avoided() bool {
	if t.set == nil {
		return false
	}
	t.set.mu.Lock()
	defer t.set.mu.Unlock()
	return t.member.slow
}
