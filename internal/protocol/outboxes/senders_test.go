package outboxes

import (
	"maps"
	"math"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestOnlyOutboxesWithARecentBacklogDivideThePace(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	table := New(now, func(now time.Time) time.Time { return now })
	for source, waiting := range []uint32{5, 0, 9, 1} {
		table.Take(now, 1, api.OutboxReport{Given: true, Source: uint32(source + 1), Waiting: waiting})
	}
	table.Take(now, 2, api.OutboxReport{Given: true, Source: 1, Waiting: 7})
	if got := *table.Senders(now); len(got) != 1 || !maps.Equal(got[1], map[uint32]float64{1: 1, 3: 1, 4: 1}) {
		t.Errorf("the senders are %v", got)
	}
	if got := *table.Senders(now.Add(sendingFor)); len(got) > 0 {
		t.Errorf("once they have fallen silent, the senders are %v", got)
	}
}

func TestAnOlderBacklogGetsALittleMoreOfThePace(t *testing.T) {
	parts := favourOlder(map[uint32]float64{1: 9, 2: 10, 3: 3600})
	if total := parts[1] + parts[2] + parts[3]; math.Abs(total-3) > 1e-9 || parts[1] >= parts[2] || parts[2] >= parts[3] || parts[3] > 1+mostFavour {
		t.Errorf("the parts are %v", parts)
	}
}
