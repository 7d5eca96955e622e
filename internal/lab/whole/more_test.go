//go:build extras

package whole

import "testing"

func TestMoreSeeds(t *testing.T) {
	const count = 40
	reached := runSeeds(t, defaultSeeds+1, count)
	// A fifth of all seeds reach each of these, so no order of goroutines misses one.
	for _, what := range []string{"an undone write", "a transfer that was sent again", "a worker's undoing", "a trim that took effect", "an added validator", "a duplicate", "an expired transfer", "an expired write"} {
		if reached[what] == 0 {
			t.Errorf("no seed reached %s", what)
		}
	}
	if reached[frozen] > count/10 {
		t.Errorf("%d seeds met %s, so there is a deadlock, or a new wait under a mutex; -traces keeps the stacks", reached[frozen], frozen)
	}
}
