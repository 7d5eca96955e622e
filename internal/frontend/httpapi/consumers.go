package httpapi

import (
	"context"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/bearer"
)

func (s *Server) consumers(ctx *fasthttp.RequestCtx) error {
	q, name := newQuery(ctx, "name"), ""
	if q.args.Has("name") {
		name = q.name("name")
	}
	if q.err != nil {
		return q.err
	}
	consumers, err := s.svc.ListConsumers(s.running, name)
	if err != nil {
		return err
	}
	return s.answerJSON(ctx, api.ConsumerList{Consumers: consumers})
}

func (s *Server) claim(ctx *fasthttp.RequestCtx) error {
	return answerLease(s, ctx, api.Claim{Token: bearer.Token(authorization(ctx))}, s.svc.Claim)
}

func (s *Server) save(ctx *fasthttp.RequestCtx) error {
	return answerLease(s, ctx, api.Save{Token: bearer.Token(authorization(ctx))}, s.svc.Save)
}

// answerLease takes the rest of the request from the body.
func answerLease[R any](s *Server, ctx *fasthttp.RequestCtx, request R, run func(context.Context, ...R) ([]api.Lease, error)) error {
	memory := s.Budget.Bytes.Lease()
	defer memory.Release()
	if err := decodeBody(ctx, &memory, &request); err != nil {
		return err
	}
	leases, err := run(s.running, request)
	if err != nil {
		return err
	}
	return s.answerJSON(ctx, leases[0])
}
