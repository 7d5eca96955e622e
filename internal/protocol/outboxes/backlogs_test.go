package outboxes

import (
	"maps"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestOnlyARecentBacklogBesideAnotherOutboxIsSpared(t *testing.T) {
	r := newRig()
	report := func(gateway, source uint32, waiting int64, oldest time.Duration) {
		given := api.NewOutboxReport(waiting, oldest)
		given.Source = source
		r.tables[0].Take(r.now, gateway, given)
	}
	report(1, 7, 5, time.Hour)
	report(1, 8, 5, time.Second)
	report(2, 7, 5, time.Hour)
	report(3, 7, 5, longestBacklog)
	report(3, 8, 0, 0)
	report(4, 7, 5, time.Hour) // and these two keep abreast
	report(4, 8, 5, time.Hour-10*time.Second)
	want := map[uint32]int64{1: r.now.Add(-time.Hour - putWithin).UnixMilli()}
	if r.run(time.Second, calm); r.tables[1].Backlogs() == nil || !maps.Equal(*r.tables[1].Backlogs(), want) {
		t.Errorf("the backlogs are %v, want %v", r.tables[1].Backlogs(), want)
	}
}
