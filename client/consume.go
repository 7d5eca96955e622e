package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

// claimEvery is how often a standby asks for its shard.
const claimEvery = 500 * time.Millisecond

// ErrFenced is for a Worker's Apply to return when its store shows the work of another. Consume then claims the shard anew.
var ErrFenced = api.Errorf(api.Fenced, "another worker has had the shard")

// Worker does the work of one shard of a consumer. Only Consumer, Shard and Apply are needed.
type Worker struct {
	Consumer string
	Shard    uint32
	// Name shows in `weir consumer list`, and is random if empty. Two running workers
	// must not share one. A worker that restarts under its name need not wait for its old lease.
	Name string

	// Apply takes the records after lease.Cursor, through page.Cursor. There may be none.
	// The page counts as done if it returns nil before its own context has ended, and otherwise comes again. That context
	// ends with the lease, once no save has been answered for five seconds, or a second after Consume's.
	// One that finishes records one by one calls Done after each, so that those do not come again with the rest.
	Apply func(ctx context.Context, lease api.Lease, page api.Page) error

	// Cursor is for a worker that stores page.Cursor in one transaction with its work, and so applies each record exactly
	// once. It returns the stored cursor, of which zero is the shard's start: where it was added, or last moved by an operator.
	// Without it, the worker goes on from the cursor that the cluster has saved, and may get the last second's records again.
	//
	// No lease can stop a transaction that is under way. So Apply and Undo must return ErrFenced,
	// and change nothing, unless the stored cursor is still the one that this worker last read or wrote.
	Cursor func(ctx context.Context) (api.Cursor, error)
	// Undo takes back the work after kept, and stores that cursor.
	// Without it, Consume returns an *EpochError when an epoch has undone records that were applied.
	Undo func(ctx context.Context, kept api.Cursor) error

	// Epoch is for a worker with no Cursor, and is by default the first. After a restore or a forced recovery, set it to the
	// new epoch before you undo any work. The worker then stops if the restore is given up, of which the old log may know nothing.
	Epoch uint64

	// OnStandby, if set, hears each time that another worker holds the shard.
	OnStandby func(error)
}

// Consume waits until the worker gets its shard, applies its records in order, and saves its cursor each
// second. If it loses the shard, it stands by again. It outlasts any outage, and returns only an error that
// needs the caller: the context's, a callback's, an *EpochError, or one such as api.Trimmed or api.ConsumerStopped.
func (c *Client) Consume(ctx context.Context, w Worker) error {
	if w.Apply == nil {
		return errors.New("the worker has no Apply")
	}
	claim := api.Claim{Consumer: w.Consumer, Shard: w.Shard, Epoch: w.Epoch, Worker: cmp.Or(w.Name, randomWorkerName())}
	var lacked *uint64 // the position from which the last round found records missing
	for {
		if w.Cursor != nil {
			stored, err := w.Cursor(ctx)
			if err != nil {
				return err
			}
			claim.Cursor = cmp.Or(stored, api.Cursor{Log: c.log, Epoch: api.FirstEpoch})
		}
		asked := time.Now()
		lease, err := c.Claim(ctx, claim)
		switch lost, undone := errors.AsType[*EpochError](err); {
		case err == nil:
			err = c.work(ctx, &w, lease, asked)
		case undone && w.Undo != nil:
			err = w.Undo(ctx, lost.Resume)
		case HasReason(err, api.ShardHeld):
			if w.OnStandby != nil {
				w.OnStandby(err)
			}
			err = nil
		case !permanent(err):
			err = nil
		}
		// Another worker may have had those records while this one was held up, so that takes a second round from the same place.
		from := cmp.Or(lease.Cursor, claim.Cursor).Position
		if (HasReason(err, api.Trimmed) || HasReason(err, api.ConsumerStopped)) && (lacked == nil || *lacked != from) {
			lacked = &from
		} else if lacked = nil; err != nil && !HasReason(err, api.Fenced) {
			return err
		}
		if !pause.For(ctx, claimEvery) {
			return context.Cause(ctx)
		}
	}
}

func randomWorkerName() string {
	const randomLetters = 8
	suffix := "-" + rand.Text()[:randomLetters]
	if host, err := os.Hostname(); err == nil && api.ValidName(host+suffix) {
		return host + suffix
	}
	return "worker" + suffix
}
