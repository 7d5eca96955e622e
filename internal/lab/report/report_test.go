package report

import (
	"encoding/json"
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/check"
)

const ms = time.Millisecond

// newRun has a rush of 2 s, and half a second after it.
func newRun(cells ...*Cell) *Run {
	run := &Run{
		Version: FormatVersion, Header: Header{Name: `<a & "b">`, Parts: []int{1}, PartCount: 1},
		Groups:  []Group{{"g", 250}},
		Phases:  []Span{{Name: "rush", End: 2000 * ms}, {Name: "after", Start: 2000 * ms, End: 2500 * ms}},
		Cluster: Cluster{BacklogBound: 2},
	}
	for _, cell := range cells {
		run.Count(cell.Slot, &cell.Tally)
	}
	return run
}

func TestQuantilesErrOnlySlightlyAndOnlyUpward(t *testing.T) {
	var odd, even Histogram
	for micros := 1_000_000; micros > 0; micros -= 2 {
		even.Add(uint64(micros))
		odd.Add(uint64(micros - 1))
	}
	odd.Merge(&even)
	for _, quantile := range []float64{0.00001, 0.5, 0.99, 0.999, 1} {
		if got, want := *odd.Millis(quantile), quantile*1000; got < want-1e-9 || got > want*1.016+0.001 {
			t.Errorf("quantile %v is %v ms", quantile, got)
		}
	}
	if empty := new(Histogram).Millis(0.5); empty != nil {
		t.Errorf("an empty histogram has a median of %v", *empty)
	}
}

func TestLightGatewaysAreThoseUnderHalfTheFairShare(t *testing.T) {
	// 100 gateways each ask for 10, 40 and 1,000. A share of 50 serves 10,000 in all.
	tally := Tally{Goodput: 10_000}
	for demand, firstTry := range map[uint64]uint64{10: 900, 40: 0, 1000: 0} {
		tally.Demand.add(bucketOf(demand), 100*demand)
		tally.FirstTryDemand.add(bucketOf(demand), firstTry)
	}
	groups, tallies := []Group{{"g", 250}}, []Tally{tally}
	if share := fairShare(groups, tallies); math.Abs(share-50) > 1 {
		t.Errorf("the fair share is %v", share)
	}
	if light := *Summarize(groups, tallies, 1).LightFirstTry; light != 0.9 {
		t.Errorf("light_first_try is %v", light)
	}
}

func TestDrainingGatewaysTakeAWholeShare(t *testing.T) {
	// 100 gateways ask for 10. Another 100 get 50 each, though only 20 are new.
	tally := Tally{Goodput: 6000}
	tally.Demand.add(bucketOf(10), 1000)
	tally.DrainingDemand.add(bucketOf(20), 2000)
	if share := fairShare([]Group{{"g", 250}}, []Tally{tally}); math.Abs(share-50) > 1 {
		t.Errorf("the fair share is %v", share)
	}
}

func TestRatesArePerSecondOfTheirOwnStretch(t *testing.T) {
	r := Build(newRun(
		&Cell{Slot{0, 0, 0, 0}, Tally{Offered: 100}}, &Cell{Slot{1, 0, 0, 0}, Tally{Offered: 300}},
		&Cell{Slot{2, 1, 0, 0}, Tally{Offered: 50}}, &Cell{Slot{2, 2, 0, 0}, Tally{Goodput: 7}},
	))
	last := r.Seconds[len(r.Seconds)-1]
	if r.Phases["rush"].Groups["g"].Offered != 200 || r.Phases["after"].Offered != 100 || last.Offered != 100 || last.Goodput != 0 || last.Phase != "after" {
		t.Errorf("phases %+v, last second %+v", r.Phases, last)
	}
}

func TestAPhaseHasFiguresForEachRegion(t *testing.T) {
	run := newRun(&Cell{Slot{0, 0, 0, 0}, Tally{Offered: 100}}, &Cell{Slot{0, 0, 0, 1}, Tally{Offered: 300}}, &Cell{Slot{2, 1, 0, 1}, Tally{Offered: 5}})
	run.Regions = []string{"home", "far"}
	r := Build(run)
	rush, after := r.Phases["rush"].Regions, r.Phases["after"].Regions
	if rush["home"].Offered != 50 || rush["far"].Offered != 150 || after["home"].Offered != 0 || after["far"].Offered != 10 || r.Seconds[0].Offered != 400 {
		t.Errorf("got %+v and %+v", rush, after)
	}
}

func TestTheDiskIsJudgedByStoredBytes(t *testing.T) {
	run := newRun(&Cell{Slot{0, 0, 0, 0}, Tally{Goodput: 180}})
	run.DiskRate = 10_000
	run.Samples = []Sample{{Growth: Growth{Bytes: 12_000, Records: 100}}, {Growth: Growth{Bytes: 6000, Records: 80}}}
	r := Build(run)
	rush, after := r.Phases["rush"], r.Phases["after"]
	if *rush.BytesPerRecord != 100 || *rush.StoredLimit != 100 || *rush.OfDisk != 0.9 || *r.Seconds[1].BytesPerRecord != 75 || after.OfDisk != nil {
		t.Errorf("rush %+v, after %+v", rush, after)
	}
}

