//go:build extras

package bench_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/lab/scenario"
)

const outboxes = `
name: outboxes
interface: %s
gateways: [{name: wallets, count: 2, outboxes: 3, ordered: true, batch: 5, timeout: 1m, resend: {fraction: 0.1}}]
phases: [{name: load, for: 1s, rate: 3000}, {name: after, for: 1s}, {for: 10m, until_settled: true}]
`

// failNowAndThen refuses some writes, and leaves some that commit in doubt.
func (l *fakeLog) failNowAndThen() {
	judged := 0
	l.answer = func(api.Write) api.Result {
		switch judged++; {
		case judged%97 == 0:
			return api.Result{Outcome: api.Refused, Reason: api.OverCapacity, RetryAfterMS: 20}
		case judged%151 == 0:
			return api.Result{Outcome: api.Unknown, Reason: api.LeaderLost}
		}
		return api.Result{}
	}
}

func broke(r *report.Report, kind check.Kind) bool {
	return slices.ContainsFunc(r.Violations, func(v string) bool { return strings.HasPrefix(v, string(kind)) })
}

func TestOutboxesKeepTheirOrderThroughFailures(t *testing.T) {
	for _, over := range []scenario.Interface{scenario.HTTP, scenario.GRPC} {
		t.Run(string(over), func(t *testing.T) {
			t.Parallel()
			log := newFakeLog()
			log.failNowAndThen()
			r := run(t, options(t, fmt.Sprintf(outboxes, over), log.start(t)))
			wantClean(t, r)
			load := r.Phases["load"]
			if offered := total(load, load.Offered); offered != len(log.Records()) || r.Acknowledged != int64(offered) {
				t.Errorf("offered %d, with %d in the log and %d acknowledged", offered, len(log.Records()), r.Acknowledged)
			}
			if load.Unknown == 0 || load.Reasons[api.OutOfOrder] == 0 || log.joined.Load() == 0 {
				t.Errorf("%d requests followed another, with the failures %v", log.joined.Load(), load.Reasons)
			}
		})
	}
}

func TestABrokenOrderIsReported(t *testing.T) {
	t.Parallel()
	log := newFakeLog()
	log.failNowAndThen()
	log.disorderly = true
	if r := run(t, options(t, fmt.Sprintf(outboxes, scenario.GRPC), log.start(t))); !broke(r, check.BrokenOrder) || broke(r, check.LostWrite) {
		t.Errorf("got %q", r.Violations)
	}
}
