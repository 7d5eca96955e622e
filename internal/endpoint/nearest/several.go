package nearest

import "time"

// Same reports whether two turns are of one endpoint at one address.
func (t Turn[T]) Same(other Turn[T]) bool { return t.member == other.member }

// ProbeFar times again the members that seem far. A busy moment can make a near one look so.
func (s *Set[T]) ProbeFar() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, m := range s.ranked {
		if i >= s.equals && m.state == live && time.Since(m.probe.began) >= leastRest {
			s.ask(m, 1)
		}
	}
}

// Recheck takes word from elsewhere of whether a target is fit, and probes those of its members that seem otherwise.
func (s *Set[T]) Recheck(key string, isFit bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.ranked {
		if m.target.Key == key && s.survey.begun() && (m.probe.found == fit) != isFit {
			s.ask(m, 1)
		}
	}
}
