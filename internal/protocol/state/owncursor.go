package state

// A current validator makes these checks of a worker's own cursor before it sends a claim on. They are no rules of the log.

import (
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// CheckUndo takes the verdict on a claim's own cursor. A worker answers api.WrongEpoch by undoing its work
// after the error's cursor, so that error becomes a stop unless the worker can then get all that work back.
func (s *State) CheckUndo(u *wire.ShardUpdate, verdict error) error {
	undone, _ := errors.AsType[*api.Error](verdict)
	shard := s.Consumers().Shard(u.Consumer, u.Shard)
	if api.ReasonOf(verdict) != api.WrongEpoch {
		return verdict
	} else if shard == nil {
		return errNoShard(s.Consumers().Named(u.Consumer), u)
	}
	kept := undone.Cursor
	problem := s.Cluster().GetArchive().GetProblem()
	oldest, unknown := OldestServed(s.Cluster(), u.Claim.ReadsArchive && (problem == nil || problem.Reason == string(api.ArchiveUnavailable)))
	if kept.Position+1 < oldest && unknown != nil {
		return unknown
	}
	if kept.Position == 0 { // after which it would begin at the shard's start
		oldest = max(oldest, shard.First)
	}
	if kept.Position+1 >= oldest && (kept.Position > 0 || !startUnknown(shard)) {
		return verdict
	}
	return api.Errorf(api.ConsumerStopped, "a new epoch may have undone the work of shard %d after position %d, but the shard cannot be sure to get all of those records again, "+
		"so nothing was undone; find the highest record of the worker's that this log holds too, undo the work after it, and store as the worker's own cursor "+
		"%s with that record's position as its first number", u.Shard, kept.Position, kept)
}

// CheckFirstClaim refuses a worker that has yet to store a cursor, if nothing says where it is to begin.
func (s *State) CheckFirstClaim(u *wire.ShardUpdate) error {
	shard := s.Consumers().Shard(u.Consumer, u.Shard)
	if !u.Claim.OwnPosition || u.Position != 0 || !startUnknown(shard) {
		return nil
	}
	info := s.Info()
	return api.Errorf(api.ConsumerStopped, "the worker has no cursor, but shard %d is at position %d, and was made before the log kept a shard's start; "+
		"to begin there, store %s as the worker's own cursor, or to read everything run `weir consumer resume %s --shard %d --from 1`",
		u.Shard, shard.Position, api.Cursor{Log: info.LogID, Epoch: info.Epoch, Position: shard.Position}, u.Consumer, u.Shard)
}

// FilterOf picks the records of a consumer's shard.
func FilterOf(c *wire.Consumer, shard uint32) api.Filter {
	return api.Lease{Shard: shard, Shards: uint32(len(c.GetShards()))}.Filter()
}

// CheckOwnTag refuses a cursor of any other filter, except at the shard's start. Even one of a larger
// shard will not do, since the worker of its other part would apply those records again.
func (s *State) CheckOwnTag(u *wire.ShardUpdate, cursor api.Cursor) error {
	all := s.Consumers()
	start := max(all.Shard(u.Consumer, u.Shard).GetFirst(), 1) - 1
	if cursor.Tag == 0 || cursor.Position == 0 || cursor.Position == start || cursor.Tag == FilterOf(all.Named(u.Consumer), u.Shard).Tag() {
		return nil
	}
	return errOtherSharding("it was read for another shard, number of shards or filter", u, start)
}

// startUnknown is true of a shard from below level 5 that may have been made at a later position, or read that far.
func startUnknown(shard *wire.Shard) bool { return shard.GetFirst() == 0 && shard.GetPosition() != 0 }