func TestALateGeneratorVoidsTheRun(t *testing.T) {
	for late, want := range map[int64]bool{10: true, 11: false} {
		if r := Build(newRun(&Cell{Tally: Tally{Attempts: 1000, Late: late}})); r.Valid != want {
			t.Errorf("with %d of 1000 late, valid is %v", late, r.Valid)
		}
	}
}

func TestAGapRunsFromAskingToAnAcknowledgement(t *testing.T) {
	run := newRun()
	run.Activity.Acked.Set(10 * ms)
	run.Activity.Asked.Set(1000 * ms) // the idle second before it is no gap
	run.Activity.Asked.Set(1200 * ms)
	run.Activity.Acked.Set(1300 * ms)
	if gap := Build(run).LongestGapMS; gap != 300 {
		t.Errorf("the gap is %d ms", gap)
	}
	run.Activity.Asked.Set(1400 * ms)
	if gap := Build(run).LongestGapMS; gap != 1100 {
		t.Errorf("a gap that never closes is %d ms", gap)
	}
}

func TestGatewaysCatchABacklogThatValidatorsHide(t *testing.T) {
	run := newRun()
	for range 3 {
		run.Activity.Committed(0, 2*heldSlack-ms)
	}
	if r := Build(run); r.BacklogMax != 0 {
		t.Errorf("quick answers count as a backlog of %d", r.BacklogMax)
	}
	for range 3 {
		run.Activity.Committed(0, time.Second)
	}
	if r := Build(run); r.BacklogMax != 3 || len(r.Violations) != 1 {
		t.Errorf("backlog %d, violations %q", r.BacklogMax, r.Violations)
	}
	run.Activity.Probed(100*ms, 700*ms)
	if r := Build(run); len(r.Violations) > 0 {
		t.Errorf("requests on a slow path gave %q", r.Violations)
	}
}

func part(number int, digest uint64) *Run {
	run := newRun(&Cell{Tally: Tally{Offered: 10}})
	run.Parts, run.PartCount, run.Chunks = []int{number}, 2, []check.Chunk{{First: 1, Last: 9, Digest: digest}}
	return run
}

func TestMerge(t *testing.T) {
	for digest, violations := range map[uint64]int{7: 0, 8: 1} {
		whole, err := Merge([]*Run{part(2, 7), part(1, digest)})
		if err != nil {
			t.Fatal(err)
		}
		if r := Build(whole); r.Phases["rush"].Offered != 10 || len(r.Violations) != violations || r.Raw != nil {
			t.Errorf("offered %v, violations %q", r.Phases["rush"].Offered, r.Violations)
		}
	}
	later := part(2, 7)
	later.StartedAt = time.Unix(1, 0)
	for want, parts := range map[string][]*Run{
		"only [1] are here": {part(1, 7)},
		"given twice":       {part(1, 7), part(1, 7)},
		"another time":      {part(1, 7), later},
	} {
		if _, err := Merge(parts); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestFilesHoldWhatIsPromised(t *testing.T) {
	r, dir := Build(newRun(&Cell{Tally: Tally{Offered: 10}})), t.TempDir()
	saved := func(name string, write func(string) error) []byte {
		if err := write(filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	var plot struct {
		Text []string `xml:"text"`
	}
	if err := xml.Unmarshal(saved("plot.svg", r.WritePlot), &plot); err != nil || plot.Text[0] != r.Name {
		t.Errorf("the plot has %q, %v", plot.Text, err)
	}

	var top map[string]any
	if err := json.Unmarshal(saved("report.json", r.WriteFile), &top); err != nil {
		t.Fatal(err)
	}
	const figures = "offered attempts refused unknown goodput ack_p50_ms ack_p99_ms ack_p999_ms refusal_p99_ms " +
		"settle_p99_ms first_try light_first_try accepted_on_return groups"
	for keys, object := range map[string]any{
		"valid violations disk_limit backlog_max backlog_bound drain_s settle_s leader_changes longest_gap_ms peak_rss_mib log_bytes cpu_s": top,
		figures: top["phases"].(map[string]any)["rush"],
		figures + " backlog outboxes follower_lag": top["seconds"].([]any)[0],
	} {
		for key := range strings.FieldsSeq(keys) {
			if _, ok := object.(map[string]any)[key]; !ok {
				t.Errorf("%s is missing from %v", key, object)
			}
		}
	}
}

func TestASecondIsUnavailableIfLightGatewaysMissOverOneWriteInAHundred(t *testing.T) {
	second := func(at, phase int, firstTries, goodput int64) *Cell {
		cell := &Cell{Slot: Slot{Second: at, Phase: phase}, Tally: Tally{Offered: 11_000, Goodput: goodput}}
		cell.Demand.add(bucketOf(10), 1000)
		cell.Demand.add(bucketOf(10_000), 10_000)
		cell.FirstTryDemand.add(bucketOf(10), uint64(firstTries))
		return cell
	}
	// In the second one, so little commits that by its own share no gateway would be light.
	run := newRun(second(0, 0, 990, 5000), second(1, 0, 10, 10), second(2, 1, 0, 0))
	run.Faults = []Event{{At: 0, Until: 0}, {At: 2.1, Until: 2.2}}
	r := Build(run)
	if r.Seconds[0].Unavailable || r.Unavailable != 2 || r.Faults[0].Unavailable != 2 || r.Faults[1].Unavailable != 1 {
		t.Errorf("%d seconds were unavailable, and by fault %d and %d", r.Unavailable, r.Faults[0].Unavailable, r.Faults[1].Unavailable)
	}
}
