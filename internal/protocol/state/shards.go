package state

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// selfMadePart leaves half of the limits to operators, however many consumers make themselves.
const selfMadePart = 2

// ErrFenced answers a save under a lease that has ended.
var ErrFenced = api.Errorf(api.Fenced, "this lease has ended, and another worker may have the shard; claim it again")

// InShard reports whether the gateway of a number is.
func InShard(gateway uint32, shard api.Shard) bool {
	return shard.Of == 0 || ShardOf(gateway, shard.Of) == shard.Index
}

// ShardOf says which of so many shards has the gateway of a number.
func ShardOf(gateway, shards uint32) uint32 { return (gateway - 1) % shards }

// CheckShardUpdate returns why an update of an epoch would change nothing, or nil. Any goroutine may call it.
func (s *State) CheckShardUpdate(epoch uint64, u *wire.ShardUpdate) error {
	return s.Consumers().check(s.Cluster(), epoch, u)
}

func (all Consumers) check(cluster *wire.Cluster, epoch uint64, u *wire.ShardUpdate) error {
	c, shard := all.Named(u.Consumer), all.Shard(u.Consumer, u.Shard)
	switch refusal := all.checkToken(cluster, u); {
	case refusal != nil:
		return refusal
	case isRemark(u) && (epoch != cluster.GetEpoch() || shard == nil):
		return ErrFenced
	case isRemark(u):
		return nil
	case u.Claim == nil && (epoch != cluster.GetEpoch() || u.Fence == 0 || u.Fence != shard.GetFence()):
		return ErrFenced
	case u.Claim == nil:
		return nil
	case epoch != cluster.GetEpoch():
		return hint.Errorf(api.CatchingUp, hint.Moment, "a new epoch has just begun")
	case c == nil && all.mayCreate(cluster, u):
		_, unknown := storedStart(cluster, u)
		return unknown
	case shard == nil:
		return errNoShard(c, u)
	case shard.Fence != 0 && shard.Worker != u.Claim.Worker:
		return errHeld(shard)
	case shard.Stopped && !u.Claim.OwnPosition:
		return api.Errorf(api.ConsumerStopped, "a new epoch may have undone records that shard %d has applied; claim it with the worker's own cursor, "+
			"or see `weir consumer resume --help`", u.Shard)
	}
	return cmp.Or(checkResharded(shard, u), checkMoved(cluster, shard, u), checkStart(cluster, shard, u))
}

// claimedPosition is the one after which a claim has its shard go on.
func claimedPosition(cluster *wire.Cluster, shard *wire.Shard, u *wire.ShardUpdate) uint64 {
	switch {
	case !u.Claim.OwnPosition && cluster.Level() >= record.Level6 && u.Position-u.Passed <= shard.Position: // the trims since took only others' records
		return max(shard.Position, u.Position)
	case !u.Claim.OwnPosition:
		return shard.Position
	case u.Position == 0: // the worker has done nothing yet
		return max(shard.First, 1) - 1
	}
	return u.Position
}

// checkMoved refuses a worker's own cursor that would undo an operator's move.
func checkMoved(cluster *wire.Cluster, shard *wire.Shard, u *wire.ShardUpdate) error {
	next := u.Position + 1
	if shard.MovedTo == 0 || !u.Claim.OwnPosition || u.Position == 0 || next == shard.MovedTo || next < shard.MovedTo && !shard.MovedPastUnread {
		return nil
	}
	cursor := api.Cursor{Log: api.LogID(cluster.LogId), Epoch: cluster.Epoch, Position: shard.MovedTo - 1}
	failure := api.Errorf(api.ConsumerStopped, "an operator has moved shard %d to go on at position %d, but the worker's own cursor goes on at %d; "+
		"undo any work after position %d and store %s as that cursor, or take the move back with `weir consumer resume %s --shard %d --from %d --skip-unread`",
		u.Shard, shard.MovedTo, next, cursor.Position, cursor, u.Consumer, u.Shard, next)
	failure.Cursor = cursor
	return failure
}

// checkStart refuses a claim whose next record is not served.
func checkStart(cluster *wire.Cluster, shard *wire.Shard, u *wire.ShardUpdate) error {
	position := claimedPosition(cluster, shard, u)
	oldest, unknown := OldestServed(cluster, u.Claim.ReadsArchive)
	if position+1 >= oldest {
		return nil
	} else if unknown != nil {
		return unknown
	}
	cursor := api.Cursor{Log: api.LogID(cluster.LogId), Epoch: cluster.Epoch, Position: oldest - 1}
	skip := fmt.Sprintf("with `weir consumer resume %s --skip-trimmed`", u.Consumer)
	if u.Claim.OwnPosition {
		skip = fmt.Sprintf("by storing %s as the worker's own cursor", cursor)
	}
	failure := api.Errorf(api.Trimmed, "shard %d has read through position %d, and the log now starts at %d; read the records between from a validator that has the archive's key, "+
		"or give them up %s", u.Shard, position, oldest, skip)
	failure.FirstPosition, failure.Cursor = oldest, cursor
	return failure
}

// mayCreate holds only until an epoch may have lost writes. Later, the name could be that of a consumer which was undone, and must stop.
func (all Consumers) mayCreate(cluster *wire.Cluster, u *wire.ShardUpdate) bool {
	shards := u.Claim.CreateShards
	return u.Shard < shards && shards <= api.MaxShards && neverLost(cluster) && cluster.Level() >= record.Level4 && all.fit(shards, selfMadePart)
}

func startOfSelfMade(cluster *wire.Cluster, u *wire.ShardUpdate) (uint64, error) {
	oldest, unknown := OldestServed(cluster, u.Claim.ReadsArchive)
	return min(oldest, cmp.Or(u.Claim.CreateFrom, oldest)), unknown
}

