package state

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func namesRecord(r *api.ResumeConsumer) bool { return !r.Cursor.IsZero() || r.Epoch != 0 }

func validateResume(r *api.ResumeConsumer) error {
	switch {
	case (r.Position == 0) != (r.Epoch == 0):
		return malformed("resume_consumer.position", "and epoch must come together")
	case r.Epoch != 0 && !r.Cursor.IsZero():
		return malformed("resume_consumer.cursor", "does not go with position and epoch")
	case r.From != 0 && (r.SkipTrimmed || namesRecord(r)):
		return malformed("resume_consumer.from", "does not go with skip_trimmed, cursor or position")
	}
	return nil
}

// resumeConsumer fences the worker of each shard that it changes.
func (s *State) resumeConsumer(c *wire.Consumer, r *api.ResumeConsumer, first uint64) (api.CommandResult, error) {
	if valueOr(r.Shard, 0) >= uint32(len(c.Shards)) || namesRecord(r) && r.Shard == nil && len(c.Shards) > 1 {
		return reject("consumer %s has shards 0 to %d, so name one with --shard", c.Name, len(c.Shards)-1)
	}
	resumed := 0
	for i, shard := range c.Shards {
		if r.Shard != nil && *r.Shard != uint32(i) {
			continue
		}
		next, err := s.resumeShard(shard, r, first)
		if err != nil {
			return reject("shard %d %v", i, err)
		}
		if c.Shards[i] = next; next != shard {
			resumed++
		}
	}
	s.setConsumers(s.Consumers().with(c))
	return done("shards of consumer %s that were resumed: %d", c.Name, resumed)
}

// resumeShard returns the same shard if it needs no change.
func (s *State) resumeShard(shard *wire.Shard, r *api.ResumeConsumer, first uint64) (*wire.Shard, error) {
	position := shard.Position
	switch {
	case shard.Stopped && r.From > max(position+1, first):
		return nil, fmt.Errorf("was stopped at position %d, so it could miss the records before %d; resume it before you move it forward", position, r.From)
	case r.From != 0:
		return &wire.Shard{Position: r.From - 1}, nil
	case namesRecord(r) && !shard.Stopped:
		return nil, errors.New("is not stopped; --from moves it")
	case namesRecord(r):
		applied, err := appliedThrough(r, s.Info())
		if err != nil {
			return nil, err
		}
		position = min(position, applied)
	}
	switch {
	case r.SkipTrimmed && position+1 < first:
		return &wire.Shard{Position: first - 1}, nil
	case position+1 < OldestKept(s.Cluster()):
		return nil, fmt.Errorf("has read through position %d, and the log starts at %d; give --skip-trimmed to go on without the records between", position, first)
	case !shard.Stopped:
		return shard, nil
	case !namesRecord(r):
		// The worker may have undone work before the saved cursor, for an epoch of which this log has never heard.
		return nil, errors.New("was stopped by a new epoch, and only its worker knows how far its work stands; " +
			"name the last record that it holds with --cursor, or with --position and --epoch, or have it read again with --from")
	}
	return &wire.Shard{Position: position}, nil
}

// appliedThrough returns the position of the record that a resume names, unless the log may differ up to there.
func appliedThrough(r *api.ResumeConsumer, info api.Info) (uint64, error) {
	applied := cmp.Or(r.Cursor, api.Cursor{Log: info.LogID, Epoch: r.Epoch, Position: r.Position})
	switch _, descends := info.KeptSince(applied.Epoch); {
	case applied.Log != info.LogID:
		return 0, errors.New("cannot go on from a cursor of another log")
	case applied.Epoch == info.Epoch:
		return 0, errors.New("has had no worker in this epoch; name a record that its worker holds from an earlier one, and not the listed cursor")
	case !descends:
		return 0, fmt.Errorf("holds work of epoch %d, from which this log does not descend; undo all of that, and name the last record that remains", applied.Epoch)
	case !info.Keeps(applied):
		return 0, fmt.Errorf("holds work that a new epoch may have undone; undo what follows position %d, and name the last record that remains", info.Rewind(applied).Position)
	}
	return applied.Position, nil
}
