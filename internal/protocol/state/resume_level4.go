package state

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// resumedAtLevel4 is resumed as release 0.5.0 has it, by which its logs must replay. It can skip records unasked.
func resumedAtLevel4(cluster *wire.Cluster, old *wire.Consumer, r *api.ResumeConsumer) (*wire.Consumer, string, error) {
	live := cluster.Trim.GetPosition() + 1
	return resumeEach(old, r, func(_ int, shard *wire.Shard) (*wire.Shard, error) {
		position := shard.Position
		switch {
		case shard.Stopped && r.From > max(position+1, live):
			return nil, errStoppedBefore(shard, r.From)
		case r.From != 0:
			return &wire.Shard{Position: r.From - 1}, nil
		case namesRecord(r) && !shard.Stopped:
			return nil, errNotStopped
		case namesRecord(r):
			applied, err := appliedThrough(r, InfoOf(cluster), "last")
			if err != nil {
				return nil, err
			}
			position = min(position, applied)
		}
		switch {
		case r.SkipTrimmed && position+1 < live:
			return &wire.Shard{Position: live - 1}, nil
		case position+1 < OldestKept(cluster):
			return nil, errBehindTrim(position, live)
		case !shard.Stopped:
			return shard, nil
		case !namesRecord(r):
			return nil, errNameRecord("last")
		}
		return &wire.Shard{Position: position}, nil
	})
}
