package validator

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/protocol/state"
)

var (
	errPassRanOut = &api.Error{Reason: api.TimedOut, Field: api.FieldPass, RetryAfterMS: int64(hint.Moment), Message: "the pass has expired during this read; go on with a new one"}
	errKeysUnsure = hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator does not know the pass's key, and cannot confirm that its list is current; ask another")
	errKeyChanged = hint.Errorf(api.CatchingUp, hint.Moment, "the gateway's keys have been replaced during this read; ask again")
)

// Admit is service.Service's. Like a token, a key is judged by what this validator has applied, and again before each piece.
func (v *Service) Admit(pass *api.Pass) (*service.Owner, error) {
	if err := pass.CheckTime(time.Now()); err != nil {
		return nil, err
	}
	if err := v.gate.MayRead(); err != nil {
		return nil, err
	}
	g, version, err := v.provePass(pass)
	if isUnknownKey(err) { // it may be new, so only current knowledge may call it wrong
		_, current := v.gate.Refresh()
		if g, version, err = v.provePass(pass); isUnknownKey(err) && !current {
			err = errKeysUnsure
		}
	}
	if err != nil {
		return nil, err
	}
	name, key, expires := pass.Gateway, *g.Key(version), time.Unix(pass.Expires, 0)
	var passed *state.Registry // which spares looking the key up until some gateway changes
	return &service.Owner{Gateway: name, Recheck: func() error {
		registry := v.node.State.Gateways.View()
		switch {
		case v.node.State.Cluster().GetKeysSuspended():
			return state.ErrKeysSuspended
		case !time.Now().Before(expires):
			return errPassRanOut
		case registry == passed:
			return nil
		}
		switch g := v.node.State.Gateways.ByName(name); {
		case g == nil || g.Key(version) == nil || *g.Key(version) != key:
			return errKeyChanged
		case version <= g.Retired:
			return errRetiredKey
		}
		passed = registry
		return nil
	}}, nil
}

func (v *Service) provePass(pass *api.Pass) (g *state.Gateway, version uint32, err error) {
	g = v.node.State.Gateways.ByName(pass.Gateway)
	version, err = v.provenVersion(v.node.State.Cluster(), g, pass.KeyVersion, pass.Signed, pass.Signature)
	return g, version, err
}

func isUnknownKey(err error) bool {
	reason := api.ReasonOf(err)
	return reason == api.UnknownGateway || reason == api.UnknownKey
}