// storedStart is startOfSelfMade by the rule of the log's level.
func storedStart(cluster *wire.Cluster, u *wire.ShardUpdate) (uint64, error) {
	if cluster.Level() < record.Level5 {
		return OldestServed(cluster, false)
	}
	return startOfSelfMade(cluster, u)
}

func errNoShard(c *wire.Consumer, u *wire.ShardUpdate) error {
	if c == nil {
		return api.Errorf(api.NotFound, "no consumer is named %q; an administrator makes one with `weir consumer add`", u.Consumer)
	}
	return api.Errorf(api.NotFound, "consumer %s has shards 0 to %d", c.Name, len(c.Shards)-1)
}

func errHeld(shard *wire.Shard) error {
	return hint.Errorf(api.ShardHeld, hint.Election, "worker %q holds the shard", shard.GetWorker())
}

// ShardAfter returns what an update has made of its shard, or why it has not. The state
// must include the update's entry, if it got one.
func (s *State) ShardAfter(epoch uint64, u *wire.ShardUpdate) (*wire.Shard, error) {
	shard := s.Consumers().Shard(u.Consumer, u.Shard)
	if shard != nil && epoch == s.Cluster().Epoch {
		claimed := u.Claim != nil && shard.Worker == u.Claim.Worker && shard.Nonce == u.Claim.Nonce
		if claimed || u.Release && shard.Fence != u.Fence && shard.Position == u.Position {
			return shard, nil
		}
	}
	err := s.CheckShardUpdate(epoch, u)
	if err == nil && u.Claim != nil { // a rival won, and has left since
		err = errHeld(shard)
	}
	return shard, err
}

// OnlyRenews reports whether a valid update leaves its shard as it is, and so needs no entry.
func (all Consumers) OnlyRenews(u *wire.ShardUpdate) bool {
	shard := all.Shard(u.Consumer, u.Shard)
	return u.Claim == nil && !isRemark(u) && !u.Release && !shard.GetOpenLease() && u.Position == shard.GetPosition() && bytes.Equal(u.Note, shard.GetNote())
}

// ChangesHolder reports whether an update begins or ends a lease. A worker waits for those, so they are not held back to fill an entry.
func ChangesHolder(u *wire.ShardUpdate) bool { return u.Claim != nil || u.Release }

func (s *State) updateShards(batch *wire.ShardUpdates) {
	cluster, before := s.Cluster(), s.Consumers()
	all := before
	for _, u := range batch.Updates {
		if all.check(cluster, batch.Epoch, u) != nil {
			continue
		}
		if c := all.Named(u.Consumer); c == nil {
			first, _ := storedStart(cluster, u) // which check has found to be known
			c = newConsumer(cluster, u.Consumer, u.Claim.CreateShards, first)
			for _, shard := range c.Shards {
				shard.Untouched = cluster.Level() >= record.Level5
			}
			if token, counts := senderOf(cluster, u); counts {
				c.Tokens = []string{token.Name}
			}
			if all = all.with(c); u.Claim.CreateFrom != 0 && cluster.Level() >= record.Level5 && all.check(cluster, batch.Epoch, u) != nil {
				continue // it starts behind a trim
			}
		} else if c == before.Named(u.Consumer) {
			all = all.with(copyOfConsumer(c))
		}
		adoptSender(cluster, all.Named(u.Consumer), u)
		shards := all.Named(u.Consumer).Shards
		shards[u.Shard] = updated(cluster, shards[u.Shard], u, s.index)
	}
	s.setConsumers(all)
}

// mayGoBack judges a save that is behind the cursor. A worker's has only come late, as from a validator that hung. A Kafka group
// may seek, but only its first commit may be of a record that is not served.
func mayGoBack(cluster *wire.Cluster, shard *wire.Shard, u *wire.ShardUpdate) bool {
	if cluster.Level() >= record.Level6 && !HeldByKafka(cluster, shard) {
		return false
	}
	served, _ := OldestServed(cluster, u.ReadsArchive && cluster.Level() >= record.Level5)
	return shard.Untouched || u.Position >= served-1
}

func updated(cluster *wire.Cluster, old *wire.Shard, u *wire.ShardUpdate, index uint64) *wire.Shard {
	if isRemark(u) {
		return remarked(old, u)
	}
	next := &wire.Shard{Position: old.Position, Passed: old.Passed, First: old.First, Note: old.Note, Resharded: old.Resharded && !u.Claim.GetOwnPosition()}
	if u.Claim.GetOwnPosition() {
		next.Position, next.Passed, next.Note = claimedPosition(cluster, old, u), u.Passed, nil
	} else if u.Claim != nil {
		next.Position = claimedPosition(cluster, old, u)
		next.Passed += next.Position - old.Position
	} else if u.Position >= old.Position || mayGoBack(cluster, old, u) {
		if next.Position, next.Passed = u.Position, u.Passed; cluster.Level() >= record.Level5 {
			next.Note = u.Note
		}
	}
	if next.Position-next.Passed == old.Position-old.Passed {
		next.Moved, next.Heeded, next.Untouched = old.Moved, old.Heeded, old.Untouched
	} else if cluster.Level() >= record.Level6 { // a Kafka client from before the move stays shut out
		next.Moved = LastMove(old)
	}
	next.LackedKey = old.LackedKey && u.Claim == nil && HeldByKafka(cluster, old)
	if u.Claim != nil {
		next.Fence, next.Worker, next.Nonce = index, u.Claim.Worker, u.Claim.Nonce
	} else if !u.Release {
		next.Fence, next.Worker, next.Nonce = old.Fence, old.Worker, old.Nonce
	} else {
		next.GroupMayRun = u.CutShort && cluster.Level() >= record.Level5 && HeldByKafka(cluster, old)
	}
	return next
}
