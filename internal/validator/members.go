package validator

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/hint"
)

var errOutOfService = hint.Errorf(api.NoLeader, hint.Election, "this validator takes no writes, so its list of members may be old; ask another")

func (v *Service) Members(ctx context.Context) ([]api.Member, error) {
	if !v.Ready() {
		return nil, errOutOfService
	}
	members, ok := call.Get(ctx, v.gate.Loop, v.node.ClientPorts)
	if !ok {
		return nil, errStopping
	}
	return members, nil
}
