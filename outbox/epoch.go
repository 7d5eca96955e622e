package outbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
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
		switch s.noteLevel(info); {
		case err != nil:
			return err
		case held.LogID != info.LogID:
			return s.store.do(func(t *tx) {
				if t.LogID, t.Epoch, t.HoldsVoids = info.LogID, epoch, len(info.Recoveries) > 0; t.HoldsVoids && s.mayHaveMissedRestore() {
					t.yieldToVoids()
					t.ResendThrough = t.LastKey
				}
			})
		case held.Epoch == epoch:
			return nil
		}
		r := recovery{sender: s, epoch: epoch, kept: map[uint64]uint64{}}
		r.salvaged = slices.ContainsFunc(info.Recoveries, func(began api.Recovery) bool { return began.Epoch == epoch && !began.Cut })
		if err := r.run(ctx); err != nil && !endsEpoch(err) {
			return err
		}
	}
}

// recovery makes the store agree with a log that has been restored or recovered.
type recovery struct {
	*sender
	epoch uint64
	// salvaged means that the log may have kept records beyond some that it lost.
	salvaged bool

	mu sync.Mutex
	// kept is the last position that is unchanged since each earlier epoch.
	kept map[uint64]uint64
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
	err = r.store.do(func(t *tx) {
		if t.RecoverFrom == 0 {
			t.yieldToVoids()
		}
		t.Upgrade.Unscreened = min(t.Upgrade.Unscreened, kept+1)
		t.HoldsVoids, t.DoubtFrom = true, min(cmp.Or(t.DoubtFrom, kept+1), kept+1)
		t.RecoverFrom, t.Lineage.From, t.Upgrade.CheckedAt = kept+1, min(t.Lineage.From, kept+1), min(t.Upgrade.CheckedAt, kept+1)
	})
	if err != nil {
		return err
	}
	if err := r.revise(ctx, func(t *tx, after rowKey) []row { return t.committedPast(kept, after, stepRows) }, r.judge); err != nil {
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
	if err := r.clearDoubts(ctx, doubtsBeforeSending); err != nil {
		return err
	}
	err = r.store.do(func(t *tx) {
		t.Epoch, t.RecoverFrom, t.Ages.Expired = r.epoch, 0, min(t.Ages.Expired, kept)
		t.Resent, t.ResendThrough = resent{Watched: r.salvaged && !r.cfg.Unordered}, t.LastKey
	})
	if err != nil {
		return err
	}
	held = r.store.summary()
	r.cfg.Log.Warn("the log has been restored or recovered", "epoch", r.epoch, "kept_through", kept, "waiting", held.Waiting, "lost", held.Lost)
	return nil
}

func (r *recovery) keptSince(ctx context.Context, epoch uint64) (kept uint64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept, asked := r.kept[epoch]
	if !asked {
		if kept, err = r.client.KeptThrough(ctx, epoch); err == nil {
			r.kept[epoch] = kept
		}
	}
	return kept, err
}

// judge sends again what may be gone. It needs no lookup.
func (r *recovery) judge(ctx context.Context, old row) (row, error) {
	switch kept, err := r.keptSince(ctx, old.Epoch); {
	case err != nil || old.Position <= kept:
		return old, err
	case old.State == Cancelled:
		old.wasCancelled = !old.key.inherited()
		return old.in(Cancelling), nil
	case old.State == Conflict: // its caller has been refused, and the winner is another outbox's to send
		return row{}, nil
	case old.payloadBytes > 0 && !old.wasTooOld:
		old.wasPaid = !old.key.inherited()
		return old.in(Waiting), nil
	}
	return old, nil // and it is in doubt
}

// turnDownAgain has a void sent if what made a name's answer final has gone with its epoch.
// A payment since the restore makes that void lose, which reports it.
func (r *recovery) turnDownAgain(ctx context.Context, old row) (row, error) {
	switch v, err := r.lookUp(ctx, &old); {
	case err != nil || v.state == TooOld:
		return old, err
	case v.position != 0 && v.position < r.store.summary().RecoverFrom:
		return old.judged(v, r.store.now()), nil
	}
	return old.givenUp(), nil
}

// findAgain is for a row that cannot be sent. It is lost only on a validator's
// word, since the log may hold much that it cannot prove to be unchanged.
func (s *sender) findAgain(ctx context.Context, old row) (row, error) {
	v, err := s.lookUp(ctx, &old)
	switch {
	case v.position != 0:
	case old.State == TooOld || old.wasTooOld: // never to be sent again, since it may have been put under a new name
		v.state = TooOld
	case old.State == Lost:
		v.state = Lost
	default:
		v.state = cmp.Or(v.state, Lost)
	}
	return old.judged(v, s.store.now()), err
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
