package api

import (
	"math"
	"math/rand/v2"
	"testing"
)

const today = 1_800_000_000_000_000

func TestEveryKindOfEpochHasItsPlaceInTheOrder(t *testing.T) {
	ranks := [][]uint64{{0}, {FirstEpoch}, {2}, {1_799_000_000_000}, {1 << 52, 1<<53 - 1}, {LeastDatedEpoch}, {today}, {today + 1}}
	for i, rank := range ranks {
		for j, others := range ranks {
			for _, epoch := range rank {
				for _, other := range others {
					if got := EpochPrecedes(epoch, other); got != (i < j) {
						t.Errorf("%d precedes %d: %v", epoch, other, got)
					}
				}
			}
		}
	}
}

func TestANewEpochFollowsAllThatItsMakerKnowsWhateverItsClock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	clocks := []int64{math.MinInt64, -1, 0, LeastDatedEpoch, today, today + 1e12, lastDate, 1 << 52, math.MaxInt64}
	known := []uint64{FirstEpoch, 1_799_000_000_000, 1<<53 - 1}
	for range 2000 {
		next := NextEpoch(clocks[random.IntN(len(clocks))], random.Uint64(), known...)
		for _, epoch := range known {
			if !EpochPrecedes(epoch, next) || !EpochIsDated(next) {
				t.Fatalf("%d came after %d", next, epoch)
			}
		}
		known = append(known, next)
	}
}

func TestTwoEpochsOfOneParentDifferThoughTheClockIsBehindIt(t *testing.T) {
	if first, second := NextEpoch(today-1, 7, today), NextEpoch(today-1, 8, today); first == second {
		t.Errorf("both are %d", first)
	}
	if got := NextEpoch(today, 7, today-1); got != today {
		t.Errorf("a right clock gave %d", got)
	}
}

func TestAGrowthDoesNotPutAnOldClusterAfterARestore(t *testing.T) {
	const founded, restored, grown = today, today + 10, today + 20
	old := Info{Epoch: grown, Recoveries: []Recovery{{Epoch: founded, FromEpoch: FirstEpoch}, {Epoch: grown, FromEpoch: founded, Lossless: true}}}
	for epoch, want := range map[uint64]bool{FirstEpoch: true, founded - 1: true, founded: true, restored: false, grown: false} {
		if got := old.Follows(epoch); got != want {
			t.Errorf("that it follows %d is %v", epoch, got)
		}
	}
}
