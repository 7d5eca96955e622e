package outbox

import (
	"context"
	"errors"
	"math"

	"github.com/weirlog/weir/api"
)

// A commit that a restore may have undone, and whose payload has expired, is in doubt until it has been looked up.
// So is every answer from before a growth, which old snapshots may have given.
// That may be a folder's whole history, so most are looked up while new transfers are sent.

// doubtsBeforeSending is about how many a recovery looks up itself.
const doubtsBeforeSending = stepRows

var errInDoubt = errors.New("since a restore or a growth, the outbox is looking up its old transfers, of which some may be lost")

func (f *facts) doubts(r *row, epoch uint64) bool {
	return f.DoubtFrom != 0 && r.Position >= f.DoubtFrom && r.Epoch != epoch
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

func (r *recovery) clearDoubt(ctx context.Context, old row) (event, error) {
	if old.Epoch == r.epoch {
		return event{}, nil
	}
	if kept, err := r.keptSince(ctx, old.Epoch); err != nil {
		return event{}, err
	} else if old.Position > kept {
		return r.undo(ctx, old)
	}
	if grown, err := r.grownSince(ctx, old.Epoch); err != nil || !grown {
		return r.keptEvent(), err
	}
	return r.confirm(ctx, old)
}

// undo looks a row up only if it cannot be sent again.
func (r *recovery) undo(ctx context.Context, old row) (event, error) {
	if undone := (event{kind: onUndone}); old.after(&undone) != old {
		return undone, nil
	}
	return r.findAgain(ctx, old)
}

func (r *recovery) keptEvent() event { return event{kind: onKept, verdict: verdict{epoch: r.epoch}} }

// lastRecovery goes on with the one that brought the store to its epoch.
func (s *sender) lastRecovery() *recovery {
	return &recovery{sender: s, epoch: s.store.summary().Epoch}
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
		return api.Errorf(Unconfirmed, "reference %q is in doubt since a restore or a growth, and the log has not said: %v", name.Reference, err)
	}
	return nil
}
