package outbox

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// With a deadline, no transfer may wait for another. Each batch gets a call of its own as it comes, and
// the client gives the gateway's share to the newest, and has the log expire those that it could not send.

const (
	// timedBytes bounds the payloads in those calls. Each transfer counts as timedRowBytes more, and each call as timedCallBytes.
	timedBytes, timedRowBytes, timedCallBytes = 256 << 20, 1 << 10, 8 << 10
)

// errNextPass ends a pass and its calls, so that the next goes back for some, or sends in the other way.
var errNextPass = errors.New("the next pass must take over")

// ordered reports whether transfers must commit in the order of their acceptance.
func (s *sender) ordered() bool { return !s.cfg.Unordered && s.gateway.Deadline() == 0 }

// expired is true of a row that callers see as Expired.
func (r record) expired() bool {
	return r.state() == Cancelled && !r.key().inherited() && r.has(uncomparedBit)
}

// sendTimed is send for a gateway that has a deadline. What it holds at its end stays waiting, for the next pass.
func (p *pass) sendTimed(ctx context.Context) error {
	defer close(p.verdicts)
	calls, ctx := errgroup.WithContext(ctx)
	calls.Go(func() error {
		var (
			room   = semaphore.NewWeighted(timedBytes)
			open   atomic.Int64
			asking atomic.Bool
			// freed is the last row that was stored before the log was last asked about the deadline.
			freed rowKey
		)
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case b := <-p.batches:
				if b == nil || p.gateway.Deadline() == 0 {
					return errNextPass
				}
				if mayOvertake := len(b.takenRows) > 1 || open.Load() > 0; mayOvertake && !p.cfg.Unordered && later(b.through, freed) {
					freed = p.store.summary().LastKey
					if p.deadlineIsGone(ctx, calls, &asking) {
						return errNextPass
					}
				}
				if err := room.Acquire(ctx, b.weight()); err != nil {
					return err
				}
				open.Add(1)
				calls.Go(func() error {
					defer open.Add(-1)
					defer room.Release(b.weight())
					return p.writeTimed(ctx, b)
				})
			}
		}
	})
	return calls.Wait()
}

// deadlineIsGone asks the log, since no answer to a write tells that. Payments expire while they wait,
// so it goes by the last word if the answer is slow, or if the last question still has none.
func (p *pass) deadlineIsGone(ctx context.Context, calls *errgroup.Group, asking *atomic.Bool) bool {
	if asking.Swap(true) {
		return false
	}
	gone := make(chan bool, 1)
	calls.Go(func() error {
		told, err := p.gateway.CheckIn(ctx)
		asking.Store(false)
		gone <- err == nil && told.Deadline.MS == 0
		return nil // the writes meet any lasting error too
	})
	select {
	case isGone := <-gone:
		return isGone
	case <-time.After(min(p.gateway.Deadline()/20, askLogFor)):
		return p.gateway.Deadline() == 0
	}
}

func (b *batch) weight() (bytes int64) {
	for _, c := range b.takenRows {
		bytes += int64(timedRowBytes + c.row.payloadBytes)
	}
	return bytes + timedCallBytes
}

// writeTimed returns once all have their verdicts. One that the log rejects holds up no other, and expires in its time.
func (p *pass) writeTimed(ctx context.Context, b *batch) error {
	left := slices.Clone(b.takenRows)
	slices.Reverse(left)
	for {
		err := p.gateway.Write(ctx, entriesOf(left)...)
		if ctx.Err() != nil || endsEpoch(err) || disowns(err) {
			return errors.Join(err, ctx.Err())
		}
		p.noteRest(left)
		settled := func(c *takenRow) bool { return c.dropped || isUnsendable(c.failure()) && p.noteIfHeld(ctx, c) }
		if left = slices.DeleteFunc(left, settled); len(left) == 0 {
			return nil
		}
		if err = left[0].failure(); isUnsendable(err) {
			p.health.noteUnsendable(left[0].row, err)
		} else {
			p.health.noteRejection(err)
			pause.Wake(p.reportDue)
		}
		if !pause.For(ctx, min(retryAfterError, max(p.gateway.Deadline()/10, lookForCancellations))) {
			return ctx.Err()
		}
	}
}

func (c *takenRow) failure() error { return &client.WriteError{ID: c.ID, Result: c.Result} }

// expireAgain has a void sent for each expired row, unless the log has kept its floors, as it does in a growth.
// A payment since the restore makes that void lose, which reports it.
func (r *recovery) expireAgain(ctx context.Context) error {
	for after := (rowKey{}); ; {
		var rows []row
		err := r.store.do(func(t *tx) {
			rows = t.search(after, stepRows, func(c *chunk) bool { return c.Overdue > 0 }, func(r record) bool { return r.expired() && r.position() == 0 })
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		after = rows[len(rows)-1].key
		fates := make([]api.Fate, len(rows))
		if r.lossless { // a new floor for one that snapshots have expired would cover those that they have paid
			if fates, err = r.exempt(ctx, rows); err != nil {
				return err
			}
		}
		err = r.store.do(func(t *tx) {
			for i := range rows {
				if _, stored := t.locate(rows[i].key); stored != nil && fates[i] != api.FateExpired && fates[i] != api.FateTooOld {
					t.step(stored.row(), event{kind: onExempt})
				}
			}
		})
		if err != nil {
			return err
		}
	}
}
