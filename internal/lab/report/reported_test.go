package report

import (
	"testing"
	"time"
)

func TestAccuracyOfTheReportedOutboxes(t *testing.T) {
	// The outboxes grow for 10 s, and drain in 30.
	run := &Run{Phases: []Span{{End: 10 * time.Second}, {Start: 10 * time.Second, End: 40 * time.Second, UntilSettled: true, Settle: new(30.0)}}}
	for second := int64(1); second <= 40; second++ {
		own := min(3000*second, 1000*(40-second))
		run.Outboxes, run.Reported = append(run.Outboxes, own), append(run.Reported, Reported{Waiting: own * 98 / 100})
	}
	run.Reported[37].Waiting = 0 // too small a backlog to be judged
	run.Reported[19] = Reported{Waiting: 22_000, ClearSeconds: 25}
	want := Accuracy{WaitingErrorMedian: 0.02, WaitingErrorWorst: 0.1, ClearEstimate: 25, ClearActual: 20, ClearError: 0.25}
	if got := accuracyOf(run); got == nil || *got != want {
		t.Errorf("got %v", got)
	}
	for _, settle := range []*float64{nil, new(5.0)} {
		if run.Phases[1].Settle = settle; accuracyOf(run) != nil {
			t.Errorf("a run with no estimate to judge gives %v", accuracyOf(run))
		}
	}
}
