package flow

import "testing"

// Thin lines leave such a rate behind as a rush begins, and then prove full and are spared.
func TestARateFromTheOnsetIsGivenUpOnceTheWaitIsShortAgain(t *testing.T) {
	s := inARush(t)
	s.capacity.stage = stage{rate: s.rate / 5, best: s.rate / 3, stray: 0.14, age: 10}
	s.offer(2*s.rate, 3*second)
	between(s, "goodput in the fourth second", s.offer(2*s.rate, second), 0.85*s.rate, 1.05*s.rate)
}
