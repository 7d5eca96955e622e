package congestion

import (
	"math"
	"testing"
)

func TestOnlySteadyLossesThatSlowItMakeALineLossy(t *testing.T) {
	l := line{last: sample{lostPackets: math.MaxUint32 - 50}}
	for _, step := range []struct {
		looks, lostEach int
		room            float64
		changes         bool
	}{
		{lossyLooks - 1, 20, 1, false}, {1, -1, 1, false}, {lossyLooks - 1, 20, 1, false}, {2 * cleanLooks, 0, 1, false}, {2 * cleanLooks, 5, ampleRoom, false},
		{1, 1, 1, true}, {cleanLooks - 1, 0, 1, false}, {2 * cleanLooks, 1, ampleRoom, false}, {cleanLooks, 0, 1, true},
	} {
		for i := range step.looks {
			if changed := l.look(sample{l.last.lostPackets + uint32(step.lostEach), l.last.sentBytes + 1, step.room}); changed != (step.changes && i == step.looks-1) {
				t.Fatalf("look %d of %+v: changed is %v", i+1, step, changed)
			}
		}
	}
}
