package validator

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/validator/confirm"
)

var errNoLeases = hint.Errorf(api.NoLeader, hint.Election, "this validator is in no cluster that takes writes, so it can give and renew no lease; ask another")

func (v *Service) ListConsumers(ctx context.Context, name string) ([]api.ConsumerStatus, error) {
	s, err := v.gate.Log(ctx)
	if err != nil {
		return nil, err
	}
	end, all := v.End(), s.Consumers()
	if c := all.Named(name); c != nil {
		all = state.Consumers{c}
	} else if name != "" {
		return nil, api.Errorf(api.NotFound, "no consumer is named %q", name)
	}
	return v.describeConsumers(all, end, true), nil
}

func (v *Service) Claim(ctx context.Context, claims ...api.Claim) ([]api.Lease, error) {
	s, err := v.mayLease(ctx)
	if err != nil {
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
		if err := attribute(s, u, c.Token); err != nil {
			return nil, err
		}
		if consumer := s.Consumers().Named(c.Consumer); c.Cursor.IsZero() && int(c.Shard) < len(consumer.GetShards()) {
			passed, err := v.pastOthersTrimmed(consumer, int(c.Shard))
			if saved := consumer.Shards[c.Shard].Position; err != nil {
				return nil, err
			} else if passed > saved {
				u.Position, u.Passed = passed, passed-saved
			}
		}
		// A standby's cursor may be out of date, so it is not judged. Any other's says more than its position does.
		refusal := s.CheckShardUpdate(epoch, u)
		if api.ReasonOf(refusal) != api.ShardHeld {
			refusal = cmp.Or(v.checkOwnCursor(ctx, s, u, c.Cursor), s.CheckFirstClaim(u), state.CheckWorkersEpoch(v.Info(), c),
				refusal, s.CheckOwnTag(u, c.Cursor))
		}
		if api.ReasonOf(refusal) == api.Trimmed && readsArchive && !u.Claim.ReadsArchive {
			refusal = cmp.Or(v.CheckBrokersRead(ctx, c.Consumer), error(errNoBrokerHasKey))
		}
		if updates[i] = u; refusal != nil {
			return nil, refusal
		}
	}
	return v.updateShards(ctx, s, epoch, updates)
}

func (v *Service) Save(ctx context.Context, saves ...api.Save) ([]api.Lease, error) {
	s, err := v.mayLease(ctx)
	if err != nil || len(saves) == 0 {
		return nil, err
	}
	readsArchive := v.archiveServed()
	epoch, updates := saves[0].Epoch, make([]*wire.ShardUpdate, len(saves))
	for i, save := range saves {
		switch {
		case save.Cursor.IsZero():
			return nil, api.ErrBadCursor
		case save.Epoch == 0 || save.Fence == 0 || save.Epoch != epoch:
			return nil, api.FieldErrorf(api.Malformed, "fence", "must be the lease's, and come with its epoch")
		}
		updates[i] = &wire.ShardUpdate{
			Consumer: save.Consumer, Shard: save.Shard, Fence: save.Fence, Position: save.Cursor.Position, Passed: save.Passed,
			Release: save.Release, CutShort: save.CutShort, ReadsArchive: readsArchive,
		}
		updates[i].Note = []byte(save.Note)
		if err := cmp.Or(attribute(s, updates[i], save.Token), s.CheckShardUpdate(epoch, updates[i]),
			save.Cursor.CheckFilter(state.FilterOf(s.Consumers().Named(save.Consumer), save.Shard))); err != nil {
			return nil, err
		}
	}
	for i, save := range saves {
		if err := v.checkCursor(ctx, save.Cursor); err != nil {
			return nil, err
		} else if save.Token != "" { // a Kafka group's coordinator keeps its own count
			updates[i].Passed = v.passedBy(s, updates[i])
		}
	}
	return v.updateShards(ctx, s, epoch, updates)
}

// pastOthersTrimmed is a shard's position, or the one before the log's start if the trims since have taken only other shards' records.
func (v *Service) pastOthersTrimmed(c *wire.Consumer, index int) (uint64, error) {
	position := c.Shards[index].Position
	if position+1 >= v.First() || v.node.State.Level() < record.Level6 {
		return position, nil
	}
	return v.PassTrimmed(api.Shard{Index: uint32(index), Of: uint32(len(c.Shards))}, position)
}

// passedBy is api.ShardStatus.Passed for a worker's save. After a restore, it shows that a quiet shard's last record is as good as its cursor.
func (v *Service) passedBy(s confirm.Log, u *wire.ShardUpdate) uint64 {
	shards := s.Consumers().Named(u.Consumer).GetShards()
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
func (v *Service) mayLease(ctx context.Context) (confirm.Log, error) {
	if err := v.gate.AwaitReadable(ctx); err != nil {
		return confirm.Log{}, err
	} else if v.Info().EpochUnconfirmed {
		return confirm.Log{}, errNoLeases
	}
	return v.gate.Log(ctx)
}

// attribute checks the token of an update's sender, and marks the update so that the log can check it again.
func attribute(s confirm.Log, u *wire.ShardUpdate, bearer string) error {
	if bearer == "" {
		return nil
	}
	token := s.TokenOf(bearer)
	if token == nil {
		return state.ErrNoToken
	}
	u.Token = token.Mark()
	return s.CheckToken(u)
}

// checkOwnCursor tells a worker to undo trimmed records only once this validator has fetched the first of them.
func (v *Service) checkOwnCursor(ctx context.Context, s confirm.Log, u *wire.ShardUpdate, cursor api.Cursor) error {
	verdict := s.CheckUndo(u, v.checkCursor(ctx, cursor))
	undo, _ := errors.AsType[*api.Error](verdict)
	if api.ReasonOf(verdict) != api.WrongEpoch || undo.Cursor.Position >= s.Cluster().GetTrim().GetPosition() {
		return verdict
	}
	_, err := v.FetchArchived(ctx, undo.Cursor.Position+1, api.Filter{}, api.Errorf(api.Repairing, "the archive has just ceased to be served; ask again"))
	return cmp.Or(err, verdict)
}

// checkCursor fails unless the log holds all that was read through a cursor.
func (v *Service) checkCursor(ctx context.Context, cursor api.Cursor) error {
	_, err := service.Start{Cursor: cursor}.History(ctx, v)
	if err == nil && cursor.Position > v.Committed() {
		err = v.Await(ctx, 0)
	}
	if last := v.Committed(); err == nil && cursor.Position > last {
		return api.FieldErrorf(api.Malformed, api.ParamCursor, "is past the log's end, at position %d", last)
	}
	return err
}

func (v *Service) updateShards(ctx context.Context, s confirm.Log, epoch uint64, updates []*wire.ShardUpdate) ([]api.Lease, error) {
	var (
		shards []*wire.Shard
		all    state.Consumers
		end    api.Cursor
	)
	failure, ok := call.Ask(ctx, v.gate.Loop, func(answer func(error)) {
		v.node.UpdateShards(node.ShardRequest{Epoch: epoch, Updates: updates, Done: func(after []*wire.Shard, err error) {
			shards, all, end = after, s.Consumers(), v.End()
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
			Epoch: epoch, Cursor: end.Under(state.FilterOf(all.Named(u.Consumer), u.Shard)).At(shards[i].Position),
		}
		if !u.Release {
			leases[i].Fence = shards[i].Fence
		}
	}
	return leases, nil
}
