package nearest

import (
	"fmt"
	"slices"
	"time"
)

// Slow commits and a thin line also keep answers away, so time alone proves nothing. A member that
// owes an answer is probed, then the others are, and it is silent only if one of those does better.

const (
	// watchSteps is how many times the members are looked at in one Silence, and probeSteps how many of those a probe gets.
	watchSteps, probeSteps = 36, 8
	// slower is how many times as long as another's a member's probe may take.
	slower = 3
	// mostDoublings bounds watch.verdicts.
	mostDoublings = 6
)

type watch struct {
	running bool
	// verdicts counts the times that members were found silent since any answered a request.
	// Each after the first doubles the wait, so that a line on which probes mislead still gets its requests through.
	verdicts  int
	verdictAt time.Time
}

func (s *Set[T]) step() time.Duration      { return s.options.Silence / watchSteps }
func (s *Set[T]) probeWait() time.Duration { return probeSteps * s.step() }

// askAfter is how long a member may owe an answer before it is probed.
func (s *Set[T]) askAfter() time.Duration { return s.options.Silence - 2*s.probeWait() }

func (m *member[T]) heard() {
	if m.owedSince = (time.Time{}); len(m.open) > 0 {
		m.owedSince = time.Now()
	}
}

func (s *Set[T]) startWatch() {
	if !s.watch.running {
		s.watch.running = true
		time.AfterFunc(s.askAfter(), s.look)
	}
}

// look runs for as long as any member owes an answer.
func (s *Set[T]) look() {
	var reasons []error
	s.mu.Lock()
	now, next := time.Now(), s.askAfter()
	s.watch.running = false
	for _, m := range slices.Clone(s.members) {
		if len(m.open) == 0 && now.Sub(m.owedSince) > s.options.Timeout {
			m.owedSince = time.Time{}
		}
		if m.owedSince.IsZero() || s.ctx.Err() != nil {
			continue
		}
		s.watch.running, next = true, min(next, s.askAfter()-now.Sub(m.owedSince))
		if s.question(now, m) {
			reasons = append(reasons, s.giveUp(now, m))
		}
	}
	if s.watch.running {
		time.AfterFunc(max(next, s.step()), s.look)
	}
	s.mu.Unlock()
	for _, why := range reasons {
		s.tell(why)
	}
}

// question sends the probes that are due, and reports whether they show the member to be silent.
func (s *Set[T]) question(now time.Time, m *member[T]) (silent bool) {
	suspected := m.owedSince.Add(s.askAfter())
	askFrom := func(from time.Time, m *member[T]) {
		if !now.Before(from) && (m.probe.began.Before(suspected) || now.Sub(m.probe.began) >= s.options.Silence) {
			s.ask(m, 1)
		}
	}
	if askFrom(suspected, m); now.Before(suspected.Add(s.probeWait())) {
		return false
	}
	if now.Sub(m.target.lookedAt) >= s.askAfter() {
		s.lookUp(m.target)
	}
	own := noAnswer
	if !m.probe.askedAt.Before(suspected) {
		own = m.probe.found
	}
	others := slices.DeleteFunc(slices.Clone(s.ranked), func(other *member[T]) bool { return other == m })
	witnessed := false
	for _, other := range others {
		if p := other.probe; !p.askedAt.Before(suspected) && p.found > own {
			witnessed, silent = true, silent || now.Sub(suspected) >= slower*p.took
		}
	}
	limit := s.nearLimit()
	for _, other := range others {
		if other.trip() <= limit {
			askFrom(suspected, other)
		} else if !witnessed {
			askFrom(suspected.Add(s.probeWait()+s.step()), other)
		}
	}
	allowed := s.options.Silence
	if !m.owedSince.Before(s.watch.verdictAt) {
		allowed <<= max(s.watch.verdicts-1, 0)
	}
	return silent && now.Sub(m.owedSince) >= allowed
}

func (s *Set[T]) giveUp(now time.Time, m *member[T]) (why error) {
	if !m.owedSince.Before(s.watch.verdictAt) {
		s.watch.verdicts, s.watch.verdictAt = min(s.watch.verdicts+1, mostDoublings), now
	}
	why = fmt.Errorf("%s: %w", m.target.Key, ErrSilent)
	for cancel := range m.open {
		(*cancel)(why)
	}
	m.owedSince = time.Time{}
	for _, other := range s.members {
		if other.probe.running { // it may be silent too, and its answer will show if not
			other.state = quiet
		}
	}
	s.leave(m, quiet)
	return why
}
