package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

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

// CheckToken refuses an update whose token may not work its consumer. Any goroutine may call it.
func (s *State) CheckToken(u *wire.ShardUpdate) error {
	return s.Consumers().checkToken(s.Cluster(), u)
}

func (all Consumers) checkToken(cluster *wire.Cluster, u *wire.ShardUpdate) error {
	if token, counts := senderOf(cluster, u); counts && (token == nil || !all.underOpenLease(u)) {
		return MayWork(token, all.Named(u.Consumer))
	}
	return nil
}

// closed gives each consumer that any token might work the default of a new one. The workers that hold its shards go on.
func (all Consumers) closed() Consumers {
	for _, c := range all {
		if len(c.Tokens) == 0 {
			c = withOpenLeases(c, true)
			c.Tokens = []string{c.Name}
			all = all.with(c)
		}
	}
	return all
}

// withOpenLeases returns a copy of a consumer, with wire.Shard.OpenLease set or cleared in each shard that is held.
func withOpenLeases(c *wire.Consumer, open bool) *wire.Consumer {
	c = copyOfConsumer(c)
	for i, shard := range c.Shards {
		if shard.Fence != 0 {
			c.Shards[i] = proto.CloneOf(shard)
			c.Shards[i].OpenLease = open
		}
	}
	return c
}

func (all Consumers) underOpenLease(u *wire.ShardUpdate) bool {
	shard := all.Shard(u.Consumer, u.Shard)
	return shard.GetOpenLease() && u.Claim == nil && u.Fence == shard.Fence
}

// adoptSender has a consumer, which must be a copy, name the token of an update that has passed checkToken.
func adoptSender(cluster *wire.Cluster, c *wire.Consumer, u *wire.ShardUpdate) {
	if token, counts := senderOf(cluster, u); counts && MayWork(token, c) != nil {
		c.Tokens = append(slices.Clip(c.Tokens), token.Name)
	}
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
