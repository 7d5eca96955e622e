package state

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
)

// ErrKeysSuspended is the only answer that any gateway's key gets meanwhile, known or not. Clients of every release retry it.
var ErrKeysSuspended = hint.Errorf(api.CatchingUp, hint.Vacancy,
	"the gateways' keys are suspended since the epoch began, until an operator runs `weir gateway confirm`")

// Grant replaces the rights that a new epoch has inherited.
func Grant(c *wire.Cluster, r *wire.Rights) {
	c.Tokens = []*wire.Token{{Name: "recovery", Role: string(api.RoleAdmin), Sha256: r.GetTokenSha256()}}
	c.KeysSuspended = !r.GetKeysConfirmed()
}
