package report

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// estimateAfter is how long after a rush the cluster's time to clear is judged.
	estimateAfter = 10 * time.Second
	// The count is judged while the outboxes hold this part of their peak. Below it lie a rush's
	// first seconds, when the heaviest gateways are paused and cannot report, and normal load,
	// when the lab counts little but the writes in flight, which gateways leave out.
	judgedFrom = 0.1
)

// Reported is what a validator's status said of the gateways' outboxes at one moment.
type Reported struct {
	Waiting      int64   `json:"waiting"`
	ClearSeconds float64 `json:"clear_s"`
}

// Accuracy compares the cluster's account of the outboxes with the lab's own. It is for
// the first phase that ran until the outboxes had settled, and the rush before it.
type Accuracy struct {
	// The relative errors of the waiting count.
	WaitingErrorMedian float64 `json:"waiting_error_median"`
	WaitingErrorWorst  float64 `json:"waiting_error_worst"`
	// The time to clear, from estimateAfter on. The estimate is zero if there was none.
	ClearEstimate float64 `json:"clear_estimate_s"`
	ClearActual   float64 `json:"clear_actual_s"`
	ClearError    float64 `json:"clear_error"`
}

// accuracyOf is nil unless the outboxes took longer than estimateAfter to settle.
func accuracyOf(run *Run) *Accuracy {
	p := slices.IndexFunc(run.Phases, func(s Span) bool { return s.UntilSettled })
	if p < 0 || run.Phases[p].Settle == nil {
		return nil
	}
	// Counts are taken at the end of each second.
	start := run.Phases[p].Start
	second := int((start+estimateAfter)/time.Second) - 1
	cleared := start.Seconds() + *run.Phases[p].Settle
	seconds := min(len(run.Outboxes), len(run.Reported), int(cleared))
	if second+1 >= seconds {
		return nil
	}
	a := &Accuracy{ClearEstimate: round(run.Reported[second].ClearSeconds, 10), ClearActual: round(cleared-float64(second+1), 10)}
	a.ClearError = round(math.Abs(a.ClearEstimate/a.ClearActual-1), 1000)

	var errors []float64
	least := judgedFrom * float64(slices.Max(run.Outboxes[:seconds]))
	for i, own := range run.Outboxes[:seconds] {
		if float64(own) >= least {
			errors = append(errors, round(math.Abs(float64(run.Reported[i].Waiting-own))/float64(max(own, 1)), 1000))
		}
	}
	slices.Sort(errors)
	a.WaitingErrorMedian, a.WaitingErrorWorst = errors[len(errors)/2], errors[len(errors)-1]
	return a
}

func (a *Accuracy) String() string {
	return fmt.Sprintf("the status's waiting count was off by %.1f%% at the median and %.1f%% at worst; "+
		"%v after the rush it gave %.1f s to clear, against %.1f s (off by %.1f%%)",
		100*a.WaitingErrorMedian, 100*a.WaitingErrorWorst, estimateAfter, a.ClearEstimate, a.ClearActual, 100*a.ClearError)
}
