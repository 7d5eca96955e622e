package flow

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestTheCutLeavesThePartThatFits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var h histogram
		var total, kept float64
		for range 1 + random.IntN(20) {
			bytes := 1000 * random.Float64()
			h[random.IntN(len(h))] += bytes
			total += bytes
		}
		part := random.Float64()
		cut := h.cut(part)
		for rank, bytes := range h {
			kept += bytes * clamp(cut-float64(rank-lowRanks), 0, 1)
		}
		if math.Abs(kept/total-part) > 1e-9 {
			t.Fatalf("the cut at %v keeps %v of %v, want %v", cut, kept/total, h, part)
		}
	}
}

// A grant carries the cut as a use, which is also how release 0.2.0 reads it.
func TestARankSurvivesAsAUse(t *testing.T) {
	for rank := float64(-lowRanks); rank <= ranks; rank += 0.125 {
		if got := rankOf(useAt(rank)); got != rank {
			t.Fatalf("rank %v comes back as %v", rank, got)
		}
		if got := useAt(rank + ranksToDouble); got != 2*useAt(rank) {
			t.Fatalf("rank %v is a use of %v, and %v higher it is %v", rank, useAt(rank), ranksToDouble, got)
		}
	}
}
