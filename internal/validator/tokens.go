package validator

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

func (v *Service) MayProfile(ctx context.Context) error { return v.gate.AwaitReadable(ctx) }

func (v *Service) Authorize(token string, need api.Role) error {
	err := v.checkRole(token, need)
	if err == nil || token == "" {
		return err
	}
	// The token or its role may be new, so only current knowledge may refuse it.
	_, current := v.gate.Refresh()
	if err = v.checkRole(token, need); err == nil || current {
		return err
	}
	refusal := hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator does not know the token, and cannot confirm that its list is current")
	if refusal.Field = api.FieldToken; api.ReasonOf(err) == api.Forbidden {
		refusal.Message = "the token's role seems too low, but this validator cannot confirm that its list is current"
	}
	return refusal
}

// checkRole knows only the founding token until there is a log.
func (v *Service) checkRole(token string, need api.Role) error {
	if v.node.State.Cluster() == nil {
		if hash := sha256.Sum256([]byte(token)); subtle.ConstantTimeCompare(hash[:], v.FoundingTokenSHA256) == 1 {
			return nil
		}
	} else if role, ok := v.node.State.RoleOf(token); ok {
		return role.Check(need)
	}
	return api.Errorf(api.Unauthorized, "this needs a valid bearer token")
}
