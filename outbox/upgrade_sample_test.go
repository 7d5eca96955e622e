package outbox

import (
	"encoding/json"
	"os"
	"testing"
	"time"
)

// The sample folder has never been an old release's, so it lacks most of these.
func TestASampleOfWhatAnUpgradeSettledStillOpens(t *testing.T) {
	since := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	want := upgrade{
		Since: since, Barred: since.Add(-time.Hour), Checked: true,
		TookOver: since.Add(time.Hour), Withheld: rowKey{1, 2, 3}, Place: 7,
	}
	var got upgrade
	stored, err := os.ReadFile("../test/formats/testdata/v5/outbox-upgrade.json")
	if err == nil {
		err = json.Unmarshal(stored, &got)
	}
	if err != nil || got != want {
		t.Fatalf("got %+v, %v", got, err)
	}
}
