package httpapi

import (
	"cmp"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/pprofhandler"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/limits"
)

func (s *Server) profile(ctx *fasthttp.RequestCtx) error {
	err := s.svc.MayProfile(s.running) // which may wait for the token's removal to be replayed
	if err = cmp.Or(bearer.Authorize(s.svc, authorization(ctx), api.RoleAdmin), err); err != nil {
		return err
	}
	if !s.Budget.Profiles.Take(1) {
		return limits.ErrProfiles
	}
	defer s.Budget.Profiles.Give(1)
	ctx.Request.ResetBody() // as in infallible
	pprofhandler.PprofHandler(ctx)
	return s.answerBytes(ctx, string(ctx.Response.Header.ContentType()), ctx.Response.SwapBody(nil))
}
