package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/service"
)

const defaultGateways = 1000

func (s *Server) admin(ctx *fasthttp.RequestCtx) error {
	var command api.Command
	if err := s.decodeBody(ctx, &command); err != nil {
		return err
	}
	q := newQuery(ctx, "ticket")
	if q.err != nil {
		return q.err
	}
	result, err := s.svc.Admin(s.running, &command, service.Caller{
		Token: bearer.Token(authorization(ctx)), Ticket: string(q.args.Peek("ticket")),
	})
	if err != nil {
		return err
	}
	return s.answerJSON(ctx, result)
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
	var match api.GatewayMatch
	if err := s.decodeBody(ctx, &match); err != nil {
		return err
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
	if err = s.unlessRemoved(ctx, err); err != nil {
		return err
	}
	return s.answerBytes(ctx, typeBytes, answer)
}

// unlessRemoved returns err, unless the validator has learnt meanwhile that the token was removed.
func (s *Server) unlessRemoved(ctx *fasthttp.RequestCtx, err error) error {
	return cmp.Or(bearer.Authorize(s.svc, authorization(ctx), api.RoleAdmin), err)
}

func (s *Server) setFaults(ctx *fasthttp.RequestCtx) error {
	var faults api.Faults
	if err := s.decodeBody(ctx, &faults); err != nil {
		return err
	}
	if err := s.svc.SetFaults(faults); err != nil {
		return err
	}
	return s.answerJSON(ctx, api.CommandResult{Message: "faults set"})
}

// decodeBody refuses a field that is unknown or given twice, and names it.
func (s *Server) decodeBody(ctx *fasthttp.RequestCtx, into any) error {
	lease := s.Budget.Bytes.Lease()
	defer lease.Release()
	body, err := readBody(ctx, &lease)
	if err != nil {
		return err
	}
	defer body.free(&lease)

	decoder := jsontext.NewDecoder(bytes.NewReader(body.text()))
	if err := json.UnmarshalDecode(decoder, into, json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true)); err != nil {
		return explainJSON(err)
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return malformed("", "the body goes on after its JSON value")
	}
	return nil
}

func explainJSON(err error) error {
	field := func(at jsontext.Pointer) string {
		return strings.Join(slices.Collect(at.Tokens()), ".")
	}
	syntax, badSyntax := errors.AsType[*jsontext.SyntacticError](err)
	wrong, badValue := errors.AsType[*json.SemanticError](err)
	switch {
	case badSyntax && errors.Is(err, jsontext.ErrDuplicateName):
		return malformed(field(syntax.JSONPointer), "is given twice")
	case badSyntax:
		return malformed("", fmt.Sprintf("the body is not valid JSON after byte %d: %v", syntax.ByteOffset, syntax.Err))
	case badValue && errors.Is(err, json.ErrUnknownName):
		return malformed("", fmt.Sprintf("the body's JSON does not fit this route: unknown field %.60q", wrong.JSONPointer.LastToken()))
	case badValue && wrong.Err != nil:
		return malformed(field(wrong.JSONPointer), fmt.Sprintf("cannot have this value: %.100v", wrong.Err))
	case badValue:
		return malformed(field(wrong.JSONPointer), "has a value of the wrong JSON type")
	}
	return malformed("", "the body is empty")
}
