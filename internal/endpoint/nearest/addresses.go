package nearest

import (
	"slices"
	"time"
)

// lookUpEvery is for a name that is in use and gives no trouble.
const lookUpEvery = 30 * time.Second

// lookUp brings a target's members up to date with its name, and holds up no request.
func (s *Set[T]) lookUp(t *target[T]) {
	if t.name == nil || t.lookingUp || s.ctx.Err() != nil {
		return
	}
	t.lookingUp, t.lookedAt = true, time.Now()
	done := t.name.Refresh(s.ctx)
	go func() {
		<-done
		s.mu.Lock()
		defer s.mu.Unlock()
		if t.lookingUp = false; s.ctx.Err() == nil && slices.Contains(s.targets, t) {
			s.follow(t)
		}
	}()
}

func (s *Set[T]) follow(t *target[T]) {
	addresses, _ := t.name.Addresses() // the target's own Endpoint will tell why there are none
	placed := false
	for _, address := range addresses {
		if slices.ContainsFunc(s.ranked, func(m *member[T]) bool { return m.target == t && m.address == address }) {
			placed = true
		} else if endpoint, err := t.At(address, len(addresses)); err == nil {
			placed = true
			s.measure(s.admit(t, address, endpoint))
		}
	}
	s.drop(func(m *member[T]) bool {
		if m.target == t && !placed {
			m.state = left
			m.rest.Begin(time.Now())
		}
		return m.target == t && placed && !slices.Contains(addresses, m.address)
	})
}
