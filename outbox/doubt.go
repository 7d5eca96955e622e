package outbox

import (
	"context"
	"errors"
	"math"

	"github.com/weirlog/weir/api"
)

// A commit that a restore may have undone, and whose payload has expired, is in doubt until it has been looked up.
// After a salvage that may be a folder's whole history, so most are looked up while new transfers are sent.

// doubtsBeforeSending is about how many a recovery looks up itself.
const doubtsBeforeSending = stepRows

var errInDoubt = errors.New("since a restore, the outbox is looking up its old transfers, of which some may be lost")

func (f *facts) doubts(r *row, epoch uint64) bool {
	return f.DoubtFrom != 0 && r.State == Committed && r.Position >= f.DoubtFrom && r.Epoch != epoch
}

// clearDoubts stops after about so many rows.
func (r *recovery) clearDoubts(ctx context.Context, most int) error {
	last := r.store.summary().LastKey // or it would chase a busy outbox's new commits for ever
	return r.revise(ctx, func(t *tx, after rowKey) []row {
		if t.DoubtFrom == 0 {
			return nil
		}
		rows := t.committedPast(t.DoubtFrom-1, after, stepRows)
		if len(rows) == 0 || later(rows[0].key, last) {
			t.DoubtFrom, rows = 0, nil
		} else if most <= 0 {
			return nil
		}
		most -= len(rows)
		return rows
	}, r.clearDoubt)
}

func (r *recovery) clearDoubt(ctx context.Context, old row) (row, error) {
	if old.State != Committed || old.Epoch == r.epoch {
		return old, nil
	}
	if kept, err := r.keptSince(ctx, old.Epoch); err != nil || old.Position <= kept {
		old.Epoch = r.epoch
		return old, err
	}
	return r.findAgain(ctx, old)
}

// lastRecovery goes on with the one that brought the store to its epoch.
func (s *sender) lastRecovery() *recovery {
	return &recovery{sender: s, epoch: s.store.summary().Epoch, kept: map[uint64]uint64{}}
}

// clearLastDoubts runs beside the senders, for as long as they do.
func (s *sender) clearLastDoubts(ctx context.Context) error {
	if s.store.summary().DoubtFrom != 0 {
		return s.lastRecovery().clearDoubts(ctx, math.MaxInt)
	}
	<-ctx.Done()
	return nil
}

// clearDoubt looks one row up out of its turn, for a caller.
func (o *Outbox) clearDoubt(name Name) error {
	ctx, giveUp := context.WithTimeout(context.Background(), askLogFor)
	defer giveUp()
	err := o.lookups.Acquire(ctx, 1)
	if err == nil {
		defer o.lookups.Release(1)
		err = o.sender.revise(ctx, func(t *tx, _ rowKey) []row {
			if r, err := t.rowOf(name); errors.Is(err, errInDoubt) {
				return []row{r}
			}
			return nil
		}, o.sender.lastRecovery().clearDoubt)
	}
	if err != nil {
		return api.Errorf(Unconfirmed, "a restore may have undone reference %q, and the log has not said: %v", name.Reference, err)
	}
	return nil
}
