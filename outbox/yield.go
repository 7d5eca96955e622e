package outbox

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

// turnSteps is how often an outbox checks in during a turn.
const turnSteps = 8

var errOthersResend = errors.New("another outbox of this gateway is still sending again what a restore has undone, and the writes that could overtake it wait here")

// turn is long enough for any outbox that runs to notice a restore, and to say what it must send again.
func (s *sender) turn() time.Duration { return min(s.cfg.CheckEvery, DefaultCheckEvery) * 4 / 3 }

// yieldToVoids is for the start of a recovery. A transfer that was waiting may have been cancelled at
// another outbox, by a void that is now gone. So it waits on, until that outbox has sent the void again.
func (t *tx) yieldToVoids() {
	unpaid := func(r record) bool { return r.state() == Waiting && (r.key().inherited() || !r.has(wasPaidBit)) }
	for _, r := range t.search(rowKey{}, 1, func(c *chunk) bool { return c.Waiting > 0 }, unpaid) {
		t.Yielding = r.key
	}
}

// mayHaveMissedRestore is for the first contact with a log that has been restored, and does not say when.
// Only a folder that was empty at this start, and has reached the log at once, is surely later.
func (s *sender) mayHaveMissedRestore() bool {
	const atOnce = time.Second
	return !s.startedEmpty || time.Since(s.started.at) > atOnce
}

func (f *facts) yields(key rowKey) bool { return f.Yielding != rowKey{} && !later(f.Yielding, key) }

// holdsVoid reports whether a row's void must wait. A transfer that is too old, or whose cancellation the log
// had not answered before the restore, may have been paid. The outbox that paid it needs time to send it again.
func (f *facts) holdsVoid(r record) bool {
	unanswered := !r.key().inherited() && !r.has(wasPaidBit) && !later(r.key(), f.ResendThrough)
	return f.HoldsVoids && (r.has(wasTooOldBit) || unanswered) && !r.has(wasCancelledBit)
}

// endYield lets the held voids go, and then the transfers that yield.
func (s *sender) endYield(ctx context.Context) error {
	held := s.store.summary()
	if held.Yielding != (rowKey{}) {
		s.cfg.Log.Info("the transfers that were waiting at the restore let other outboxes' voids go first", "for_at_least", 2*s.turn())
	} else if !held.HoldsVoids {
		return nil
	}
	if err := s.awaitTurn(ctx, api.ResendingPayments); err != nil {
		return err
	}
	err := s.store.do(func(t *tx) { t.HoldsVoids = false })
	if pause.Wake(s.newVoid); err != nil || held.Yielding == (rowKey{}) {
		return err
	}
	if err := s.awaitTurn(ctx, api.ResendingVoids); err != nil {
		return err
	}
	defer s.revive()
	return s.store.do(func(t *tx) { t.Yielding = rowKey{} })
}

// awaitTurn counts only the time in which the log takes writes and the gateway's key, since nothing can commit otherwise.
// It outlasts another outbox's resends by half a turn, since a validator that has just started may not have heard of them.
func (s *sender) awaitTurn(ctx context.Context, first api.Resending) error {
	defer s.awaitsOthers.Store(false)
	for left, wasUp := turnSteps, false; ; pause.For(ctx, s.turn()/turnSteps) {
		end, err := s.hear(ctx)
		if endsEpoch(err) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		isUp := err == nil && !end.Stopped
		if wasUp && isUp {
			left--
		}
		if s.awaitsOthers.Store(end.OthersResending >= first); end.OthersResending >= first {
			left = max(left, turnSteps/2)
		}
		if wasUp = isUp; left == 0 {
			return nil
		}
	}
}
