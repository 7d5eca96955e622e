package outbox

import (
	"context"

	"github.com/weirlog/weir/internal/base/pause"
)

// yieldToVoids is for the start of a recovery. A transfer that was waiting may have been cancelled at
// another outbox, by a void that is now gone. So it waits on, until that outbox has had time to send the void again.
func (t *tx) yieldToVoids() {
	for _, r := range t.inState(Waiting, rowKey{}, 1) {
		t.Yielding = r.key
	}
}

func (f *facts) yields(key rowKey) bool { return f.Yielding != rowKey{} && !later(f.Yielding, key) }

// endYield counts that time from when the log takes the gateway's key, since no void can commit before.
func (s *sender) endYield(ctx context.Context) error {
	if s.store.summary().Yielding == (rowKey{}) {
		return nil
	}
	wait := min(s.cfg.CheckEvery, DefaultCheckEvery) * 4 / 3
	s.cfg.Log.Info("the transfers that were waiting at the restore let other outboxes' voids go first", "for", wait)
	for err := s.checkIn(ctx); err != nil; err = s.checkIn(ctx) {
		if endsEpoch(err) || ctx.Err() != nil {
			return err
		}
		pause.For(ctx, min(retryAfterError, s.cfg.CheckEvery))
	}
	if pause.For(ctx, wait); ctx.Err() != nil {
		return ctx.Err()
	}
	defer s.revive()
	return s.store.do(func(t *tx) { t.Yielding = rowKey{} })
}
