package server

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/protocol/state"
)

var errNoLeases = hint.Errorf(api.NoLeader, hint.Election, "this validator is in no cluster that takes writes, so it can give and renew no lease; ask another")

func (v *validator) ListConsumers(ctx context.Context, name string) ([]api.ConsumerStatus, error) {
	if err := v.Await(ctx, 0); err != nil {
		return nil, err
	}
	end, all := v.End(), v.node.State.Consumers()
	if c := all.Named(name); c != nil {
		all = state.Consumers{c}
	} else if name != "" {
		return nil, api.Errorf(api.NotFound, "no consumer is named %q", name)
	}
	return v.describeConsumers(all, end, true), nil
}

func (v *validator) Claim(ctx context.Context, claims ...api.Claim) ([]api.Lease, error) {
	if err := v.mayLease(ctx); err != nil {
		return nil, err
	}
	epoch, updates := v.Info().Epoch, make([]*wire.ShardUpdate, len(claims))
	for i, c := range claims {
		switch {
		case !api.ValidName(c.Consumer):
			return nil, api.FieldErrorf(api.Malformed, "consumer", "must be %s", api.NameRule)
		case !api.ValidName(c.Worker):
			return nil, api.FieldErrorf(api.Malformed, "worker", "must be %s", api.NameRule)
		}
		updates[i] = &wire.ShardUpdate{Consumer: c.Consumer, Shard: c.Shard, Position: c.Cursor.Position, Claim: &wire.ShardClaim{
			Worker: c.Worker, Nonce: rand.Uint32(), OwnPosition: !c.Cursor.IsZero(), ReadsArchive: v.readsArchive(), CreateShards: c.CreateShards,
		}}
		// Standbys ask all the time, and an answer that is out of date only makes one ask again.
		if err := v.node.State.CheckShardUpdate(epoch, updates[i]); api.ReasonOf(err) == api.ShardHeld {
			return nil, err
		}
		if err := v.checkCursor(ctx, c.Cursor); err != nil {
			return nil, err
		}
	}
	if err := v.checkUpdates(ctx, epoch, updates); err != nil {
		return nil, err
	}
	return v.updateShards(ctx, epoch, updates)
}

func (v *validator) Save(ctx context.Context, saves ...api.Save) ([]api.Lease, error) {
	if err := v.mayLease(ctx); err != nil || len(saves) == 0 {
		return nil, err
	}
	epoch, updates := saves[0].Epoch, make([]*wire.ShardUpdate, len(saves))
	for i, s := range saves {
		switch {
		case s.Cursor.IsZero():
			return nil, api.ErrBadCursor
		case s.Epoch == 0 || s.Fence == 0 || s.Epoch != epoch:
			return nil, api.FieldErrorf(api.Malformed, "fence", "must be the lease's, and come with its epoch")
		}
		updates[i] = &wire.ShardUpdate{Consumer: s.Consumer, Shard: s.Shard, Fence: s.Fence, Position: s.Cursor.Position, Passed: s.Passed, Release: s.Release}
	}
	if err := v.checkUpdates(ctx, epoch, updates); err != nil {
		return nil, err
	}
	for _, s := range saves {
		if err := v.checkCursor(ctx, s.Cursor); err != nil {
			return nil, err
		}
	}
	return v.updateShards(ctx, epoch, updates)
}

func (v *validator) mayLease(ctx context.Context) error {
	v.awaitRecall(ctx)
	err := v.mayRead()
	if err == nil && v.Info().EpochUnconfirmed {
		return errNoLeases
	}
	return err
}

// checkCursor fails unless the log holds all that was read through a cursor.
func (v *validator) checkCursor(ctx context.Context, cursor api.Cursor) error {
	_, err := service.Start{Cursor: cursor}.History(ctx, v)
	if err == nil && cursor.Position > v.Committed() {
		err = v.Await(ctx, 0)
	}
	if last := v.Committed(); err == nil && cursor.Position > last {
		return api.FieldErrorf(api.Malformed, api.ParamCursor, "is past the log's end, at position %d", last)
	}
	return err
}

// checkUpdates spares the leader those that cannot succeed. Only a current validator may say so.
func (v *validator) checkUpdates(ctx context.Context, epoch uint64, updates []*wire.ShardUpdate) error {
	check := v.node.State.CheckShardUpdate
	at := slices.IndexFunc(updates, func(u *wire.ShardUpdate) bool { return check(epoch, u) != nil })
	if at < 0 {
		return nil
	}
	if err := v.Await(ctx, 0); err != nil {
		return err
	}
	return check(epoch, updates[at])
}

func (v *validator) updateShards(ctx context.Context, epoch uint64, updates []*wire.ShardUpdate) ([]api.Lease, error) {
	var (
		shards []*wire.Shard
		all    state.Consumers
		end    api.Cursor
	)
	failure, ok := ask(ctx, v.loop, func(answer func(error)) {
		v.node.UpdateShards(node.ShardRequest{Epoch: epoch, Updates: updates, Done: func(after []*wire.Shard, err error) {
			shards, all, end = after, v.node.State.Consumers(), v.End()
			answer(err)
		}})
	})
	if !ok {
		return nil, errStopping
	} else if failure != nil {
		return nil, failure
	}
	leases := make([]api.Lease, len(updates))
	for i, u := range updates {
		leases[i] = api.Lease{
			Consumer: u.Consumer, Shard: u.Shard, Shards: uint32(len(all.Named(u.Consumer).Shards)),
			Epoch: epoch, Cursor: end.At(shards[i].Position),
		}
		if !u.Release {
			leases[i].Fence = shards[i].Fence
		}
	}
	return leases, nil
}

var errDrill = api.Errorf(api.Rejected, "this is a restore drill, which gives no leases")

func (drill) Claim(context.Context, ...api.Claim) ([]api.Lease, error) { return nil, errDrill }
