package outbox

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/weirlog/weir/api"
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
		if err == nil && !founded && s.store.summary().Epoch != 0 { // unlike Info, a check-in leaves an empty validator for another
			err = s.checkIn(ctx)
		}
		if ctx.Err() == nil && !endsEpoch(err) {
			s.health.noteContact(err)
		}
		if skipped++; founded && (skipped >= busyChecks || s.store.summary().Waiting == 0) {
			skipped, err = 0, s.checkIn(ctx)
		}
		if epoch := s.store.summary().Epoch; endsEpoch(err) || founded && epoch != 0 && epoch != info.Epoch {
			pause.Wake(s.newEpoch)
		} else if founded {
			if s.noteLevel(info); skipped == 0 && err == nil { // it has just reported
				s.withdrawFormerReports(ctx)
			}
			old.run(ctx, info.Epoch)
		}
		every := s.cfg.CheckEvery
		if err != nil || !founded { // other outboxes wait only so long for this one after a restore
			every /= 4
		}
		// Gateways that started together should not ask together.
		select {
		case <-time.After(time.Duration(float64(every) * (0.6 + 0.35*rand.Float64()))):
		case <-s.reportDue:
			skipped = busyChecks
		case <-ctx.Done():
		}
	}
}

func (s *sender) checkIn(ctx context.Context) error {
	_, err := s.hear(ctx)
	return err
}

// hear checks in. That needs a validator that has a leader, so one that a recovery has left behind cannot answer it.
func (s *sender) hear(ctx context.Context) (api.CheckInResult, error) {
	end, err := s.gateway.CheckIn(ctx)
	if err == nil && !end.Time.IsZero() {
		s.logTime.Store(&reading{end.Time.Time, time.Now()})
		s.endStart()
		err = s.undoFastClock(end.Time.Time)
	}
	return end, err
}

// reading is a time of day, and when it was heard by a clock that nobody can set.
type reading struct{ shown, at time.Time }

// surelyOlder reports that a moment lies so far back, both by this machine's clock and by a validator's.
func (s *sender) surelyOlder(moment time.Time, age time.Duration) bool {
	if s.cfg.clock().Sub(moment) <= age {
		return false
	}
	<-s.starting.Done()
	told := s.logTime.Load()
	return told != nil && told.shown.Sub(moment)+time.Since(told.at) > age
}

// stuck counts the accepted transfers that may be missing from the log, though they do not wait.
// A notice or a doubt counts as one, since nobody can tell for how many it stands.
func (s *sender) stuck(held *summary) int64 {
	if s.store.notice.stands() || held.DoubtFrom != 0 && held.RecoverFrom == 0 {
		return held.Lost + held.TooOld + 1
	}
	return held.Lost + held.TooOld
}

// report counts every accepted transfer that may be missing from the log, since operators close a month by it.
func (s *sender) report() (missing int64, oldest time.Duration) {
	pause.Wake(s.sources.changed)
	held := s.store.summary()
	if oldest = held.oldestAge(); !held.stuckAt.IsZero() {
		oldest = max(oldest, time.Since(held.stuckAt))
	}
	if s.stuck(held) > held.Lost+held.TooOld { // nobody can tell how old those are
		oldest = max(oldest, time.Since(held.Upgrade.Since))
	}
	return held.Waiting - s.unstored.Load() + s.voiding.Load() + s.stuck(held), oldest
}
