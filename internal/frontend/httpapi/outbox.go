package httpapi

import (
	"encoding/json"
	"math"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
)

// attachReport gives a request's outbox report to its first write. A bad report must
// not cost a write, so the answer only mentions it.
func attachReport(h *fasthttp.RequestHeader, writes []api.Write) (problem string) {
	if text := h.Peek(api.HeaderOutbox); len(text) > 0 && len(writes) > 0 {
		writes[0].Outbox, problem = api.ParseOutboxHeader(text)
		for i := 1; i < len(writes) && writes[0].Outbox.Spelling != 0; i++ {
			writes[i].Outbox.Spelling = writes[0].Outbox.Spelling
		}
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

func (s *Server) unsettled(ctx *fasthttp.RequestCtx) error {
	q := newQuery(ctx, "deadline", "after")
	after := q.number("after", math.MaxUint32)
	deadline, err := api.ParseTime(string(q.text("deadline")))
	if err != nil {
		q.fail("deadline", err.Error())
	}
	if q.err != nil {
		return q.err
	}
	if !s.Budget.Listings.Take(1) {
		return limits.ErrListings
	}
	defer s.Budget.Listings.Give(1)
	page, err := s.svc.Unsettled(s.running, deadline, uint32(after))
	if err != nil {
		return err
	}
	return s.answerJSON(ctx, page)
}

func (s *Server) checkIn(ctx *fasthttp.RequestCtx) error {
	lease := s.Budget.Bytes.Lease()
	defer lease.Release()
	var request api.CheckIn
	if err := decodeBody(ctx, &lease, &request); err != nil {
		return err
	}
	if s.flood.turnsAway(&request) {
		return errFlooded
	}
	result, err := s.svc.CheckIn(s.running, &request)
	if err != nil {
		return err
	}
	body, err := json.Marshal(result) // answerJSON would not leave out a zero deadline
	if err != nil {
		return err
	}
	return s.answerBytes(ctx, typeJSON, append(body, '\n'))
}

func (s *Server) forgetOutbox(ctx *fasthttp.RequestCtx) error {
	lease := s.Budget.Bytes.Lease()
	defer lease.Release()
	var request api.ForgetOutbox
	if err := decodeBody(ctx, &lease, &request); err != nil {
		return err
	}
	if !api.ValidName(request.Gateway) {
		return malformed("gateway", "must be "+api.NameRule)
	}
	report, err := s.svc.ForgetOutbox(s.running, request)
	if err != nil {
		return err
	}
	return s.answerJSON(ctx, report)
}
