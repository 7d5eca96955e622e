package validator

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	lagEvery = time.Second
	// A shard within lagSamples of the log's end costs no read. Of the others, lagReads are looked up each time.
	lagSamples, lagReads = 30, 8
)

// lagTimes says when the record after each shard's cursor came. It is made
// in the background, so that a status never waits for the disk, and never changes.
type lagTimes struct {
	// ends is the log's last position at recent moments, oldest first.
	ends   []timedPosition
	behind map[shardName]timedPosition
}

type timedPosition struct {
	position uint64
	at       time.Time
}

type shardName struct {
	consumer string
	index    int
}

// TimeLags keeps the lagTimes, until ctx ends.
func (v *Service) TimeLags(ctx context.Context) {
	for old := new(lagTimes); pause.For(ctx, lagEvery); {
		last, _ := v.Applied()
		next := &lagTimes{behind: map[shardName]timedPosition{}}
		next.ends = append(slices.Clone(old.ends[max(0, len(old.ends)-lagSamples):]), timedPosition{last, time.Now()})
		var moved []shardName
		all := v.node.State.Consumers()
		for _, c := range all {
			for i, shard := range c.Shards {
				if name := (shardName{c.Name, i}); shard.Position < next.ends[0].position {
					if next.behind[name] = old.behind[name]; old.behind[name].position != shard.Position+1 {
						moved = append(moved, name)
					}
				}
			}
		}
		for _, i := range rand.Perm(len(moved))[:min(len(moved), lagReads)] {
			name := moved[i]
			position := all.Named(name.consumer).Shards[name.index].Position + 1
			// After a failure the older time stands, and the next round tries again.
			if at, err := v.timeNear(ctx, position); err == nil {
				next.behind[name] = timedPosition{position, cmp.Or(at, old.behind[name].at)}
			}
		}
		v.lagTimes.Store(next)
		old = next
	}
}

// timeNear is the time of a position, or for one that is gone that of the oldest record. It is zero if the record has none.
func (v *Service) timeNear(ctx context.Context, position uint64) (at time.Time, err error) {
	if position = max(position, state.OldestKept(v.node.State.Cluster())); position < v.First() && v.archiveBegun() {
		ctx, cancel := context.WithTimeout(ctx, lagEvery/lagReads) // a download goes on, for the next round
		defer cancel()
		return v.history.TimeNear(ctx, position)
	}
	_, err = v.Scan(max(position, v.First()), 1, api.Filter{}, func(r *api.Record) { at = r.Time.Time })
	return at, err
}

func (t *lagTimes) seconds(name shardName, position uint64) float64 {
	first := slices.IndexFunc(t.ends, func(end timedPosition) bool { return end.position > position })
	if first < 0 {
		return 0
	}
	age := time.Since(t.ends[first].at)
	if read := t.behind[name].at; first == 0 && !read.IsZero() {
		age = max(age, time.Since(read))
	}
	return age.Round(time.Second).Seconds()
}

func (v *Service) describeConsumers(all state.Consumers, end api.Cursor, each bool) []api.ConsumerStatus {
	times, cluster, trim := cmp.Or(v.lagTimes.Load(), new(lagTimes)), v.node.State.Cluster(), uint64(0)
	if oldest, unknown := state.OldestServed(cluster, v.archiveServed()); unknown == nil {
		trim = oldest - 1
	}
	described := make([]api.ConsumerStatus, 0, len(all))
	for _, c := range all {
		sum := api.ConsumerStatus{Name: c.Name, Shards: uint32(len(c.Shards)), HoldRetention: c.HoldRetention, States: map[api.ShardState]int{}}
		for i, shard := range c.Shards {
			one := describeShard(shard, end, trim)
			if state.LacksKey(cluster, shard) {
				one = describeShard(shard, end, cluster.Trim.GetPosition())
			}
			if one.State == api.ShardTrimmed {
				if passed, _ := v.pastOthersTrimmed(c, i); passed > shard.Position { // as its next claim will find
					one = describeShard(shard, end, 0)
				}
			}
			one.LagSeconds = times.seconds(shardName{c.Name, i}, shard.Position)
			sum.States[one.State]++
			if sum.Lag, sum.LagSeconds = max(sum.Lag, one.Lag), max(sum.LagSeconds, one.LagSeconds); each {
				sum.Each = append(sum.Each, one)
			}
		}
		described = append(described, sum)
	}
	return described
}

func describeShard(shard *wire.Shard, end api.Cursor, trim uint64) api.ShardStatus {
	status := api.ShardStatus{
		State: api.ShardWorking, Worker: shard.Worker, Cursor: end.At(shard.Position),
		Lag: end.Position - min(end.Position, shard.Position), Passed: shard.Passed, Note: string(shard.Note),
		Moved: state.LastMove(shard), Untouched: shard.Untouched,
	}
	switch {
	case shard.Stopped:
		status.State = api.ShardStopped
	case shard.Position < trim:
		status.State = api.ShardTrimmed
	case shard.Fence == 0:
		status.State = api.ShardIdle
	}
	return status
}
