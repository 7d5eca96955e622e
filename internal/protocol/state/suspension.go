package state

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

// ErrKeysSuspended is the only answer that any gateway's key gets meanwhile, known or not. Clients of every release retry it.
var ErrKeysSuspended = hint.Errorf(api.CatchingUp, hint.Vacancy,
	"the gateways' keys are suspended since a restore, until an operator runs `weir gateway confirm`")
