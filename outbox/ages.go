package outbox

import (
	"slices"
	"time"
)

const (
	// milestonesPerKeep spaces the milestones, so a payload may outstay Config.Keep by that part of it.
	milestonesPerKeep = 32
	maxMilestones     = 2 * milestonesPerKeep
)

// ages tells how old the commits are, without trusting any one clock.
type ages struct {
	// Ran is how long the outbox had run, over all its starts, when this was stored.
	Ran        time.Duration `json:"ran,omitempty"`
	Milestones []milestone   `json:"marks,omitempty"`
	// No restore will call for the voids through the position Expired.
	Expired uint64 `json:"expired,omitempty"`
}

// A milestone says that everything through a position had committed by some moment.
type milestone struct {
	Epoch    uint64 `json:"epoch"`
	Position uint64 `json:"position"`
	// The moment is given by the running time, by this machine's clock, and by the log's date for the position.
	Ran   time.Duration `json:"ran"`
	Clock time.Time     `json:"clock"`
	Log   time.Time     `json:"log,omitzero"`
}

func (a *ages) wants(next milestone, keep time.Duration) bool {
	if len(a.Milestones) == 0 {
		return true
	}
	last := a.Milestones[len(a.Milestones)-1]
	return next.Position > last.Position && max(next.Ran-last.Ran, next.Clock.Sub(last.Clock).Abs()) >= keep/milestonesPerKeep
}

// add takes the place of the last milestone if there are too many, which only keeps payloads longer.
func (a *ages) add(next milestone) {
	a.Milestones = append(slices.Clone(a.Milestones[:min(len(a.Milestones), maxMilestones-1)]), next)
}

func (a *ages) remove(unwanted func(milestone) bool) {
	if slices.ContainsFunc(a.Milestones, unwanted) {
		a.Milestones = slices.DeleteFunc(slices.Clone(a.Milestones), unwanted)
	}
}

// older returns the milestones that are surely older than keep. The running time proves that
// by itself. Time that the outbox was down counts only if its clock and the log's agree.
func (a *ages) older(keep, ran time.Duration) (old []milestone) {
	for _, m := range a.Milestones {
		last := a.Milestones[len(a.Milestones)-1]
		if ran-m.Ran >= keep || !m.Log.IsZero() && min(last.Clock.Sub(m.Clock), last.Log.Sub(m.Log)) >= keep {
			old = append(old, m)
		}
	}
	return old
}
