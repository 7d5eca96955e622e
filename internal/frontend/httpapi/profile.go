package httpapi

import (
	"cmp"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/pprofhandler"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/bearer"
)

func (s *Server) profile(ctx *fasthttp.RequestCtx) error {
	err := s.svc.MayProfile(s.running) // which may wait for the token's removal to be replayed
	if err = cmp.Or(bearer.Authorize(s.svc, authorization(ctx), api.RoleAdmin), err); err != nil {
		return err
	}
	return infallible(pprofhandler.PprofHandler)(ctx)
}
