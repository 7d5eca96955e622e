package validator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/protocol/outboxes"
)

func (v *Service) CheckIn(ctx context.Context, request *api.CheckIn) (api.CheckInResult, error) {
	switch {
	case !api.ValidName(request.Gateway):
		return api.CheckInResult{}, &api.Error{Reason: api.Malformed, Field: "gateway", Message: "must be " + api.NameRule}
	case len(request.Expire) > api.MaxExpire || slices.Contains(request.Expire, api.ID{}) || len(request.Expire) > 0 && request.Moved:
		return api.CheckInResult{}, api.FieldErrorf(api.Malformed, "expire", "must be at most %d UUIDs other than all zeros, and cannot go with moved", api.MaxExpire)
	case request.TimeUS < 0 || request.TimeUS == 0 && len(request.Expire) == 0:
		return api.CheckInResult{}, &api.Error{Reason: api.Malformed, Field: "time_us", Message: "must be when the outbox counted, in microseconds since 1970"}
	case request.Resending > api.ResendingPayments:
		return api.CheckInResult{}, &api.Error{Reason: api.Malformed, Field: "resending", Message: "must be 0, 1 or 2"}
	case len(request.Signature) != api.SignatureBytes:
		return api.CheckInResult{}, &api.Error{Reason: api.BadSignature, Field: "signature", Message: fmt.Sprintf("must be %d bytes", api.SignatureBytes)}
	}
	// The key is judged on current knowledge, and an idle outbox learns here of a restore.
	s, err := v.gate.Log(ctx)
	if err != nil {
		return api.CheckInResult{}, err
	}
	g := s.Gateways.ByName(request.Gateway)
	report, refusal := request.Report(), v.checkProof(s, g, request.KeyVersion, request.Signed, request.Signature)
	switch {
	case refusal != nil && (request.Moved || request.TimeUS == 0):
		return api.CheckInResult{}, refusal
	case request.Moved:
		return v.withdrawReports(ctx, request)
	case request.TimeUS == 0:
		return v.expire(ctx, s, g.Number, request, api.CheckInResult{Time: api.TimeOf(v.node.DeadlineTime().UnixMilli())})
	}
	// What waits behind a retired key must show, though the key may be in anybody's hands.
	if report.AtLeast = api.ReasonOf(refusal) == api.RetiredKey; refusal != nil && !report.AtLeast {
		return api.CheckInResult{}, refusal
	}
	result, ok := call.Ask(ctx, v.gate.Loop, func(answer func(api.CheckInResult)) {
		result := v.node.CheckIn(g.Number, report)
		result.Spelling, result.SpelledAt, result.Bundles = g.Spelling, api.TimeOf(g.SpelledAt), g.Bundles
		if _, table := v.node.Reports(); refusal == nil { // a retired key must hold up nobody
			table.Turns.CheckIn(g.Number, request, v.OutboxTurn, &result)
		}
		answer(result)
	})
	if refusal != nil {
		return api.CheckInResult{}, refusal
	} else if !ok {
		return api.CheckInResult{}, errStopping
	}
	return v.expire(ctx, s, g.Number, request, result)
}

// withdrawReports answers with this machine's time alone, since no report's clock follows that answer.
func (v *Service) withdrawReports(ctx context.Context, request *api.CheckIn) (api.CheckInResult, error) {
	_, err := v.withReports(ctx, request.Gateway, func(table *outboxes.Table, gateway uint32) error {
		table.Withdraw(gateway, request.Source, request.TimeUS)
		return nil
	})
	return api.CheckInResult{Time: api.TimeOf(time.Now().UnixMilli())}, err
}

func (v *Service) Outbox(ctx context.Context, gateway string) (api.GatewayOutbox, error) {
	return v.withReports(ctx, gateway, func(*outboxes.Table, uint32) error { return nil })
}

var errReportsUnknown = hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator has yet to copy the others' reports")

func (v *Service) Unsettled(ctx context.Context, deadline time.Time, after uint32) (api.UnsettledPage, error) {
	s, err := v.gate.Log(ctx)
	if err != nil { // or it might not know every gateway
		return api.UnsettledPage{}, err
	}
	page, ok := call.Ask(ctx, v.gate.Loop, func(answer func(api.UnsettledPage)) {
		now, table := v.node.Reports()
		gateways := s.Gateways.View()
		answer(table.Unsettled(now, deadline, after, gateways.Count(), gateways.Name))
	})
	if !ok {
		return page, errStopping
	} else if page.KnownSeconds == 0 {
		return page, errReportsUnknown
	}
	return page, nil
}

func (v *Service) ForgetOutbox(ctx context.Context, request api.ForgetOutbox) (api.GatewayOutbox, error) {
	return v.withReports(ctx, request.Gateway, func(table *outboxes.Table, gateway uint32) error {
		if !table.Forget(gateway, request.Source) {
			return api.FieldErrorf(api.NotFound, "source", "this gateway has no report from an outbox %d", request.Source)
		}
		return nil
	})
}

// withReports gathers a gateway's reports from all validators, calls change on the loop, and describes them.
func (v *Service) withReports(ctx context.Context, gateway string, change func(*outboxes.Table, uint32) error) (api.GatewayOutbox, error) {
	// A validator that is cut off would answer from its own part of the reports.
	s, err := v.gate.Log(ctx)
	if err != nil {
		return api.GatewayOutbox{}, err
	}
	g := s.Gateways.ByName(gateway)
	if g == nil {
		return api.GatewayOutbox{}, api.Errorf(api.NotFound, "no gateway of this name is registered")
	}
	type outcome struct {
		api.GatewayOutbox
		err error
	}
	got, ok := call.Ask(ctx, v.gate.Loop, func(answer func(outcome)) {
		v.node.GatherReports(g.Number, func(now time.Time, table *outboxes.Table) {
			if table == nil {
				answer(outcome{err: errLookupsBusy})
				return
			}
			err := change(table, g.Number)
			answer(outcome{table.Gateway(now, g.Number, g.Name), err})
		})
	})
	if !ok {
		return api.GatewayOutbox{}, errStopping
	}
	return got.GatewayOutbox, got.err
}
