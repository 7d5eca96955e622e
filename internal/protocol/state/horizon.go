package state

import (
	"cmp"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// The horizon is the position through which validators may forget IDs. It never passes
// the trim point. It moves with that, or follows it after a time, or stays for ever.

const (
	// The horizon follows in about so many steps, which bounds Cluster.Remembered.
	horizonSteps = 16
	// A leader's fall loses the time that it has not yet told the log of.
	longestUntold = 10 * time.Minute
)

// RememberSeconds is how long an ID is remembered after its record is trimmed, or api.Forever.
func RememberSeconds(c *wire.Cluster) int64 {
	switch {
	case !c.GetForgetsIds():
		return api.Forever
	case c.Level() >= record.Level6:
		return max(c.RememberSeconds, leastRemembered(c))
	}
	return c.RememberSeconds
}

// leastRemembered is in seconds. No validator knows what waits at the gateways, and a write that waits
// is too old once a later ID is forgotten. A lab cannot wait a day to see that happen.
func leastRemembered(c *wire.Cluster) int64 {
	if c.GetLab() {
		return 0
	}
	return int64(api.LeastRememberIDs.Seconds())
}

// CheckRemember refuses a retention that would forget IDs too soon.
func CheckRemember(command *api.Command, c *wire.Cluster) error {
	r := cmp.Or(command.SetRetention, command.PreviewRetention, &api.RetentionChange{})
	if seconds := valueOr(r.RememberIDSeconds, api.Forever); seconds < 0 || seconds >= leastRemembered(c) {
		return nil
	}
	return api.Errorf(api.Rejected, "IDs must be remembered for at least a day, or writes that still wait at gateways would become too old")
}

func setRemember(draft *wire.Cluster, seconds int64) {
	if draft.ForgetsIds, draft.RememberSeconds = seconds != api.Forever, max(seconds, 0); seconds <= 0 {
		draft.Remembered = nil
	}
}

// rememberByDefault begins level 4. Derived IDs arrive out of order, and one that came
// behind a forgotten ID of its gateway could never commit.
func rememberByDefault(draft *wire.Cluster) {
	if draft.ForgetsIds {
		draft.RememberSeconds = max(draft.RememberSeconds, int64(api.RememberIDs.Seconds()))
	}
}

// MoveHorizon takes the horizon of a draft as far as its setting allows, given the date of the last batch.
func MoveHorizon(draft *wire.Cluster, date record.Date) {
	if trim := draft.Trim.GetPosition(); RememberSeconds(draft) == 0 && trim > draft.Horizon.GetPosition() {
		draft.Horizon = &wire.PastTrim{Position: trim, UnixMilli: date.UnixMilli}
	}
	for len(draft.Remembered) > 0 && draft.Remembered[0].AgeSeconds >= RememberSeconds(draft) {
		draft.Horizon, draft.Remembered = draft.Remembered[0], draft.Remembered[1:]
	}
}

// AgeIDsEvery is how often the leader must tell the log that time has passed, or zero if it need not.
func AgeIDsEvery(c *wire.Cluster) time.Duration {
	if RememberSeconds(c) <= 0 || c.Trim.GetPosition() <= c.Horizon.GetPosition() {
		return 0
	}
	return time.Duration(min(max(RememberSeconds(c)/horizonSteps, 1), int64(longestUntold.Seconds()))) * time.Second
}

// ageIDs takes seconds that a leader has counted by its monotonic clock, so no time of day is involved.
func (s *State) ageIDs(seconds int64) {
	if AgeIDsEvery(s.Cluster()) == 0 {
		return
	}
	draft := s.draft()
	for _, past := range draft.Remembered {
		past.AgeSeconds += seconds
	}
	trim, n := draft.Trim.Position, len(draft.Remembered)
	if n == 0 || draft.Remembered[n-1].Position < trim && draft.Remembered[n-1].AgeSeconds >= RememberSeconds(draft)/horizonSteps {
		draft.Remembered = append(draft.Remembered, &wire.PastTrim{Position: trim, UnixMilli: s.Date().UnixMilli})
	}
	MoveHorizon(draft, s.Date())
	s.cluster.Store(draft)
}

// MoveTrimBack is for a recovery, which may leave the log with records that had been trimmed.
// The folder must hold those after the position kept, with their IDs.
func MoveTrimBack(draft *wire.Cluster, trim *wire.Mark, kept uint64) {
	if draft.Trim, draft.Remembered = trim, nil; draft.Horizon.GetPosition() > kept {
		draft.Horizon.Position = kept
	}
}
