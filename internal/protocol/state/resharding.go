package state

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func (s *State) noteRemovedConsumer(c *wire.Consumer) {
	if s.Level() < record.Level5 {
		return
	}
	draft, gone := s.draft(), &wire.PastConsumer{Name: c.Name, Shards: uint32(len(c.Shards))}
	past := slices.DeleteFunc(draft.PastConsumers, func(p *wire.PastConsumer) bool { return p.Name == gone.Name && p.Shards == gone.Shards })
	draft.PastConsumers = append(past[max(0, len(past)+1-api.MaxConsumers):], gone)
	s.cluster.Store(draft)
}

func hadOtherShards(cluster *wire.Cluster, name string, shards uint32) bool {
	return slices.ContainsFunc(cluster.PastConsumers, func(p *wire.PastConsumer) bool { return p.Name == name && p.Shards != shards })
}

// checkResharded refuses a cursor that can only be from another sharding, even if it has no tag to say so.
func checkResharded(shard *wire.Shard, u *wire.ShardUpdate) error {
	if !shard.Resharded || !u.Claim.OwnPosition || u.Position == 0 || u.Position == shard.Position {
		return nil
	}
	return errOtherSharding("the consumer once had another number of shards", u, shard.Position)
}

func errOtherSharding(why string, u *wire.ShardUpdate, start uint64) error {
	return api.Errorf(api.ConsumerStopped, "%s, so the worker's cursor at position %d says nothing of shard %d, which starts after %d; "+
		"undo the work after that position and empty the cursor, or if every old shard ended at the cursor, run `weir consumer resume %s --from %d --skip-unread`",
		why, u.Position, u.Shard, start, u.Consumer, u.Position+1)
}
