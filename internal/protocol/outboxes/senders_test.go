package outboxes

import (
	"maps"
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
	if got := *table.Senders(now); !maps.Equal(got, map[uint32]int{1: 3}) {
		t.Errorf("the senders are %v", got)
	}
	if got := *table.Senders(now.Add(sendingFor)); len(got) > 0 {
		t.Errorf("once they have fallen silent, the senders are %v", got)
	}
}
