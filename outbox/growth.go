package outbox

import (
	"context"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

// Snapshots from before a growth can answer an outbox that has missed it, and give positions that the growth has kept.
// So no answer from before one is taken on trust.

// grownSince is true unless the log shows otherwise, since a lookup is always safe.
func (r *recovery) grownSince(ctx context.Context, epoch uint64) (bool, error) {
	info, err := r.client.Identity(ctx)
	return info.Epoch != r.epoch || info.GrownSince(epoch), err
}

// confirm treats an answer that the log does not bear out as undone. One whose ID the log has forgotten
// stands, or each growth would make a folder's old history too old.
func (r *recovery) confirm(ctx context.Context, old row) (event, error) {
	v, err := r.lookUp(ctx, &old)
	if isUnsendable(err) { // its record is trimmed, so the position alone must bear it out
		v, err = r.lookUp(ctx, &row{Transfer: old.Transfer, key: old.key})
		v.uncompared = true
	}
	if err != nil {
		return event{}, err
	}
	if v.state == TooOld || v.position == old.Position && (v.state == old.State || v.uncompared && old.State == Conflict) {
		r.confirmed.Add(1)
		return r.keptEvent(), nil
	}
	if !r.refuted.Swap(true) {
		r.cfg.Log.Warn("the log lacks an answer that snapshots from before its growth gave", "position", old.Position, "epoch", old.Epoch)
	}
	err = r.store.do(func(t *tx) {
		if t.ResendThrough = t.LastKey; old.adopted && !t.HoldsVoids { // the outbox that paid it goes first
			t.awaitTurns()
		}
	})
	if pause.Wake(r.newTurns); err == nil && old.State == Committed {
		_, err = r.exempt(ctx, []row{old})
	}
	if err != nil {
		return event{}, err
	}
	return r.undo(ctx, old)
}

// exempt keeps a deadline from ending the chances of rows that snapshots may have answered.
func (r *recovery) exempt(ctx context.Context, rows []row) ([]api.Fate, error) {
	ids := make([]api.ID, len(rows))
	for i := range rows {
		ids[i] = rows[i].logID()
	}
	return r.gateway.Exempt(ctx, ids...)
}

// exemptWaiting covers all that waits if any of it is owed, since floors for the others would join over those.
func (r *recovery) exemptWaiting(ctx context.Context) error {
	owed := unsettled(func(r record) bool { return r.state() == Waiting && r.has(wasPaidBit) })
	waiting := unsettled(func(r record) bool { return r.state() == Waiting })
	last := r.store.summary().LastKey // or it would chase a busy outbox's new rows for ever
	for after := (rowKey{}); ; {
		var rows []row
		err := r.store.do(func(t *tx) {
			if after != (rowKey{}) || len(owed(t, after)) > 0 {
				rows = waiting(t, after)
			}
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		if _, err := r.exempt(ctx, rows); err != nil {
			return err
		}
		if after = rows[len(rows)-1].key; !later(last, after) {
			return nil
		}
	}
}

// clearNewestDoubts goes back until the log has borne out doubtsBeforeSending in a row. Snapshots gave
// the last answers, if any, and what they took must be sent again before new transfers are.
func (r *recovery) clearNewestDoubts(ctx context.Context) error {
	before := rowKey{}
	for streak := int64(0); streak < doubtsBeforeSending; {
		var keys []rowKey
		if err := r.store.do(func(t *tx) { keys = t.lastAnswered(before, doubtsBeforeSending/4) }); err != nil || len(keys) == 0 {
			return err
		}
		err := r.revise(ctx, func(t *tx, after rowKey) (rows []row) {
			for _, key := range keys {
				if _, stored := t.locate(key); stored != nil && later(key, after) && stored.position() != 0 {
					rows = append(rows, stored.row())
				}
			}
			return rows
		}, r.clearDoubt)
		if err != nil {
			return err
		}
		if before, streak = keys[0], streak+r.confirmed.Swap(0); r.refuted.Swap(false) {
			streak = 0
		}
	}
	return nil
}

// lastAnswered returns the keys of the last rows that have positions, from one chunk, and before a key unless that is zero.
func (t *tx) lastAnswered(before rowKey, most int) (keys []rowKey) {
	precedes := func(key rowKey) bool { return before == rowKey{} || later(before, key) }
	for _, c := range slices.Backward(t.chunks.list) {
		if !precedes(c.First) || !t.reaches(c, 0) {
			continue
		}
		for r := range t.open(c).all() {
			if r.position() != 0 && precedes(r.key()) {
				keys = append(keys, r.key())
			}
		}
		if len(keys) > 0 {
			break
		}
	}
	return keys[max(len(keys)-most, 0):]
}
