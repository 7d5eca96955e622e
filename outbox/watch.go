package outbox

import (
	"cmp"
	"context"
	"math"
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
		epoch := s.store.summary().Epoch
		restored := founded && epoch != 0 && epoch != info.Epoch
		if skipped++; founded && !restored && (skipped >= busyChecks || s.store.summary().Waiting == 0) {
			skipped, err = 0, s.checkIn(ctx)
		}
		if endsEpoch(err) || restored {
			pause.Wake(s.newEpoch)
		} else if founded {
			if skipped == 0 && err == nil { // it has just reported
				s.withdrawFormerReports(ctx)
			}
			old.run(ctx, info.Epoch)
		}
		every := min(s.cfg.CheckEvery, s.turnLength())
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
	if err == nil {
		s.lastHeard.Store(&hearing{end, time.Now()})
		err = s.learnSpelling(end.Spelling, end.SpelledAt.Milliseconds())
		s.endStart()
		err = cmp.Or(err, s.undoFastClock(end.Time.Time))
	}
	return end, err
}

// reportLast is for the cluster's status, which keeps the last report that it has heard.
// An outbox that has yet to follow a restore makes none, since it cannot tell what is missing.
func (s *sender) reportLast(ctx context.Context) {
	if info, err := s.client.Info(ctx); err == nil && cmp.Or(s.store.summary().Epoch, info.Epoch) == info.Epoch {
		_ = s.checkIn(ctx)
	}
}

// hearing is zero until a check-in has been answered.
type hearing struct {
	api.CheckInResult
	at time.Time
}

func (s *sender) heard() *hearing { return s.lastHeard.Load() }

// maxAge is no less than any log but a lab's must remember.
func (s *sender) maxAge() time.Duration {
	seconds := s.heard().RememberIDSeconds
	if seconds <= 0 {
		return cmp.Or(s.cfg.MaxAge, DefaultMaxAge)
	}
	remembered := max(time.Duration(min(seconds, math.MaxInt32))*time.Second, api.LeastRememberIDs)
	return min(cmp.Or(s.cfg.MaxAge, remembered), remembered)
}

// reading is a time of day, and when it was heard by a clock that nobody can set.
type reading struct{ shown, at time.Time }

// aged waits for the log's word on its memory only if that could matter.
func (s *sender) aged(created time.Time) bool {
	return s.surelyOlder(created, min(s.maxAge(), api.LeastRememberIDs)) && s.surelyOlder(created, s.maxAge())
}

// surelyOlder reports that a moment lies so far back, both by this machine's clock and by a validator's.
func (s *sender) surelyOlder(moment time.Time, age time.Duration) bool {
	if s.cfg.clock().Sub(moment) <= age {
		return false
	}
	<-s.starting.Done()
	told := s.heard()
	return !told.at.IsZero() && told.Time.Sub(moment)+time.Since(told.at) > age
}

// stuck counts the accepted transfers that may be missing from the log, though they do not wait.
// A notice, a doubt or a recovery counts as one, since nobody can tell for how many it stands.
func (s *sender) stuck(held *summary) int64 {
	if s.store.notice.stands() || held.DoubtFrom != 0 || held.RecoverFrom != 0 || held.Epoch != 0 && held.Epoch != s.client.Epoch() {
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
