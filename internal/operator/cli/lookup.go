package cli

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Lookup finds a write with the gateway's key if the flags name one or there is no
// token, and otherwise with the token.
func (s *Signing) Lookup(ctx context.Context, connection *Connection, c *client.Client, id api.ID) (api.Record, error) {
	profile, err := connection.Profile()
	if err != nil {
		return api.Record{}, err
	}
	withToken := profile.Token != "" && s.path == "" && s.version == 0
	if withToken && s.gateway != "" {
		return c.Lookup(ctx, s.gateway, id)
	}
	key, err := s.Key(connection)
	switch {
	case err != nil && withToken:
		return api.Record{}, Usagef("an ID belongs to one gateway; name it with --gateway")
	case err != nil:
		return api.Record{}, Usagef("a lookup needs a token or the gateway's key: %w", err)
	case withToken:
		return c.Lookup(ctx, key.Gateway, id)
	}
	gateway, err := c.Gateway(key)
	if err != nil {
		return api.Record{}, err
	}
	return gateway.Lookup(ctx, id)
}
