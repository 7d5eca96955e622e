package server

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

var (
	errRemoved = hint.Errorf(api.NoLeader, hint.CatchUp, "this validator has been removed from the cluster; ask another")
	errNoLog   = hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator has no log yet; ask another")
	errForked  = hint.Errorf(api.NoLeader, hint.CatchUp, "this validator's log has forked from another's, so it serves no records; see `weir status`")
	errAlone   = hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator is the only voter since a recovery or a restore, so it cannot tell "+
		"whether it is current; start the others, remove those that are gone, or for a read name a min_position")
	errClone        = hint.Errorf(api.NoLeader, hint.CatchUp, "another process runs under this validator's name, so this one serves no records; stop one of the two")
	errOldTokenList = hint.Errorf(api.CatchingUp, hint.CatchUp,
		"this validator cannot show that it has been current in the last 5 minutes, so it cannot tell whether the token has been removed; ask another")
)

// awaitRecall holds a read while the start's replay may yet remove its token, which is checked
// again afterwards. If the replay is stuck, the validator serves what it has, as if it were cut off.
func (v *validator) awaitRecall(ctx context.Context) {
	select {
	case <-v.recalled:
		return
	default: // so that later reads make no timer
	}
	select {
	case <-v.recalled:
	case <-ctx.Done():
	case <-time.After(readWait):
	}
}

// mayRead refuses where a removed token could still look valid.
func (v *validator) mayRead() error {
	switch {
	case v.node.State.Cluster() == nil:
		// It knows only the founding token, and records may arrive while the read waits.
		return errNoLog
	case v.removed.Load():
		return errRemoved
	case v.node.Unproved():
		return errUnproved
	case v.node.Bypassed():
		return errBypassed
	case v.node.Stranded():
		return errForked
	case v.links != nil && v.links.Displaced():
		return errClone
	case v.tokensExpired():
		return errOldTokenList
	}
	return nil
}

func (v *validator) MayProfile(ctx context.Context) error {
	v.awaitRecall(ctx)
	return v.mayRead()
}

// mayCommand keeps a validator that is far behind from passing on the command
// of a removed token. One with no log has only the founding to do.
func (v *validator) mayCommand() error {
	if v.node.Bypassed() {
		return errBypassed
	}
	if v.node.State.Cluster() != nil && v.tokensExpired() {
		return errOldTokenList
	}
	return nil
}

func (v *validator) Authorize(token string, need api.Role) error {
	role, ok := v.roleOf(token)
	if !ok && token != "" {
		// The token may be new, so only current knowledge may call it wrong.
		current := v.refresh()
		if role, ok = v.roleOf(token); !ok && !current {
			refusal := hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator does not know the token, and cannot confirm that its list is current")
			refusal.Field = api.FieldToken
			return refusal
		}
	}
	if !ok {
		return api.Errorf(api.Unauthorized, "this needs a valid bearer token")
	}
	return role.Check(need)
}

// roleOf knows only the founding token until there is a log.
func (v *validator) roleOf(token string) (api.Role, bool) {
	if v.node.State.Cluster() != nil {
		return v.node.State.RoleOf(token)
	}
	hash := sha256.Sum256([]byte(token))
	return api.RoleAdmin, subtle.ConstantTimeCompare(hash[:], v.foundingToken) == 1
}
