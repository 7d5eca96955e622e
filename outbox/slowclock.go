package outbox

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
)

// The log dates only commits, and not all of those. Any other row has this machine's date alone,
// so the outbox compares its clock with a validator's, and a prune allows for the difference.

// clocksDiffer is how far another's present may be ahead of this machine's, and that still be believed.
const clocksDiffer = time.Minute

// slowness is what the store knows of its clock having been behind.
type slowness struct {
	// Behind is the most by which it has been, since it was last put forward.
	Behind time.Duration `json:"behind,omitempty"`
	// The rows through an ID may be dated earlier still, but had been accepted By a time of the log's.
	Through api.ID    `json:"through,omitzero"`
	By      time.Time `json:"by,omitzero"`
}

func (t *tx) noteLogTime(now time.Time) {
	behind := now.Sub(t.now)
	if t.Slow.Behind > 0 && behind < t.Slow.Behind-clocksDiffer {
		t.Slow = slowness{Through: t.LastID, By: now}
	}
	if behind > clocksDiffer {
		t.Slow.Behind = max(t.Slow.Behind, behind)
	}
}

// logClock carries a validator's time of day forward, on a clock that nobody can set.
type logClock struct{ last atomic.Pointer[reading] }

type reading struct{ shown, at time.Time }

func (c *logClock) set(shown time.Time) {
	if !shown.IsZero() {
		c.last.Store(&reading{shown, time.Now()})
	}
}

// now is zero if no validator has told the time since the start.
func (c *logClock) now() time.Time {
	if last := c.last.Load(); last != nil {
		return last.shown.Add(time.Since(last.at))
	}
	return time.Time{}
}

// compareClocks reports whether a validator has told the time during the call.
func (s *sender) compareClocks(ctx context.Context) bool {
	before := s.logClock.last.Load()
	s.checkInBriefly(ctx)
	return s.logClock.last.Load() != before
}

// mayBeSince reports that a row's own date cannot be believed to lie before a time. Where the log has told neither
// the row's date nor the present, a time that this machine has not reached puts it in doubt. A commit has no date
// if the validators' clocks have jumped, so for that the clocks must have just been compared.
func (t *tx) mayBeSince(r *row, since, logNow time.Time, compared bool) bool {
	if !r.loggedBy.IsZero() {
		return !r.loggedBy.Before(since)
	}
	if since.Sub(t.now) > clocksDiffer && (logNow.IsZero() || r.State == Committed && !compared) {
		return true
	}
	if !later(r.ID, t.Slow.Through) && !t.Slow.By.Before(since) {
		return true
	}
	behind := max(t.Slow.Behind, logNow.Sub(t.now))
	return behind > clocksDiffer && !r.AcceptedAt.Add(behind).Before(since)
}
