package server

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

var errOutOfService = hint.Errorf(api.NoLeader, hint.Election, "this validator takes no writes, so its list of members may be old; ask another")

func (v *validator) Members(ctx context.Context) ([]api.Member, error) {
	if !v.Ready() {
		return nil, errOutOfService
	}
	members, ok := ask(ctx, v.loop, func(answer func([]api.Member)) { answer(v.node.ClientPorts()) })
	if !ok {
		return nil, errStopping
	}
	return members, nil
}
