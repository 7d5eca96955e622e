package ingress

import (
	"math"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// tally counts outcomes, since none is ever logged.
type tally struct {
	accepted, forwarded, committed, duplicates, sessions uint64

	peak    int64
	refused mostRefused

	mu     sync.Mutex // guards failed, which needs no step
	failed failures
}

func (t *tally) count(r *api.Result) {
	switch {
	case r.Duplicate:
		t.duplicates++
	case r.Outcome == api.Committed:
		t.committed++
	default:
		t.fail(failure{r.Reason, 1})
	}
}

func (t *tally) fail(some ...failure) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range some {
		t.failed.add(f.reason, f.count)
	}
}

func (t *tally) failedByReason() map[api.Reason]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts := map[api.Reason]uint64{}
	for _, f := range t.failed {
		counts[f.reason] = f.count
	}
	return counts
}

type failure struct {
	reason api.Reason
	count  uint64
}

// failures are so few that a search is quicker than a map.
type failures []failure

func (f *failures) add(reason api.Reason, count uint64) {
	for i := range *f {
		if each := &(*f)[i]; each.reason == reason {
			each.count += count
			return
		}
	}
	*f = append(*f, failure{reason, count})
}

// Status reports on this ingress.
func (in *Ingress) Status() (status api.IngressStatus) {
	in.step(func() { status = in.status() })
	return status
}

func (in *Ingress) status() api.IngressStatus {
	t := &in.tally
	status := api.IngressStatus{
		Unresolved: in.unresolved.Writes, BacklogPeak: t.peak, Sessions: t.sessions,
		Accepted: t.accepted, Forwarded: t.forwarded, Committed: t.committed, Duplicates: t.duplicates,
		Failed: t.failedByReason(),
	}
	for _, cell := range t.refused.last {
		status.MostRefused = append(status.MostRefused, api.RefusedGateway{
			Name: in.State.Gateways.View().Name(cell.gateway), PerSecond: cell.proved() / refusedPeriod.Seconds(),
		})
	}
	s := in.session
	if s == nil {
		return status
	}
	grant, backlog := s.grant, s.backlog()
	status.Backlog, status.BacklogBytes = backlog.Writes, backlog.Bytes
	status.Ceiling, status.CeilingBytes = grant.Ceiling.GetWrites(), grant.Ceiling.GetBytes()
	status.CreditBytes = max(grant.CreditBytes-s.held.Bytes, 0)
	return status
}

// flowStatus is the cluster as the leader has described it.
func flowStatus(grant *wire.Grant) api.FlowStatus {
	fairRate := grant.FairRate
	if grant.Lull {
		fairRate = 0
	}
	return api.FlowStatus{
		Stopped: api.Reason(grant.Stop), OverCapacity: fairRate > 0, WindowBytes: grant.WindowBytes, FairBytesPerSecond: fairRate,
		CommitsPerSecond: float64(grant.CommitRate), CommitDelayMS: float64(grant.CommitDelayMicros) / 1000,
		Backlog: grant.Backlog.GetWrites(), BacklogBytes: grant.Backlog.GetBytes(), Slack: grant.Slack,
		CapacityUsed: math.Round(1000*float64(grant.CapacityUsed)) / 1000, Limit: api.Limit(grant.Limit),
	}
}
