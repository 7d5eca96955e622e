package httpapi

import (
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/service"
)

func (s *Server) status(ctx *fasthttp.RequestCtx) error {
	if short, only := s.svc.ShortStatus(); only {
		return s.answerJSON(ctx, short)
	}
	if err := bearer.Authorize(s.svc, authorization(ctx), api.RoleRead); err != nil {
		return err
	}
	return s.answerJSON(ctx, s.svc.Status())
}

func (s *Server) info(ctx *fasthttp.RequestCtx) error {
	q := newQuery(ctx, api.ParamConfirm)
	confirm := q.flag(api.ParamConfirm)
	if q.err != nil {
		return q.err
	}
	info, err := service.Info(s.running, s.svc, confirm)
	if err != nil {
		return err
	}
	return s.answerJSON(ctx, info)
}

func (s *Server) members(ctx *fasthttp.RequestCtx) error {
	members, err := s.svc.Members(s.running)
	if err != nil {
		return err
	}
	listed := api.Members{LogID: s.svc.Info().LogID, Members: []api.Member{}}
	for _, m := range members {
		if m.Replica {
			listed.Replicas = append(listed.Replicas, m)
		} else {
			listed.Members = append(listed.Members, m)
		}
	}
	return s.answerJSON(ctx, listed)
}

func (s *Server) health(ctx *fasthttp.RequestCtx) error {
	if !s.target.Healthy() {
		return api.Errorf(api.CatchingUp, "this validator is stuck; restart it")
	}
	ctx.SetBodyString("ok\n")
	return nil
}

func (s *Server) ready(ctx *fasthttp.RequestCtx) error {
	if s.running.Err() != nil || !s.target.Ready() {
		// The details name hosts and paths, so they stay behind the token.
		return api.Errorf(api.NoLeader, "this server cannot take writes now; %s says why", api.PathStatus)
	}
	return s.health(ctx)
}
