package outbox

import (
	"cmp"
	"context"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

// yieldToVoids is for the start of a recovery. A transfer that was waiting may have been cancelled at
// another outbox, by a void that is now gone. So it waits on, until that outbox has had time to send the void again.
func (t *tx) yieldToVoids() {
	for _, r := range t.inState(Waiting, rowKey{}, 1) {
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

// holdsVoid reports whether a row's void must wait. A transfer may be too old because it was
// paid, and then the outbox that paid it needs time to send it again.
func (f *facts) holdsVoid(r record) bool {
	return f.HoldsVoids && r.has(wasTooOldBit) && !r.has(wasCancelledBit)
}

// endYield lets the held voids go, and then the transfers that yield. Each turn lets every other outbox notice the restore.
func (s *sender) endYield(ctx context.Context) error {
	held, turn := s.store.summary(), min(s.cfg.CheckEvery, DefaultCheckEvery)*4/3
	if held.Yielding != (rowKey{}) {
		s.cfg.Log.Info("the transfers that were waiting at the restore let other outboxes' voids go first", "for", 2*turn)
	} else if !held.HoldsVoids {
		return nil
	}
	if err := s.awaitTurn(ctx, turn); err != nil {
		return err
	}
	err := s.store.do(func(t *tx) { t.HoldsVoids = false })
	if pause.Wake(s.newVoid); err != nil || held.Yielding == (rowKey{}) {
		return err
	}
	if err := s.awaitTurn(ctx, turn); err != nil {
		return err
	}
	defer s.revive()
	return s.store.do(func(t *tx) { t.Yielding = rowKey{} })
}

// awaitTurn counts only the time in which the log takes writes and the gateway's key, since nothing can commit otherwise.
func (s *sender) awaitTurn(ctx context.Context, turn time.Duration) error {
	const steps = 8
	for left, wasUp := steps, false; ; pause.For(ctx, turn/steps) {
		err := s.checkIn(ctx)
		if endsEpoch(err) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		isUp := err == nil && !s.logStopped.Load()
		if wasUp && isUp {
			left--
		}
		if wasUp = isUp; left == 0 {
			return nil
		}
	}
}
