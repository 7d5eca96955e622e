//go:build extras

package rush

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
	"github.com/weirlog/weir/internal/protocol/outboxes"
)

// The heaviest gateways hold most of the backlog, and are paused for seconds as a rush begins.
func TestTheWaitingCountIsRightSoonAfterARushBegins(t *testing.T) {
	t.Parallel()
	const (
		settledAfter = 5 * second
		length       = settledAfter + 2*second
		every        = 250 * time.Millisecond
		late         = 2 // samples
	)
	var shown, waiting, errors, lateParts []float64
	var checkIns int
	watch := func(tr *traffic) {
		for at := every; at < length; at += every {
			tr.after(normal.length+at, func() {
				tr.reports.Summarize(tr.time(), outboxes.Situation{Taking: true, OverCapacity: true}, func(g uint32) string { return strconv.Itoa(int(g)) })
				shown, waiting, checkIns = append(shown, float64(tr.reports.Status().Waiting)), append(waiting, float64(tr.outboxes)), tr.checkIns
			})
		}
	}
	run(t, scenario{seed: 1, obeysHints: true, watch: watch, phases: []phase{normal, {length: length, rate: onset.rate}}})
	for i := late; i < len(shown); i++ {
		if lateParts = append(lateParts, shown[i]/waiting[i-late]); time.Duration(i+1)*every >= settledAfter {
			errors = append(errors, math.Abs(shown[i]/waiting[i]-1))
		}
	}
	figure.AtLeast(t, "the least count, over what waited half a second earlier", slices.Min(lateParts), 0.95)
	figure.AtMost(t, "the count's worst error after five seconds", slices.Max(errors), 0.07)
	figure.AtMost(t, "check-ins a second", float64(checkIns)/length.Seconds(), 500)
}
