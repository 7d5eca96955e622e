package client

import (
	"context"
	"errors"
	"iter"
	"strings"

	"github.com/weirlog/weir/api"
)

// Status returns one validator's view of itself and of the cluster.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return control[api.Status](ctx, c, api.PathStatus, nil)
}

// Admin carries out a command. However often it has to try, the command takes
// effect at most once, and never after one that was begun later. If the error is not
// an *api.Error with a reason such as api.Rejected, it may have taken effect.
func (c *Client) Admin(ctx context.Context, command api.Command) (result api.CommandResult, err error) {
	if !c.namesLog() && command.Found == nil {
		return result, ErrNoLogID
	}
	ticket := api.NewTicket
	err = c.control.ask(ctx, func(ctx context.Context, t Transport) (err error) {
		result, err = t.(*httpTransport).Command(ctx, command, &ticket)
		return err
	})
	// This client has encoded the command, so only an older release can find an unknown field in it.
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Reason == api.Malformed && strings.Contains(refusal.Message, "unknown field") {
		err = api.Errorf(api.Malformed, "the validator's release is too old for this command, so upgrade every validator first (%s)", refusal.Message)
	}
	return result, err
}

// Gateways yields every gateway in the order of registration, or ends with an error.
func (c *Client) Gateways(ctx context.Context) iter.Seq2[api.Gateway, error] {
	return func(yield func(api.Gateway, error) bool) {
		for after := uint64(0); ; {
			page, err := control[api.GatewayPage](ctx, c, withQuery(api.PathGateways, "after", after), nil)
			if err != nil {
				yield(api.Gateway{}, err)
				return
			}
			for _, gateway := range page.Gateways {
				if !yield(gateway, nil) {
					return
				}
			}
			if after = uint64(page.Next); after == 0 {
				return
			}
		}
	}
}

// MatchGateways finds gateways by their names and keys, however many there are.
func (c *Client) MatchGateways(ctx context.Context, match api.GatewayMatch) ([]api.Gateway, error) {
	page, err := control[api.GatewayPage](ctx, c, api.PathMatch, match)
	return page.Gateways, err
}

// FindGateway returns one gateway's keys and weight, or an api.NotFound error.
func (c *Client) FindGateway(ctx context.Context, name string) (api.Gateway, error) {
	page, err := control[api.GatewayPage](ctx, c, withQuery(api.PathGateways, "name", name), nil)
	if err != nil {
		return api.Gateway{}, err
	}
	if len(page.Gateways) == 0 || page.Gateways[0].Name != name {
		return api.Gateway{}, api.Errorf(api.NotFound, "no gateway is named %q", name)
	}
	return page.Gateways[0], nil
}

func control[T any](ctx context.Context, c *Client, target string, request any) (answer T, err error) {
	if !c.namesLog() && target != api.PathStatus {
		return answer, ErrNoLogID
	}
	err = c.control.ask(ctx, func(ctx context.Context, t Transport) error {
		var fresh T
		_, err := t.(*httpTransport).Call(ctx, target, request, &fresh)
		if err == nil {
			answer = fresh
		}
		return err
	})
	return answer, err
}
