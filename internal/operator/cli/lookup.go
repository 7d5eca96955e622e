package cli

import (
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// ParseCreated reads the flag --created, and returns the zero time if that was not given.
func ParseCreated(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	created, err := api.ParseTime(text)
	if err != nil {
		return time.Time{}, Usagef("--created %w", err)
	}
	return created, nil
}

// TransferID returns the ID that the flags --reference and --created name.
func TransferID(reference, created string) (api.ID, error) {
	if reference == "" {
		return api.ID{}, Usagef("--created goes with --reference")
	}
	at, err := ParseCreated(created)
	if err != nil {
		return api.ID{}, err
	}
	id, err := api.DeriveID(reference, at)
	return id, BadFlag(err)
}

// BadFlag is Usage, but takes the field of an *api.Error for the name of a flag.
func BadFlag(err error) error {
	if failure, ok := errors.AsType[*api.Error](err); ok {
		return Usagef("--%s: %s", failure.Field, failure.Message)
	}
	return Usage(err)
}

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
	return InPresentEpoch(c, func() (api.Record, error) { return gateway.Lookup(ctx, id) })
}
