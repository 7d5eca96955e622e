package flow

import "testing"

func TestCapacityRecoversFromSlowMomentsDuringSlack(t *testing.T) {
	s := inARush(t)
	full, rate := s.offer(20*mib, 3*second), s.rate
	s.slack = 0.2
	for range 5 {
		s.rate = rate / 3
		s.offer(20*mib, second/2)
		s.rate = rate
		s.offer(20*mib, 3*second)
	}
	between(s, "goodput with slack", s.offer(20*mib, 5*second), 0.76*full, 0.86*full)
}
