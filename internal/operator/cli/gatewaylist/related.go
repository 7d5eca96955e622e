package gatewaylist

import (
	"context"
	"iter"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// related yields the registered gateways that have a row's name, and some that have
// a row's key. It may yield one twice.
func related(ctx context.Context, c *client.Client, rows []Row) iter.Seq2[api.Gateway, error] {
	return func(yield func(api.Gateway, error) bool) {
		for rows := range slices.Chunk(rows, perCommand) {
			var match api.GatewayMatch
			for _, row := range rows {
				match.Names, match.Keys = append(match.Names, row.Name), append(match.Keys, row.PublicKey)
			}
			gateways, err := c.MatchGateways(ctx, match)
			if err != nil {
				yield(api.Gateway{}, err)
				return
			}
			for _, gateway := range gateways {
				if !yield(gateway, nil) {
					return
				}
			}
		}
	}
}
