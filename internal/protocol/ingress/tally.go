package ingress

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// tally counts outcomes, since none is ever logged.
type tally struct {
	accepted, forwarded, committed, duplicates, sessions uint64

	peak    int64
	failed  []failures // so few that a search is quicker than a map
	refused mostRefused
}

func (t *tally) count(r *api.Result) {
	switch {
	case r.Duplicate:
		t.duplicates++
	case r.Outcome == api.Committed:
		t.committed++
	default:
		t.fail(r.Reason)
	}
}

type failures struct {
	reason api.Reason
	count  uint64
}

func (t *tally) fail(reason api.Reason) {
	for i := range t.failed {
		if t.failed[i].reason == reason {
			t.failed[i].count++
			return
		}
	}
	t.failed = append(t.failed, failures{reason, 1})
}

// countFailures counts the results of a request that are known so far.
func (t *tally) countFailures(results []api.Result) {
	for i := range results {
		if results[i].Outcome != "" {
			t.count(&results[i])
		}
	}
}

// Status reports on this ingress.
func (in *Ingress) Status() (status api.IngressStatus) {
	in.steps.Do(func() { status = in.status() })
	return status
}

func (in *Ingress) status() api.IngressStatus {
	t := &in.tally
	status := api.IngressStatus{
		Unresolved: in.unresolved.Writes, BacklogPeak: t.peak, Sessions: t.sessions,
		Accepted: t.accepted, Forwarded: t.forwarded, Committed: t.committed, Duplicates: t.duplicates,
		Failed: map[api.Reason]uint64{},
	}
	for _, f := range t.failed {
		status.Failed[f.reason] = f.count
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
	}
}
