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
	since := r.now.Add(-time.Hour - putWithin).UnixMilli()
	wantAll, wantLagging := map[uint32]int64{1: since, 4: r.now.Add(-time.Hour).UnixMilli()}, map[uint32]int64{1: since}
	r.run(time.Second, calm)
	if all, lagging := r.tables[1].Backlogs(); all == nil || !maps.Equal(*all, wantAll) || !maps.Equal(*lagging, wantLagging) {
		t.Errorf("the backlogs are %v and %v, want %v and %v", all, lagging, wantAll, wantLagging)
	}
}

func TestATableThatHasJustStartedDoesNotKnowTheBacklogs(t *testing.T) {
	v := newVoters()
	want := func(knows bool, when string) {
		t.Helper()
		if v.run(5 * time.Second); v.tables[0].KnowsBacklogs() != knows {
			t.Errorf("%s, KnowsBacklogs is %t", when, !knows)
		}
	}
	v.cutOff[0] = true
	want(false, "before it has copied the others")
	v.cutOff[0], v.tables[0].Recalling = false, true
	want(false, "before it has recalled its own")
	v.tables[0].Recalling = false
	want(true, "after both")
}
