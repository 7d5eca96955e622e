package outboxes

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// savedSample is version 1 of the file, which must always open.
const savedSample = `weir-reports 1 01000000-0000-0000-0000-000000000000
shop-1 7 5 3000 1896134400000000 1896134400000000 0
shop-2 9 8 0 1896134400000000 1896134400000000 0
`

func TestSavedReportsReturnWithTheirAgesUnlessLaterOnesAreKnown(t *testing.T) {
	log, then := api.LogID{1}, time.Date(2030, 2, 1, 0, 0, 0, 0, time.UTC)
	old := tableAt(then)
	old.Take(then, 1, api.OutboxReport{Source: 7, Waiting: 5, OldestMS: 3000})
	old.Take(then, 2, api.OutboxReport{Source: 9, Waiting: 8})
	old.Take(then, 3, api.OutboxReport{})
	file := SavedHeader(log)
	saved, _ := old.Save(then.Add(time.Minute), 0, shopName)
	for i := range saved {
		file = saved[i].Append(file)
	}
	if string(file) != savedSample {
		t.Errorf("the file is\n%s", file)
	}

	now := then.Add(time.Hour)
	table := tableAt(now)
	table.Take(now, 2, api.OutboxReport{Source: 9})
	saved, err := ParseSaved([]byte(savedSample), log)
	if err != nil {
		t.Fatal(err)
	}
	for i, report := range saved {
		table.Recall(now, uint32(i+1), report)
	}
	if got := table.Gateway(now, 1, ""); got.Waiting != 5 || got.ReportAgeSeconds != 3600 || got.KnownSeconds != 0 {
		t.Errorf("the outbox that has been quiet is %+v", got)
	}
	if got := table.Gateway(now, 2, ""); got.Waiting != 0 {
		t.Errorf("the outbox that has emptied is %+v", got)
	}
	if _, err := ParseSaved(file, api.LogID{2}); err == nil {
		t.Error("another log took the reports")
	}
}
