package httpapi

import (
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
)

// attachReport gives a request's outbox report to its first write. A bad report must
// not cost a write, so the answer only mentions it.
func attachReport(ctx *fasthttp.RequestCtx, writes []api.Write) {
	text := ctx.Request.Header.Peek(api.HeaderOutbox)
	if len(text) == 0 || len(writes) == 0 {
		return
	}
	var problem string
	if writes[0].Outbox, problem = api.ParseOutboxHeader(text); problem != "" {
		ctx.Response.Header.Set(api.HeaderOutboxError, problem)
	}
}

func (s *Server) outbox(ctx *fasthttp.RequestCtx) error {
	q := newQuery(ctx, "gateway")
	gateway := q.name("gateway")
	if q.err != nil {
		return q.err
	}
	report, err := s.svc.Outbox(s.running, gateway)
	if err != nil {
		return err
	}
	return answerJSON(ctx, report)
}
