package report

import (
	"testing"
	"time"
)

// secondOf is one validator's, in which 100 writes took so many milliseconds in each stage.
func secondOf(validator, second int, syncMS float64, stages map[string]float64) Meter {
	m := Meter{Validator: validator, At: time.Duration(second) * time.Second, CPUSeconds: 2, SyncSeconds: syncMS / 1000, Timings: map[string]Timing{}}
	for name, ms := range stages {
		m.Timings[name] = Timing{Writes: 100, Seconds: ms / 10, Within: map[float64]float64{0.05: 98, 0.1: 99, 0.2: 100}}
	}
	return m
}

func TestTheLimitIsTheStageWhoseWaitGrewMost(t *testing.T) {
	// The way to the leader is always the longest stage, but it is no queue.
	calm := map[string]float64{"checking": 1, "awaiting": 72, "ordering": 2, "committing": 10, WholeWait: 73}
	for want, rush := range map[string]struct{ sync, ordering, committing float64 }{
		"syncing": {40, 2, 46}, "spreading": {4, 2, 46}, "ordering": {4, 30, 10}, noStage: {6, 3, 12},
	} {
		busy := map[string]float64{"checking": 1, "awaiting": 60 + rush.ordering + rush.committing, "ordering": rush.ordering, "committing": rush.committing}
		busy[WholeWait] = 1 + busy["awaiting"]
		run := &Run{Phases: []Span{{Name: "calm", End: time.Second}, {Name: "rush", Start: time.Second, End: 2 * time.Second}}}
		run.Waits = WaitsOf(run.Phases, []Meter{
			secondOf(1, 0, 4, calm), secondOf(2, 0, 4, calm), secondOf(3, 0, 4, calm),
			secondOf(1, 1, 1, busy), secondOf(2, 1, rush.sync, busy), secondOf(3, 1, 500, busy), // no majority needs the slowest disk
		})
		r := &Report{Phases: map[string]Phase{"calm": {Figures: Figures{Offered: 300, Goodput: 300}}, "rush": {Figures: Figures{Offered: 600, Goodput: 300}}}}
		r.addWaits(run)
		waits := r.Phases["rush"].Waits
		if waits.Limit != want || r.Phases["calm"].Waits.Limit != "" {
			t.Errorf("the limits are %q and %q, want none and %q", r.Phases["calm"].Waits.Limit, waits.Limit, want)
		}
		var sum float64
		for _, stage := range waits.Stages {
			sum += stage.MeanMS
		}
		if sum != busy[WholeWait] || *waits.Whole.P99MS != 100 || waits.Validators[2].Cores != 2 {
			t.Errorf("the stages add up to %v ms of %v, in %+v", sum, busy[WholeWait], waits)
		}
	}
}
