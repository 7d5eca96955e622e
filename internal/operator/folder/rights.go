package folder

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// Rights is what the operator knows, and no folder can: who has been shut out since it was written.
type Rights struct {
	// KeepTokens names the tokens that stay. It may be empty if there is only one.
	KeepTokens []string
	// Revoke names the gateways that are to have no live key.
	Revoke []string
}

// ErrTokensUnnamed refuses a new epoch that might bring back a removed token.
var ErrTokensUnnamed = errors.New("a token that was removed later would work again")

// keepTokens takes all others from the new epoch. One that the Founder adds always stays.
func (r *Recovery) keepTokens(rights *Rights) error {
	var known []string
	for _, t := range r.old.Tokens {
		known = append(known, t.Name)
	}
	keep := slices.Clone(rights.KeepTokens)
	if len(keep) == 0 && len(known) > 1 {
		r.unnamed = fmt.Errorf("%w, and the folder cannot know of one. Give --keep-tokens with those that are still valid, of %s, "+
			"and --revoke with each gateway that has been revoked or given a new key", ErrTokensUnnamed, strings.Join(known, ","))
		return nil
	}
	if r.AddsToken {
		known, keep = append(known, state.RecoveredToken), append(keep, state.RecoveredToken)
	} else if len(keep) == 0 {
		return nil
	}
	if i := slices.IndexFunc(keep, func(name string) bool { return !slices.Contains(known, name) }); i >= 0 {
		return fmt.Errorf("--keep-tokens: no token is named %q; there are %s", keep[i], strings.Join(known, ","))
	}
	c := r.Cluster
	c.Tokens = slices.DeleteFunc(c.Tokens, func(t *wire.Token) bool { return !slices.Contains(keep, t.Name) })
	if !slices.ContainsFunc(c.Tokens, func(t *wire.Token) bool { return t.Role == string(api.RoleAdmin) }) {
		return errors.New("--keep-tokens names no admin token; name one, or give --admit-token")
	}
	return nil
}

// CheckTokens fails with ErrTokensUnnamed if Carry would. The plan holds in spite of that, so that folders can be compared first.
func (r *Recovery) CheckTokens() error { return r.unnamed }
