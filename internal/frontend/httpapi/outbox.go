package httpapi

import (
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
)

// attachReport gives a request's outbox report to its first write. A bad report must
// not cost a write, so the answer only mentions it.
func attachReport(h *fasthttp.RequestHeader, writes []api.Write) (problem string) {
	if text := h.Peek(api.HeaderOutbox); len(text) > 0 && len(writes) > 0 {
		writes[0].Outbox, problem = api.ParseOutboxHeader(text)
	}
	return problem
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
	return s.answerJSON(ctx, report)
}
