package validator

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/frontend/metrics"
)

// ShortStatus is for everybody alike, since a validator that cannot tell a removed
// token from the operator's must still say what is wrong with it.
func (v *Service) ShortStatus() (short api.Status, only bool) {
	if v.gate.MayRead() == nil {
		return api.Status{}, false
	}
	ingress := v.node.Ingress.Status()
	short, ok := call.Get(context.Background(), v.gate.Loop, func() api.Status {
		status := v.node.Status()
		status.Ingress, status.Waiting = ingress, v.node.WithoutErrors(status.Waiting)
		return shorten(&status)
	})
	if !ok {
		return api.Status{Info: v.Info(), Short: true, Waiting: "it is stopping"}, true
	}
	return short, true
}

// shorten keeps what the metrics show, and what the validator waits for. It names
// what it keeps, so that a new field of the status stays behind the token.
func shorten(s *api.Status) api.Status {
	short := api.Status{
		Info: s.Info, Short: true, Phase: s.Phase, Waiting: s.Waiting, Awaited: s.Awaited,
		Ready: s.Ready, Term: s.Term, Leader: s.Leader, ForkedFrom: s.ForkedFrom,
		FirstPosition: s.FirstPosition, LastPosition: s.LastPosition, BackedUp: s.BackedUp, ClockAgreed: s.ClockAgreed,
		Gateways: s.Gateways, Voters: s.Voters, Bound: s.Bound, Flow: s.Flow, Ingress: s.Ingress, Storage: *metrics.Coarse(s.Storage), Validators: s.Validators,
		Regions: s.Regions,
	}
	short.Ingress.MostRefused = nil
	for i := range short.Validators {
		short.Validators[i].Address, short.Validators[i].Why = "", ""
	}
	return short
}
