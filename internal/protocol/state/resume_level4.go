package state

import (
	"slices"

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

// resumeForLevel4 converts a resume for a log at that level, and refuses one that would there do what it does not at level 5.
func (s *State) resumeForLevel4(r api.ResumeConsumer, readsArchive bool) (*api.Command, error) {
	if cluster, old := s.Cluster(), s.Consumers().Named(r.Name); old != nil {
		// The log answers a resume that it rejects, which may be the repeat of one that has run.
		if then, _, rejection := resumedAtLevel4(cluster, old, &r); rejection == nil {
			now, _, err := resumed(cluster, old, &r, readsArchive, 0)
			if err != nil {
				return nil, err
			}
			if !slices.EqualFunc(then.Shards, now.Shards, func(a, b *wire.Shard) bool { return a.Position == b.Position }) {
				return nil, api.Errorf(api.Rejected, "until the upgrade to level 5 is finished, that would skip records which can still be read; "+
					"finish it, or move each shard with --shard and --from")
			}
		}
	}
	r.SkipUnread = false // which that level implies, and release 0.5.0 cannot read
	return &api.Command{ResumeConsumer: &r}, nil
}
