package load

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/writepb"
)

// ReasonNeverSent is for a write that the generator gave up before sending it. Its gateway
// counts that as a timeout, but no validator ever had it.
const ReasonNeverSent api.Reason = "never_sent"

// Other reasons that the generator gives for outcomes that no validator reported.
const (
	reasonUnreachable api.Reason = "unreachable"
	reasonTimeout     api.Reason = "gateway_timeout"
	reasonClosed      api.Reason = "connection_closed"
	reasonProxy       api.Reason = "proxy_error"
)

var (
	unreachable = api.Result{Outcome: api.Refused, Reason: reasonUnreachable}
	timedOut    = api.Result{Outcome: api.Unknown, Reason: reasonTimeout}
	neverSent   = api.Result{Outcome: api.Unknown, Reason: ReasonNeverSent}
	closed      = api.Result{Outcome: api.Unknown, Reason: reasonClosed}
	stopped     = api.Result{Outcome: api.Refused, Reason: api.NoLeader, Scope: api.ScopeValidator, RetryAfterMS: writepb.ErrStopping.RetryAfterMS}
	proxyError  = api.Result{Outcome: api.Unknown, Reason: reasonProxy}
)

// silent reports whether a result is the generator's own, since no answer came.
func silent(r *api.Result) bool {
	return r.Reason == reasonTimeout || r.Reason == reasonClosed || r.Reason == reasonUnreachable || r.Reason == ReasonNeverSent
}

// results holds one for each write of a request, or one for them all.
type results []api.Result

func (r results) at(i int) *api.Result { return &r[min(i, len(r)-1)] }

// texts holds the last text in each field of a result, which most results repeat.
type texts struct{ reason, scope, field, message string }
