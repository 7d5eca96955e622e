package folder

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// Rights is what the operator knows, and no folder can: who has been shut out since it was written.
type Rights struct {
	// KeepTokens names the tokens that stay. It may be empty if there is only one, or if the one in use is admitted.
	KeepTokens []string
	// Revoke names the gateways that are to have no live key.
	Revoke []string
	// InUse, unless empty, is the hash of a token that the operator holds.
	InUse []byte
}

// ErrTokensUnnamed refuses a new epoch that might bring back a removed token.
var ErrTokensUnnamed = errors.New("a token that was removed later would work again")

// keepTokens takes all others from the new epoch. The Founder's own always stays.
func (r *Recovery) keepTokens(rights *Rights) error {
	var known []string
	for _, t := range r.old.Tokens {
		known = append(known, t.Name)
	}
	keep := slices.Clone(rights.KeepTokens)
	// A configuration's founding token may itself have been removed, unless it is the one that the operator uses.
	admitsTheOneInUse := len(rights.InUse) > 0 && bytes.Equal(rights.InUse, r.founder.TokenSHA256)
	if len(keep) == 0 && len(known) > 1 && !admitsTheOneInUse {
		r.unnamed = fmt.Errorf("%w, and the folder cannot know of one. Give --keep-tokens with those that are still valid, of %s, "+
			"but with none that was made anew under its name. If none is, have a new token in $WEIR_TOKEN, put its SHA-256 in the configuration's "+
			"founding_token_sha256, and give only --admit-token. Give --revoke with each gateway that has been revoked or given a new key", ErrTokensUnnamed, strings.Join(known, ","))
		return nil
	}
	isInUse := func(t *wire.Token) bool { return bytes.Equal(t.Sha256, rights.InUse) }
	if len(keep)+len(r.founder.TokenSHA256) == 0 && len(known) > 0 && len(rights.InUse) > 0 && !slices.ContainsFunc(r.old.Tokens, isInUse) {
		r.unnamed = fmt.Errorf("%w, and tokens seem to have changed, since the folder does not know the one in your profile or $WEIR_TOKEN. "+
			"If %s is still valid, give --keep-tokens %[2]s. If not, put the SHA-256 of your token in the configuration's founding_token_sha256, and give --admit-token",
			ErrTokensUnnamed, strings.Join(known, ","))
		return nil
	}
	c := r.Cluster
	for _, old := range r.old.Tokens {
		if slices.Contains(keep, old.Name) && !slices.ContainsFunc(c.Tokens, func(t *wire.Token) bool { return bytes.Equal(t.Sha256, old.Sha256) }) {
			return fmt.Errorf("--keep-tokens cannot keep %q, since --admit-token gives that name to the configuration's token. "+
				"If you hold the old one, leave out --admit-token. If not, leave out that name", old.Name)
		}
	}
	for _, t := range c.Tokens {
		if bytes.Equal(t.Sha256, r.founder.TokenSHA256) {
			known, keep = append(known, t.Name), append(keep, t.Name)
		}
	}
	if len(keep) == 0 {
		return nil
	}
	if i := slices.IndexFunc(keep, func(name string) bool { return !slices.Contains(known, name) }); i >= 0 {
		return fmt.Errorf("--keep-tokens: no token is named %q; there are %s", keep[i], strings.Join(slices.Compact(slices.Sorted(slices.Values(known))), ","))
	}
	c.Tokens = slices.DeleteFunc(c.Tokens, func(t *wire.Token) bool { return !slices.Contains(keep, t.Name) })
	if !slices.ContainsFunc(c.Tokens, func(t *wire.Token) bool { return t.Role == string(api.RoleAdmin) }) {
		return errors.New("--keep-tokens names no admin token; name one, or put the SHA-256 of a valid one in the configuration's founding_token_sha256, and give --admit-token")
	}
	return nil
}

// CheckTokens fails with ErrTokensUnnamed if Carry would. The plan holds in spite of that, so that folders can be compared first.
func (r *Recovery) CheckTokens() error { return r.unnamed }
