package outboxes

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// savedSample is version 1 of the file, which must always open.
const savedSample = `weir-reports 1 01000000-0000-0000-0000-000000000000
shop-1 7 5 3000 1896134400000000 1896134400000000 0
shop-2 9 8 0 1896134400000000 1896134400000000 0
`

func TestASampleOfVersion2StillOpensAndIsDoubtedInAnotherEpoch(t *testing.T) {
	file, err := os.ReadFile("../../../test/formats/testdata/v7/reports")
	if err != nil {
		t.Fatal(err)
	}
	for epoch, doubt := range map[uint64]flags{5: 0, 6: doubted} {
		want := []Saved{{"shop-1", 7, 5, 3000, 1896134400000000, 1896134400000001, doubt}, {"shop-2", 9, 8, 0, 1896134400000002, 1896134400000003, doubted}}
		if got, err := ParseSaved(file, api.LogID{1}, epoch); err != nil || !slices.Equal(got, want) {
			t.Errorf("in epoch %d it opens as %+v, %v", epoch, got, err)
		}
	}
}

func TestSavedReportsReturnWithTheirAgesUnlessLaterOnesAreKnown(t *testing.T) {
	log, then := api.LogID{1}, time.Date(2030, 2, 1, 0, 0, 0, 0, time.UTC)
	old := tableAt(then)
	old.Take(then, 1, api.OutboxReport{Source: 7, Waiting: 5, OldestMS: 3000})
	old.Take(then, 2, api.OutboxReport{Source: 9, Waiting: 8})
	old.Take(then, 3, api.OutboxReport{})
	file := SavedHeader(log, 1)
	saved, _ := old.Save(then.Add(time.Minute), 0, shopName)
	for i := range saved {
		file = saved[i].Append(file)
	}
	if string(file) != strings.NewReplacer("reports 1", "reports 2", "000000000000\n", "000000000000 1\n").Replace(savedSample) {
		t.Errorf("the file is\n%s", file)
	}

	now := then.Add(time.Hour)
	table := tableAt(now)
	table.Take(now, 2, api.OutboxReport{Source: 9})
	saved, err := ParseSaved([]byte(savedSample), log, 1)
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
	if _, err := ParseSaved(file, api.LogID{2}, 1); err == nil {
		t.Error("another log took the reports")
	}
}
