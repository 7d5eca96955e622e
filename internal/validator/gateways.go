package validator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/validator/confirm"
)

const heldPollEvery = 20 * time.Millisecond

func (v *Service) Gateways(ctx context.Context, name string, after uint32, limit int) (api.GatewayPage, error) {
	s, err := v.gate.Log(ctx)
	if err != nil {
		return api.GatewayPage{}, err
	}
	page, err := gatewayPage(&s.Gateways, name, after, limit)
	addDeadlines(s.State, page.Gateways)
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
func (v *Service) MatchGateways(ctx context.Context, match *api.GatewayMatch) (page api.GatewayPage, err error) {
	log, err := v.gate.Log(ctx)
	s := log.State
	if errors.Is(err, confirm.ErrAlone) {
		s, err = v.gate.State(ctx)
	}
	if err != nil {
		return page, err
	}
	page.Gateways, err = s.Gateways.Match(match)
	addDeadlines(s, page.Gateways)
	return page, cmp.Or(v.awaitCommandsHeld(ctx), err)
}

// awaitCommandsHeld waits until a majority of all validators hold every command that the caller has read the effect of.
func (v *Service) awaitCommandsHeld(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	commanded, ok := call.Get(ctx, v.gate.Loop, v.node.State.Commanded)
	if !ok {
		return hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator is stopping or stuck; ask another")
	}
	for {
		if held, _ := call.Get(ctx, v.gate.Loop, v.node.HeldIndex); held >= commanded {
			return nil
		}
		if !pause.For(ctx, heldPollEvery) {
			return state.ErrCommandsNotHeld
		}
	}
}
