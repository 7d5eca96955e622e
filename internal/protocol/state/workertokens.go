package state

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// ErrNoToken answers a claim or a save whose token has been removed.
var ErrNoToken = api.Errorf(api.Unauthorized, "the worker's token has been removed")

// senderOf returns an update's token, or nil if that has been removed. It does not count in a validator's own update.
func senderOf(cluster *wire.Cluster, u *wire.ShardUpdate) (token *wire.Token, counts bool) {
	if u.Token == 0 || cluster.Level() < record.Level5 {
		return nil, false
	}
	if at := slices.IndexFunc(cluster.Tokens, func(t *wire.Token) bool { return t.Mark() == u.Token }); at >= 0 {
		token = cluster.Tokens[at]
	}
	return token, true
}

// checkToken refuses an update whose token may not work a consumer, which is nil if it is new.
func checkToken(cluster *wire.Cluster, c *wire.Consumer, u *wire.ShardUpdate) error {
	if token, counts := senderOf(cluster, u); counts {
		return MayWork(token, c)
	}
	return nil
}

// MayWork fails unless a token may move a consumer's cursors. Either is nil if the state lacks it.
func MayWork(token *wire.Token, c *wire.Consumer) error {
	switch {
	case token == nil:
		return ErrNoToken
	case len(c.GetTokens()) == 0 || slices.Contains(c.Tokens, token.Name) || api.Role(token.Role) == api.RoleAdmin:
		return nil
	}
	return api.Errorf(api.Forbidden, "token %s may not work consumer %s, which names only %v; see `weir consumer set --help`", token.Name, c.Name, c.Tokens)
}

func workerTokensIn(c *api.Command) []string {
	switch {
	case c.AddConsumer != nil:
		return c.AddConsumer.Tokens
	case c.SetConsumer != nil:
		return c.SetConsumer.Tokens
	}
	return nil
}

func validateWorkerTokens(c *api.Command) error {
	names, field := workerTokensIn(c), Kind(c)+".tokens"
	switch {
	case len(names) > api.MaxWorkerTokens:
		return malformed(field, "may hold at most %d names", api.MaxWorkerTokens)
	case len(names) > 0 && c.SetConsumer != nil && c.SetConsumer.HoldRetention:
		return malformed(field, "does not go with hold_retention")
	}
	for _, name := range names {
		if err := validateName(field, name); err != nil {
			return err
		}
	}
	return nil
}
