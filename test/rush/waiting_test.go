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

// A gateway reports its outbox only with writes that commit, so the count is right only
// if the heaviest, which hold most of the backlog, are paused once and then keep their pace.
func TestTheWaitingCountIsRightSoonAfterARushBegins(t *testing.T) {
	t.Parallel()
	const (
		judgedAfter = 5 * second
		every       = 250 * time.Millisecond
	)
	var errors []float64
	watch := func(tr *traffic) {
		for at := judgedAfter; at < judgedAfter+2*second; at += every {
			tr.after(normal.length+at, func() {
				tr.reports.Summarize(tr.time(), outboxes.Situation{Taking: true, OverCapacity: true}, func(g uint32) string { return strconv.Itoa(int(g)) })
				errors = append(errors, math.Abs(float64(tr.reports.Status().Waiting)/float64(tr.outboxes)-1))
			})
		}
	}
	run(t, scenario{seed: 1, obeysHints: true, watch: watch, phases: []phase{normal, {length: judgedAfter + 2*second, rate: onset.rate}}})
	t.Logf("errors %.3f", errors)
	figure.AtMost(t, "the count's worst error", slices.Max(errors), 0.07)
}
