package httpapi

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"

	"github.com/weirlog/weir/api"
)

// spare returns the probe's handler. It needs no token, so callers share one status, which costs the loop some time.
func (s *Server) spare() func(*fasthttp.RequestCtx) error {
	var latest atomic.Pointer[api.Status]
	renew := rate.Sometimes{Interval: 10 * time.Millisecond}
	return func(ctx *fasthttp.RequestCtx) error {
		renew.Do(func() { latest.Store(new(s.svc.Status())) })
		status := latest.Load()
		if !slices.ContainsFunc(status.Validators, func(v api.PeerStatus) bool { return v.Name == status.Validator && v.Current }) {
			return api.Errorf(api.CatchingUp, "this validator is not current; %s says why", api.PathStatus)
		}
		if !status.SparesAny() {
			return api.Errorf(api.CatchingUp, "too few voters are current and linked for one to stop; %s says why", api.PathStatus)
		}
		return s.ready(ctx)
	}
}
