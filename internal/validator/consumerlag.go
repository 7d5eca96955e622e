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
	// lagScans bounds the search for a record that has a time.
	lagScans = 4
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
		old = old.next(last, v.node.State.Consumers(), func(position uint64) (time.Time, error) { return v.timeNear(ctx, position) })
		v.lagTimes.Store(old)
	}
}

func (t *lagTimes) next(last uint64, all state.Consumers, timeNear func(position uint64) (time.Time, error)) *lagTimes {
	next := &lagTimes{behind: map[shardName]timedPosition{}}
	next.ends = append(slices.Clone(t.ends[max(0, len(t.ends)-lagSamples):]), timedPosition{last, time.Now()})
	oldest := next.ends[0]
	var moved []shardName
	for _, c := range all {
		for i, shard := range c.Shards {
			if name := (shardName{c.Name, i}); shard.Position < oldest.position {
				// Until a read says more, the record is as old as the first sample that held it.
				if next.behind[name] = cmp.Or(t.behind[name], timedPosition{at: oldest.at}); t.behind[name].position != shard.Position+1 {
					moved = append(moved, name)
				}
			}
		}
	}
	for _, i := range rand.Perm(len(moved))[:min(len(moved), lagReads)] {
		name := moved[i]
		position := all.Named(name.consumer).Shards[name.index].Position + 1
		// After a failure the older time stands, and the next round tries again.
		if at, err := timeNear(position); err == nil {
			if at = cmp.Or(at, next.behind[name].at); at.After(oldest.at) {
				at = oldest.at
			}
			next.behind[name] = timedPosition{position, at}
		}
	}
	return next
}

// timeNear is the time of the first record that has one, from a position or the oldest that is left. It is zero if there is none nearby.
func (v *Service) timeNear(ctx context.Context, position uint64) (at time.Time, err error) {
	if position = max(position, state.OldestKept(v.node.State.Cluster())); position < v.First() && v.archiveBegun() {
		ctx, cancel := context.WithTimeout(ctx, lagEvery/lagReads) // a download goes on, for the next round
		defer cancel()
		return v.history.TimeNear(ctx, position)
	}
	page := api.Page{Next: max(position, v.First())}
	for range lagScans {
		page, err = v.Scan(page.Next, 1, api.Filter{Since: time.UnixMilli(1)}, func(r *api.Record) { at = r.Time.Time })
		if err != nil || !at.IsZero() || page.Next > page.Last {
			break
		}
	}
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
