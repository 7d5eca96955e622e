package congestion

import (
	"math"
	"testing"
)

func TestOnlySteadyLossesMakeALineLossy(t *testing.T) {
	l := line{lost: math.MaxUint32 - 50}
	for _, step := range []struct {
		looks, lostEach int
		changes         bool
	}{
		{lossyLooks - 1, 20, false}, {1, -1, false}, {lossyLooks - 1, 20, false}, {2 * cleanLooks, 0, false},
		{lossyLooks, 1, true}, {cleanLooks - 1, 0, false}, {2 * cleanLooks, 1, false}, {cleanLooks, 0, true},
	} {
		for i := range step.looks {
			if changed := l.look(l.lost + uint32(step.lostEach)); changed != (step.changes && i == step.looks-1) {
				t.Fatalf("look %d of %+v: changed is %v", i+1, step, changed)
			}
		}
	}
}
