package outbox

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// followEpoch brings the store to the epoch that the log is in. Nothing is being sent meanwhile.
func (s *sender) followEpoch(ctx context.Context) error {
	for {
		info, err := s.client.Identity(ctx)
		if changed, ok := errors.AsType[*client.EpochError](err); ok {
			s.client.AcceptEpoch(changed.Now)
			continue
		}
		held, epoch := s.store.summary(), s.client.Epoch()
		s.client.AcceptEpoch(epoch) // the store has the one to compare it with
		switch {
		case err != nil:
			return err
		case held.LogID != info.LogID:
			defer pause.Wake(s.newTurns)
			return s.store.do(func(t *tx) {
				if t.LogID, t.Epoch = info.LogID, epoch; !info.LosslessSince(api.FirstEpoch) { // that may have been a moment ago
					t.awaitTurns()
					t.ResendThrough = t.LastKey
				}
			})
		case held.Epoch == epoch:
			return nil
		}
		r := recovery{sender: s, epoch: epoch, lossless: info.Epoch == epoch && info.LosslessSince(held.Epoch)}
		if err := r.run(ctx); err != nil && !endsEpoch(err) {
			return err
		}
	}
}

// recovery makes the store agree with a log that has been restored or recovered.
type recovery struct {
	*sender
	epoch uint64
	// lossless means that the log has undone nothing, so no outbox waits for its turn.
	lossless bool

	// confirmed counts the answers from before a growth that the log has lately borne out, and refuted tells of any that it has not.
	confirmed atomic.Int64
	refuted   atomic.Bool
}

// run stores the new epoch last, so that a crash on the way only means doing this again.
func (r *recovery) run(ctx context.Context) error {
	held := r.store.summary()
	kept, err := r.keptSince(ctx, held.Epoch)
	if err != nil {
		return err
	}
	if held.RecoverFrom != 0 {
		kept = min(kept, held.RecoverFrom-1)
	}
	grown, err := r.grownSince(ctx, held.Epoch)
	if err != nil {
		return err
	}
	err = r.store.do(func(t *tx) {
		if !r.lossless {
			t.awaitTurns()
		}
		t.RecoverFrom, t.DoubtFrom = kept+1, min(cmp.Or(t.DoubtFrom, kept+1), kept+1)
		if grown {
			t.DoubtFrom = 1
		}
	})
	if err != nil {
		return err
	}
	pause.Wake(r.newTurns)
	defer pause.Wake(r.newTurns)
	if err := r.revise(ctx, func(t *tx, after rowKey) []row { return t.committedPast(kept, after, stepRows) }, r.judge); err != nil {
		return err
	}
	if err := r.expireAgain(ctx); err != nil {
		return err
	}
	if err := r.revise(ctx, (*tx).turnedDownRows, r.turnDownAgain); err != nil {
		return err
	}
	// This log may be from another backup, which holds what was lost, or remembers more.
	if err := r.revise(ctx, func(t *tx, after rowKey) []row { return t.stuckRows(after, stepRows) }, r.findAgain); err != nil {
		return err
	}
	if err := r.revise(ctx, unsettled(func(r record) bool { return r.key().inherited() && r.has(firstLeftBit) }), r.chooseID); err != nil {
		return err
	}
	if grown {
		if err := r.clearNewestDoubts(ctx); err != nil {
			return err
		}
	}
	if err := r.clearDoubts(ctx, doubtsBeforeSending); err != nil {
		return err
	}
	if r.lossless {
		if err := r.exemptWaiting(ctx); err != nil {
			return err
		}
	}
	err = r.store.do(func(t *tx) {
		t.Epoch, t.RecoverFrom, t.Ages.Expired = r.epoch, 0, min(t.Ages.Expired, kept)
		// If an earlier restore's payments are still being sent, the next may have passed the last.
		if !r.lossless && (t.ResendThrough == rowKey{} || t.Resent.Position > kept) {
			t.Resent = resent{}
		}
		t.ResendThrough, t.Resent.Watched = t.LastKey, r.ordered()
	})
	if err != nil {
		return err
	}
	if held = r.store.summary(); r.lossless {
		r.cfg.Log.Info("the log has begun an epoch to grow", "epoch", r.epoch)
		return nil
	}
	r.cfg.Log.Warn("the log has been restored or recovered", "epoch", r.epoch, "kept_through", kept, "waiting", held.Waiting, "lost", held.Lost)
	return nil
}

// keptSince is the last position that is unchanged since an earlier epoch.
func (r *recovery) keptSince(ctx context.Context, epoch uint64) (uint64, error) {
	info, err := r.client.Identity(ctx)
	if err == nil && info.Epoch != r.epoch {
		err = errNewEpoch
	}
	kept, _ := info.KeptSince(epoch)
	return kept, err
}

// judge sends again what may be gone. It needs no lookup.
func (r *recovery) judge(ctx context.Context, old row) (event, error) {
	if kept, err := r.keptSince(ctx, old.Epoch); err != nil || old.Position <= kept {
		return event{}, err
	}
	return event{kind: onUndone}, nil
}

// turnDownAgain has a void sent if what made a name's answer final has gone with its epoch.
// A payment since the restore makes that void lose, which reports it.
func (r *recovery) turnDownAgain(ctx context.Context, old row) (event, error) {
	switch v, err := r.lookUp(ctx, &old); {
	case err != nil || v.state == TooOld:
		return event{}, err
	case v.position != 0 && v.position < r.store.summary().RecoverFrom:
		return v.event(), nil
	}
	return event{kind: onGivenUp}, nil
}

// findAgain is for a row that cannot be sent. It is lost only on a validator's
// word, since the log may hold much that it cannot prove to be unchanged.
func (s *sender) findAgain(ctx context.Context, old row) (event, error) {
	v, err := s.lookUp(ctx, &old)
	if v.position == 0 {
		return event{kind: onMissing, verdict: v}, err
	}
	return v.event(), err
}

// horizonIn reports whether a lookup has ended in api.TooOld, and if so the last position
// at which the write may have committed.
func horizonIn(err error) (position uint64, forgotten bool) {
	answer, ok := errors.AsType[*api.Error](err)
	if !ok || answer.Reason != api.TooOld {
		return 0, false
	}
	return max(answer.FirstPosition, 1) - 1, true
}
