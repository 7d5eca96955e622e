package node

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	shardBatchEvery = 50 * time.Millisecond
	// shardBatchWait is how long a batch holds the next back, which is well within a lease.
	shardBatchWait = 2 * time.Second
	// syncsToApply is how many a validator may need before it has applied what the leader has.
	syncsToApply = 3
)

var (
	errShardsBusy   = hint.Errorf(api.OverCapacity, hint.Moment, "too many claims and saves wait at this validator")
	errShardsUnsure = hint.Errorf(api.TimedOut, hint.Election, "the claim or save may or may not take effect; it is safe to repeat")
)

// ShardRequest is claims or saves of one epoch, which go into the same entry.
type ShardRequest struct {
	Epoch   uint64
	Updates []*wire.ShardUpdate
	// Done gets each update's shard, or else the first error.
	Done func([]*wire.Shard, error)
}

// shardRequests keeps apart the saves that only renew a lease, so that they wait for no disk.
type shardRequests struct{ changes, renewals shardQueue }

// shardQueue sends the leader one batch at a time, unless that is slow.
type shardQueue struct {
	waiting []ShardRequest
	updates int  // among those
	urgent  bool // one of those changes a holder
	sent    []*shardBatch
	sentAt  time.Time
}

type shardBatch struct {
	requests []ShardRequest
	term     uint64
	sentAt   time.Time
}

// UpdateShards takes no credit, so it works in a rush.
func (n *Node) UpdateShards(r ShardRequest) {
	q := &n.shards.renewals
	if slices.ContainsFunc(r.Updates, func(u *wire.ShardUpdate) bool { return !n.State.Consumers().OnlyRenews(u) }) {
		q = &n.shards.changes
	}
	if q.updates+len(r.Updates) > api.MaxTotalShards {
		r.Done(nil, errShardsBusy)
	} else {
		q.waiting, q.updates = append(q.waiting, r), q.updates+len(r.Updates)
		q.urgent = q.urgent || slices.ContainsFunc(r.Updates, state.ChangesHolder)
	}
}

func (n *Node) tendShards(now time.Time) {
	n.tendShardQueue(now, &n.shards.renewals)
	n.tendShardQueue(now, &n.shards.changes)
}

// mayBeAnswered reports whether a batch's term and link still stand. How long the disks take then does not matter.
func (n *Node) mayBeAnswered(now time.Time, batch *shardBatch) bool {
	leader := n.knownLeader()
	p := n.peers.Named(leader.Name)
	return leader.Term == batch.term && (leader.Name == n.options.Name || n.peers.Reachable(now, p) && !p.LinkedAt.After(batch.sentAt))
}

func (n *Node) tendShardQueue(now time.Time, q *shardQueue) {
	for len(q.sent) > 0 && !n.mayBeAnswered(now, q.sent[0]) {
		n.finishShards(q, q.sent[0], errShardsUnsure)
	}
	since := now.Sub(q.sentAt)
	if len(q.waiting) == 0 || len(q.sent) > 0 && since <= shardBatchWait || !q.urgent && since < shardBatchEvery {
		return
	}
	batch, updates := &shardBatch{q.waiting, n.knownLeader().Term, now}, &wire.ShardUpdates{Epoch: n.State.Cluster().GetEpoch()}
	*q = shardQueue{sent: append(q.sent, batch), sentAt: now}
	for i, r := range batch.requests {
		if r.Epoch == updates.Epoch {
			updates.Updates = append(updates.Updates, r.Updates...)
		} else {
			batch.requests[i].Epoch = 0 // so that it fails whichever epoch comes next
		}
	}
	n.Command(&wire.Command{ShardUpdates: updates}, func(_ api.CommandResult, err error) {
		if err != nil {
			n.finishShards(q, batch, err)
			return
		}
		n.Barrier(shardBatchWait+syncsToApply*n.writer.Delay(), func(current bool) {
			if !current {
				err = errShardsUnsure
			}
			n.finishShards(q, batch, err)
		})
	})
}

func (n *Node) finishShards(q *shardQueue, batch *shardBatch, failure error) {
	at := slices.Index(q.sent, batch)
	if at < 0 {
		return // it was given up
	}
	q.sent = slices.Delete(q.sent, at, at+1)
	for _, r := range batch.requests {
		shards, err := make([]*wire.Shard, len(r.Updates)), failure
		for i := 0; i < len(shards) && err == nil; i++ {
			shards[i], err = n.State.ShardAfter(r.Epoch, r.Updates[i])
		}
		r.Done(shards, err)
	}
}
