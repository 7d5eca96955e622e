package outbox

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// busyChecks is how seldom an outbox checks in while its writes carry its reports, and would meet a new epoch.
const busyChecks = 10

// watchLog asks for the log's epoch now and then. It drops old payloads only when
// it has just heard that the log still holds them.
func (s *sender) watchLog(ctx context.Context) {
	old, skipped := newExpiry(s), busyChecks
	for ctx.Err() == nil {
		info, err := s.client.Info(ctx)
		founded := err == nil && info.LogID != (api.LogID{})
		if ctx.Err() == nil && !errors.As(err, new(*client.EpochError)) {
			s.health.noteContact(err)
		}
		if skipped++; founded && (skipped >= busyChecks || !s.busy()) {
			skipped, err = 0, s.checkIn(ctx)
		}
		if errors.As(err, new(*client.EpochError)) {
			pause.Wake(s.rewind)
		} else if founded {
			old.run(ctx, info.Epoch)
		}
		// Gateways that started together should not ask together.
		select {
		case <-time.After(time.Duration(float64(s.cfg.CheckEvery) * (0.5 + rand.Float64()))):
		case <-s.stuckChanged:
			skipped = busyChecks
		case <-ctx.Done():
		}
	}
}

// busy reports whether the sender is making requests to write.
func (s *sender) busy() bool {
	return s.store.summary().Waiting > 0 && !s.store.notices.holdsSending()
}

// checkIn needs a validator that has a leader, so one that a recovery has left behind cannot answer it.
func (s *sender) checkIn(ctx context.Context) error {
	end, err := s.gateway.CheckIn(ctx)
	if err != nil {
		return err
	}
	s.logClock.set(end.Time.Time)
	return s.store.do(func(t *tx) {
		if t.unsure() == nil && t.Epoch == end.Epoch {
			t.Lineage.Seen = max(t.Lineage.Seen, end.Last)
		}
		if !end.Time.IsZero() {
			t.noteLogTime(end.Time.Time)
		}
	})
}

// checkInBriefly is for a caller that can do without the answer.
func (s *sender) checkInBriefly(ctx context.Context) {
	ctx, giveUp := context.WithTimeout(ctx, time.Second)
	defer giveUp()
	_ = s.checkIn(ctx)
}

// stuck counts the accepted transfers that may be missing from the log, though they do not wait.
// A notice counts as one, since nobody can tell for how many it stands.
func (s *sender) stuck(held *summary) int64 {
	return held.Lost + held.TooOld + int64(min(len(s.store.notices.standing()), 1))
}

// report counts every accepted transfer that may be missing from the log, since operators close a month by it.
func (s *sender) report() (missing int64, oldest time.Duration) {
	held := s.store.summary()
	if oldest = held.oldestAge(); !held.stuckAt.IsZero() {
		oldest = max(oldest, time.Since(held.stuckAt))
	}
	if len(s.store.notices.standing()) > 0 { // what is forgotten may be of any age
		oldest = math.MaxInt64
	}
	return held.Waiting - s.unstored.Load() + s.stuck(held), oldest
}
