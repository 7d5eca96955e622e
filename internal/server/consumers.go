package server

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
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
	readsArchive, brokersRead := v.archiveServed(), v.brokersReadArchive()
	epoch, updates := v.Info().Epoch, make([]*wire.ShardUpdate, len(claims))
	for i, c := range claims {
		switch {
		case !api.ValidName(c.Consumer):
			return nil, api.FieldErrorf(api.Malformed, "consumer", "must be %s", api.NameRule)
		case !api.ValidName(c.Worker):
			return nil, api.FieldErrorf(api.Malformed, "worker", "must be %s", api.NameRule)
		}
		u := &wire.ShardUpdate{Consumer: c.Consumer, Shard: c.Shard, Position: c.Cursor.Position, Claim: &wire.ShardClaim{
			Worker: c.Worker, Nonce: rand.Uint32(), OwnPosition: !c.Cursor.IsZero(), CreateShards: c.CreateShards, CreateFrom: c.CreateFrom,
			ReadsArchive: readsArchive && (c.CreateShards == 0 || brokersRead),
		}}
		if err := v.attribute(u, c.Token); err != nil {
			return nil, err
		}
		// A standby's cursor may be out of date, so it is not judged. Any other's says more than its position does.
		refusal := v.node.State.CheckShardUpdate(epoch, u)
		if api.ReasonOf(refusal) != api.ShardHeld {
			refusal = cmp.Or(v.checkOwnCursor(ctx, u, c.Cursor), v.node.State.CheckFirstClaim(u), refusal, v.node.State.PlaceSelfMade(u))
		}
		if api.ReasonOf(refusal) == api.Trimmed && readsArchive && !u.Claim.ReadsArchive {
			refusal = cmp.Or(v.CheckBrokersRead(ctx, c.Consumer), v.checkKafkaStartKnown(), error(errNoBrokerHasKey))
		}
		if refusal == nil && i == 0 && v.node.State.Consumers().Named(c.Consumer) == nil {
			refusal = v.checkKafkaStartKnown()
		}
		if updates[i] = u; refusal != nil {
			return nil, refusal
		}
	}
	return v.updateShards(ctx, epoch, updates)
}

func (v *validator) Save(ctx context.Context, saves ...api.Save) ([]api.Lease, error) {
	if err := v.mayLease(ctx); err != nil || len(saves) == 0 {
		return nil, err
	}
	readsArchive := v.archiveServed()
	epoch, updates := saves[0].Epoch, make([]*wire.ShardUpdate, len(saves))
	for i, s := range saves {
		switch {
		case s.Cursor.IsZero():
			return nil, api.ErrBadCursor
		case s.Epoch == 0 || s.Fence == 0 || s.Epoch != epoch:
			return nil, api.FieldErrorf(api.Malformed, "fence", "must be the lease's, and come with its epoch")
		}
		updates[i] = &wire.ShardUpdate{
			Consumer: s.Consumer, Shard: s.Shard, Fence: s.Fence, Position: s.Cursor.Position, Passed: s.Passed,
			Release: s.Release, CutShort: s.CutShort, ReadsArchive: readsArchive,
		}
		if v.node.State.Level() >= record.Level5 { // or else each renewal would pass for a change
			updates[i].Note = []byte(s.Note)
		}
		if err := cmp.Or(v.attribute(updates[i], s.Token), v.node.State.CheckShardUpdate(epoch, updates[i])); err != nil {
			return nil, err
		}
	}
	for i, s := range saves {
		if err := v.checkCursor(ctx, s.Cursor); err != nil {
			return nil, err
		} else if s.Token != "" { // a Kafka group's coordinator keeps its own count
			updates[i].Passed = v.passedBy(updates[i])
		}
	}
	return v.updateShards(ctx, epoch, updates)
}

// passedBy is api.ShardStatus.Passed for a worker's save. After a restore, it shows that a quiet shard's last record is as good as its cursor.
func (v *validator) passedBy(u *wire.ShardUpdate) uint64 {
	shards := v.node.State.Consumers().Named(u.Consumer).GetShards()
	if int(u.Shard) >= len(shards) {
		return 0
	}
	quietAfter := v.QuietAfter(api.Shard{Index: u.Shard, Of: uint32(len(shards))}, u.Position)
	if old := shards[u.Shard]; quietAfter <= old.Position {
		quietAfter = min(quietAfter, old.Position-old.Passed)
	}
	return u.Position - quietAfter
}

// mayLease passes a barrier, since a validator that is behind may know neither who holds a shard nor that a token is gone.
func (v *validator) mayLease(ctx context.Context) error {
	v.awaitRecall(ctx)
	if v.mayRead() == nil && v.Info().EpochUnconfirmed {
		return errNoLeases
	}
	return v.Await(ctx, 0)
}

// attribute checks the token of an update's sender, and marks the update so that the log can check it again.
func (v *validator) attribute(u *wire.ShardUpdate, bearer string) error {
	if bearer == "" {
		return nil
	}
	token := v.node.State.TokenOf(bearer)
	if err := state.MayWork(token, v.node.State.Consumers().Named(u.Consumer)); err != nil {
		return err
	}
	u.Token = token.Mark()
	return nil
}

// checkOwnCursor tells a worker to undo trimmed records only once this validator has fetched the first of them.
func (v *validator) checkOwnCursor(ctx context.Context, u *wire.ShardUpdate, cursor api.Cursor) error {
	verdict := v.node.State.CheckUndo(u, v.checkCursor(ctx, cursor))
	undo, _ := errors.AsType[*api.Error](verdict)
	if api.ReasonOf(verdict) != api.WrongEpoch || undo.Cursor.Position >= v.node.State.Cluster().GetTrim().GetPosition() {
		return verdict
	}
	_, err := v.FetchArchived(ctx, undo.Cursor.Position+1, api.Filter{}, api.Errorf(api.Repairing, "the archive has just ceased to be served; ask again"))
	return cmp.Or(err, verdict)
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
