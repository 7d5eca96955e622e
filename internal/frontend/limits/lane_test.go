package limits

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/config"
)

// taking is a turn that passes many records.
func taking(length time.Duration) func() uint64 {
	return func() uint64 {
		time.Sleep(length)
		return 500
	}
}

func TestASearchThatWaitsForTheDiskLeavesItToWrites(t *testing.T) {
	const turns, slow = 10, briskSearch + 10*time.Millisecond
	for name, c := range map[string]struct {
		turn   time.Duration
		writes uint64
		rests  time.Duration
	}{
		"from the page cache": {briskSearch, 1, 0},
		"from the disk":       {slow, 1, (turns - 1) * slowRest * (slow - briskSearch)},
		"on an idle log":      {slow, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			lane, start := newLane(1, 0), time.Now()
			lane.brisk = briskSearch
			for i := range uint64(turns) {
				_ = lane.Run(t.Context(), (i+1)*c.writes, taking(c.turn))
			}
			if rested := time.Since(start) - turns*c.turn; rested != c.rests {
				t.Errorf("%s: it rested for %v of simulated time, want %v", name, rested, c.rests)
			}
		})
	}
}

func TestASearchRestsAfterATurnThatOutlastsTheQuietTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := newLane(1, 0)
		lane.brisk = briskSearch
		_ = lane.Run(t.Context(), 1, taking(2*quietAfter))
		start := time.Now()
		if _ = lane.Run(t.Context(), 2, taking(0)); time.Since(start) != longestRest {
			t.Errorf("it rested for %v of simulated time", time.Since(start))
		}
	})
}

func TestReadersYieldAfterEachMillisecondOfWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, yields := NewFor(1, config.Limits{}), 0
		budget.YieldReadsTo(func() { yields++ })
		for _, lane := range []*Lane{budget.Live, budget.History, budget.Search} {
			for range 41 {
				_ = lane.Run(t.Context(), 0, taking(longestRun/4))
			}
		}
		if yields != 30 {
			t.Errorf("in 30 ms of work, they yielded %d times", yields)
		}
	})
}
