package httpapi

import (
	"net/http"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
)

// proxy is what the proxy in front has said of a request.
type proxy struct{ resent, reroutes bool }

func proxyOf(h *fasthttp.RequestHeader) proxy {
	said := h.Peek(api.HeaderProxy)
	return proxy{resent: string(said) == api.ProxyResent, reroutes: string(said) == api.ProxyReroutes}
}

// keepInDoubt stops an answer from hiding an earlier attempt that only the proxy knows of. That
// one may be judged later, when a key that is unknown now has been registered. Only a commit
// or a conflict speaks for both attempts.
func keepInDoubt(result *api.Result) {
	const twice = "a proxy sent this write twice: the first attempt got no answer, and the second was "
	switch {
	case result.Outcome == api.Refused:
		result.Outcome, result.Reason, result.Message = api.Unknown, api.TimedOut, twice+"refused"
	case result.Outcome == api.Invalid && result.Reason != api.Conflict:
		*result = api.Result{Outcome: api.Unknown, Reason: api.TimedOut, Message: twice + "rejected as " + string(result.Reason)}
	}
}

// keepCommandInDoubt stops "try again later" from hiding an earlier copy of a command, which may yet commit.
func keepCommandInDoubt(cause *api.Error) *api.Error {
	if status := cause.Reason.HTTPStatus(); cause.Ticket != "" || status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests {
		return cause
	}
	doubt := api.Errorf(api.TimedOut, "a proxy sent this command twice: the first attempt got no answer, and the second was refused as %s", cause.Reason)
	doubt.RetryAfterMS = cause.RetryAfterMS
	return doubt
}

// statusFor keeps a proxy from taking every validator out of its rotation for an election.
func statusFor(via proxy, result *api.Result) int {
	status := result.HTTPStatus()
	if status == http.StatusServiceUnavailable && result.Scope == api.ScopeCluster && via.reroutes {
		return http.StatusTooManyRequests
	}
	return status
}

// allTurnedAway reports whether this validator refused every write for a fault of its
// own. The request then fails as a whole, since a proxy sees only the status.
func allTurnedAway(results []api.Result) bool {
	for i := range results {
		if r := &results[i]; r.Outcome != api.Refused || r.Scope != api.ScopeValidator {
			return false
		}
	}
	return len(results) > 0
}
