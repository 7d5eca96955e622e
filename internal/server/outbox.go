package server

import (
	"context"

	"github.com/weirlog/weir/api"
)

func (v *validator) Outbox(ctx context.Context, gateway string) (api.GatewayOutbox, error) {
	if err := v.mayRead(); err != nil {
		return api.GatewayOutbox{}, err
	}
	// The gateway may be new, so only current knowledge may call it unknown.
	if v.node.State.Gateways.ByName(gateway) == nil {
		if err := v.Await(ctx, 0); err != nil {
			return api.GatewayOutbox{}, err
		}
	}
	found, ok := ask(ctx, v.loop, func(answer func(*api.GatewayOutbox)) {
		if report, registered := v.node.Outbox(gateway); registered {
			answer(&report)
		} else {
			answer(nil)
		}
	})
	switch {
	case !ok:
		return api.GatewayOutbox{}, errStopping
	case found == nil:
		return api.GatewayOutbox{}, api.Errorf(api.NotFound, "no gateway of this name is registered")
	}
	return *found, nil
}
