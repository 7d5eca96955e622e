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
	// shardBatchWait is well within a lease, since later renewals wait for the batch.
	shardBatchWait = 2 * time.Second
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

// shardRequests sends the leader one batch at a time.
type shardRequests struct {
	waiting []ShardRequest
	updates int  // among those
	urgent  bool // one of those changes a holder
	sent    *shardBatch
	sentAt  time.Time
}

type shardBatch struct {
	requests []ShardRequest
	term     uint64
}

// UpdateShards takes no credit, so it works in a rush.
func (n *Node) UpdateShards(r ShardRequest) {
	if q := &n.shards; q.updates+len(r.Updates) > api.MaxTotalShards {
		r.Done(nil, errShardsBusy)
	} else {
		q.waiting, q.updates = append(q.waiting, r), q.updates+len(r.Updates)
		q.urgent = q.urgent || slices.ContainsFunc(r.Updates, state.ChangesHolder)
	}
}

func (n *Node) tendShards(now time.Time) {
	q := &n.shards
	if q.sent != nil && (q.sent.term != n.knownLeader().Term || now.Sub(q.sentAt) > shardBatchWait) {
		n.finishShards(q.sent, errShardsUnsure)
	}
	if q.sent != nil || len(q.waiting) == 0 || !q.urgent && now.Sub(q.sentAt) < shardBatchEvery {
		return
	}
	batch, updates := &shardBatch{q.waiting, n.knownLeader().Term}, &wire.ShardUpdates{Epoch: n.State.Cluster().GetEpoch()}
	*q = shardRequests{sent: batch, sentAt: now}
	for i, r := range batch.requests {
		if r.Epoch == updates.Epoch {
			updates.Updates = append(updates.Updates, r.Updates...)
		} else {
			batch.requests[i].Epoch = 0 // so that it fails whichever epoch comes next
		}
	}
	n.Command(&wire.Command{ShardUpdates: updates}, func(_ api.CommandResult, err error) {
		if err != nil {
			n.finishShards(batch, err)
			return
		}
		n.Barrier(shardBatchWait, func(current bool) {
			if !current {
				err = errShardsUnsure
			}
			n.finishShards(batch, err)
		})
	})
}

func (n *Node) finishShards(batch *shardBatch, failure error) {
	if n.shards.sent != batch {
		return // it was given up
	}
	n.shards.sent = nil
	for _, r := range batch.requests {
		shards, err := make([]*wire.Shard, len(r.Updates)), failure
		for i := 0; i < len(shards) && err == nil; i++ {
			shards[i], err = n.State.ShardAfter(r.Epoch, r.Updates[i])
		}
		r.Done(shards, err)
	}
}
