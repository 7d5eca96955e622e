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
