package bench

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestNoiseWithholdsItsPartAndEachDoublingTakesAsMuch(t *testing.T) {
	n := noise{rand.New(rand.NewPCG(1, 2)), float64(2 * time.Millisecond), float64(32 * time.Millisecond), 0.25}
	var byDoubling [4]float64
	var paused, all float64
	for range 200_000 {
		pause := n.pause().Seconds()
		byDoubling[int(math.Log2(pause/0.002))] += pause
		paused, all = paused+pause, all+pause+n.spell().Seconds()
	}
	if part := paused / all; math.Abs(part-0.25) > 0.005 {
		t.Errorf("it withheld %.3f of the time, want 0.25", part)
	}
	for i, seconds := range byDoubling {
		if part := seconds / paused; math.Abs(part-0.25) > 0.01 {
			t.Errorf("pauses from %d ms took %.3f of that, want a quarter", 2<<i, part)
		}
	}
}
