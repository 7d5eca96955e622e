package leader

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	shardEntryEvery = 50 * time.Millisecond
	expireEvery     = 250 * time.Millisecond
	// longestRest between two entries leaves a worker most of its lease.
	longestRest = api.LeaseTime / 5
	// maxQueuedUpdates leaves room for a repeat of each shard's update.
	maxQueuedUpdates = 2 * api.MaxTotalShards
)

// leases puts all validators' updates of shards into one entry at a time, and ends the leases that are not
// renewed. Its clock decides only when a standby gets its turn: the log's order decides who holds a shard.
type leases struct {
	queued []*wire.ShardUpdate
	urgent bool // one of those changes a holder
	// waiting are the requests of those updates, and proposed those of the entry at index.
	waiting, proposed     []command
	index                 uint64
	proposedAt, expiredAt time.Time
	// Until paidAt, the last entry has had more than its part of the disks.
	paidAt time.Time
	// renewed has the leases that were in force at expiredAt, or have been renewed since.
	renewed map[leaseKey]time.Time
}

type leaseKey struct {
	consumer string
	shard    uint32
	fence    uint64
}

// renew is also for saves that have waited for the disks, since their workers could send no other meanwhile.
func (ls *leases) renew(now time.Time, updates ...*wire.ShardUpdate) {
	for _, u := range updates {
		if ls.renewed != nil {
			ls.renewed[leaseKey{u.Consumer, u.Shard, u.Fence}] = now
		}
	}
}

// onShardUpdates answers once the updates have had whatever effect they can. The sender reads that from its own state.
func (l *Leader) onShardUpdates(now time.Time, c command) {
	ls, s, batch := &l.leases, l.options.State, c.stored.ShardUpdates
	if l.sequencer == nil || len(ls.queued)+len(batch.Updates) > maxQueuedUpdates { // with no sequencer, the state may be old
		l.refuse(c, errTooMany)
		return
	}
	before := len(ls.queued)
	for _, u := range batch.Updates {
		if s.CheckShardUpdate(batch.Epoch, u) != nil {
			continue
		}
		ls.renew(now, u)
		if !s.Consumers().OnlyRenews(u) {
			ls.queued, ls.urgent = append(ls.queued, u), ls.urgent || state.ChangesHolder(u)
		}
	}
	if len(ls.queued) == before {
		l.answer(c, api.CommandResult{}, nil)
	} else {
		ls.waiting = append(ls.waiting, c)
	}
}

func (l *Leader) proposeShardUpdates(now time.Time) {
	ls := &l.leases
	if ls.index != 0 || l.handover.asked() || l.promoting && now.Before(l.commandsPauseEnds) || !ls.urgent && now.Sub(ls.proposedAt) < shardEntryEvery {
		return
	}
	if now.Before(ls.paidAt) {
		return
	}
	updates := ls.queued
	if now.Sub(ls.expiredAt) >= expireEvery {
		ls.renew(now, updates...)
		updates = slices.Concat(updates, l.expireLeases(now))
	}
	if len(updates) == 0 {
		return
	}
	ls.proposedAt, ls.urgent = now, false
	entry := &wire.Command{ShardUpdates: &wire.ShardUpdates{Epoch: l.options.State.Cluster().Epoch, Updates: updates}}
	if index, ok := l.propose(entry); ok {
		ls.paidAt = now.Add(min(l.sequencer.RestAfter(proto.Size(entry)), longestRest))
		ls.index, ls.proposed, ls.waiting, ls.queued = index, ls.waiting, nil, nil
	}
}

// expireLeases gives a lease that it sees for the first time, as a new leader does, its whole length.
func (l *Leader) expireLeases(now time.Time) (releases []*wire.ShardUpdate) {
	ls := &l.leases
	renewed := make(map[leaseKey]time.Time, len(ls.renewed))
	for _, c := range l.options.State.Consumers() {
		for i, shard := range c.Shards {
			if shard.Fence == 0 {
				continue
			}
			key := leaseKey{c.Name, uint32(i), shard.Fence}
			at, known := ls.renewed[key]
			if !known {
				at = now
			}
			if renewed[key] = at; now.Sub(at) > api.LeaseTime {
				releases = append(releases, &wire.ShardUpdate{
					Consumer: c.Name, Shard: key.shard, Fence: shard.Fence, Position: shard.Position, Passed: shard.Passed, Note: shard.Note, Release: true, CutShort: true,
				})
			}
		}
	}
	ls.renewed, ls.expiredAt = renewed, now
	return releases
}

func (l *Leader) answerShardUpdates(applied record.Mark) {
	if ls := &l.leases; ls.index == applied.Index && l.term == applied.Term {
		for _, c := range ls.proposed {
			ls.renew(l.decidedAt, c.stored.ShardUpdates.Updates...)
			l.answer(c, api.CommandResult{}, nil)
		}
		ls.index, ls.proposed = 0, nil
	}
}
