package server

import (
	"context"
	"errors"

	"github.com/weirlog/weir/api"
)

func (v *validator) Gateways(ctx context.Context, name string, after uint32, limit int) (api.GatewayPage, error) {
	page, registry := api.GatewayPage{Gateways: []api.Gateway{}}, &v.node.State.Gateways
	if err := v.Await(ctx, 0); err != nil {
		return page, err
	}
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
	}
	return page, err
}
