package httpapi

import (
	"cmp"
	"math"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
)

const (
	defaultGateways = 1000
	// shortList is how many names and keys are matched without a place among the listings.
	shortList = 16
)

func (s *Server) admin(ctx *fasthttp.RequestCtx) error {
	lease := s.Budget.Bytes.Lease()
	defer lease.Release()
	var command api.Command
	if err := decodeBody(ctx, &lease, &command); err != nil {
		return err
	}
	q := newQuery(ctx, "ticket")
	if err := cmp.Or(bearer.Authorize(s.svc, authorization(ctx), command.Needs()), q.err, checkVersion(ctx, &command)); err != nil {
		return err
	}
	result, err := s.svc.Admin(s.running, &command, service.Caller{
		Token: bearer.Token(authorization(ctx)), Ticket: string(q.args.Peek("ticket")),
	})
	if err != nil {
		return err
	}
	return s.answerJSON(ctx, result)
}

// checkVersion refuses a command whose sender may mean something else by it.
func checkVersion(ctx *fasthttp.RequestCtx, c *api.Command) error {
	switch version, r := ctx.Request.Header.Peek(api.HeaderVersion), c.SetRetention; {
	case string(version) == api.Version:
		return nil
	case len(version) > 0:
		return api.Errorf(api.Malformed, "%s is %q, and this release takes %s", api.HeaderVersion, clip(version), api.Version)
	case r != nil && (r.MaxBytes == nil || r.MaxSeconds == nil):
		return api.Errorf(api.Rejected, "releases differ on whether a limit that is left out is kept or removed: "+
			"use a current weir, or send the header %s: %s to keep it", api.HeaderVersion, api.Version)
	}
	return nil
}

func (s *Server) gateways(ctx *fasthttp.RequestCtx) error {
	q := newQuery(ctx, "name", "after", "limit")
	var name string
	if q.args.Has("name") {
		name = q.name("name")
	}
	after, limit := q.number("after", math.MaxUint32), q.number("limit", api.MaxPageRecords)
	if q.err != nil {
		return q.err
	}
	if name == "" {
		if !s.Budget.Listings.Take(1) {
			return limits.ErrListings
		}
		defer s.Budget.Listings.Give(1)
	}
	page, err := s.svc.Gateways(s.running, name, uint32(after), cmp.Or(int(limit), defaultGateways))
	if err = s.unlessRemoved(ctx, err); err != nil {
		return err
	}
	if page.Gateways == nil {
		page.Gateways = []api.Gateway{} // not null
	}
	return s.answerJSON(ctx, page)
}

func (s *Server) matchGateways(ctx *fasthttp.RequestCtx) error {
	lease := s.Budget.Bytes.Lease()
	defer lease.Release()
	var match api.GatewayMatch
	if err := decodeBody(ctx, &lease, &match); err != nil {
		return err
	}
	if len(match.Names)+len(match.Keys) > shortList {
		if !s.Budget.Listings.Take(1) {
			return limits.ErrListings
		}
		defer s.Budget.Listings.Give(1)
	}
	page, err := s.svc.MatchGateways(s.running, &match)
	if err = s.unlessRemoved(ctx, err); err != nil {
		return err
	}
	return s.answerJSON(ctx, page)
}

func (s *Server) fetch(ctx *fasthttp.RequestCtx) error {
	lease := s.Budget.Bytes.Lease()
	defer lease.Release()
	// The buffer is not recycled, as the service may keep it or answer out of it.
	request, err := readBody(ctx, &lease)
	if err != nil {
		return err
	}
	answer, err := s.svc.Fetch(s.running, *request.bytes)
	if err = cmp.Or(bearer.Authorize(s.svc, authorization(ctx), api.RoleBackup), err); err != nil {
		return err
	}
	return s.answerBytes(ctx, typeBytes, answer)
}

// unlessRemoved returns err, unless the validator has learnt meanwhile that the token was removed.
func (s *Server) unlessRemoved(ctx *fasthttp.RequestCtx, err error) error {
	return cmp.Or(bearer.Authorize(s.svc, authorization(ctx), api.RoleAdmin), err)
}

func (s *Server) setFaults(ctx *fasthttp.RequestCtx) error {
	lease := s.Budget.Bytes.Lease()
	defer lease.Release()
	var faults api.Faults
	if err := decodeBody(ctx, &lease, &faults); err != nil {
		return err
	}
	if err := s.svc.SetFaults(faults); err != nil {
		return err
	}
	return s.answerJSON(ctx, api.CommandResult{Message: "faults set"})
}
