package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/protocol/state"
)

const heldPollEvery = 20 * time.Millisecond

func (v *validator) Gateways(ctx context.Context, name string, after uint32, limit int) (api.GatewayPage, error) {
	if err := v.Await(ctx, 0); err != nil {
		return api.GatewayPage{}, err
	}
	page, err := gatewayPage(&v.node.State.Gateways, name, after, limit)
	return page, cmp.Or(v.awaitCommandsHeld(ctx), err)
}

func gatewayPage(registry *state.Gateways, name string, after uint32, limit int) (api.GatewayPage, error) {
	page := api.GatewayPage{Gateways: []api.Gateway{}}
	if name != "" {
		g := registry.ByName(name)
		if g == nil {
			return page, api.Errorf(api.NotFound, "no gateway of this name is registered")
		}
		page.Gateways = append(page.Gateways, g.Public())
		return page, nil
	}
	for g := registry.ByNumber(after + 1); g != nil; g = registry.ByNumber(g.Number + 1) {
		if len(page.Gateways) == limit {
			page.Next = g.Number - 1
			break
		}
		page.Gateways = append(page.Gateways, g.Public())
	}
	return page, nil
}

// MatchGateways works on a lone recovered voter too, since a rotation begins with it.
func (v *validator) MatchGateways(ctx context.Context, match *api.GatewayMatch) (page api.GatewayPage, err error) {
	if err = v.Await(ctx, 0); err == nil || errors.Is(err, errAlone) {
		page.Gateways, err = v.node.State.Gateways.Match(match)
		err = cmp.Or(v.awaitCommandsHeld(ctx), err)
	}
	return page, err
}

// awaitCommandsHeld waits until a majority of all validators hold every command that the caller has read the effect of.
func (v *validator) awaitCommandsHeld(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	index := func(of func() uint64) (uint64, bool) {
		return ask(ctx, v.loop, func(answer func(uint64)) { answer(of()) })
	}
	commanded, ok := index(v.node.State.Commanded)
	if !ok {
		return hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator is stopping or stuck; ask another")
	}
	for {
		if held, _ := index(v.node.HeldIndex); held >= commanded {
			return nil
		}
		if !pause.For(ctx, heldPollEvery) {
			return state.ErrCommandsNotHeld
		}
	}
}
