package outbox

import (
	"slices"
	"time"
)

const (
	// marksPerKeep spaces the marks, so a payload may outstay Config.Keep by that part of it.
	marksPerKeep = 32
	maxMarks     = 2 * marksPerKeep
)

// ages tells how old the commits are, without trusting any one clock.
type ages struct {
	// Ran is how long the outbox had run, over all its starts, when this was stored.
	Ran   time.Duration `json:"ran,omitempty"`
	Marks []mark        `json:"marks,omitempty"`
}

// A mark says that everything through a position had committed by some moment.
type mark struct {
	Epoch    uint64 `json:"epoch"`
	Position uint64 `json:"position"`
	// The moment is given by the running time, by this machine's clock, and by the log's date for the position.
	Ran   time.Duration `json:"ran"`
	Clock time.Time     `json:"clock"`
	Log   time.Time     `json:"log,omitzero"`
}

func (a *ages) wants(next mark, keep time.Duration) bool {
	if len(a.Marks) == 0 {
		return true
	}
	last := a.Marks[len(a.Marks)-1]
	return next.Position > last.Position && max(next.Ran-last.Ran, next.Clock.Sub(last.Clock).Abs()) >= keep/marksPerKeep
}

// add takes the place of the last mark if there are too many, which only keeps payloads longer.
func (a *ages) add(next mark) {
	a.Marks = append(slices.Clone(a.Marks[:min(len(a.Marks), maxMarks-1)]), next)
}

func (a *ages) remove(unwanted func(mark) bool) {
	if slices.ContainsFunc(a.Marks, unwanted) {
		a.Marks = slices.DeleteFunc(slices.Clone(a.Marks), unwanted)
	}
}

// older returns the marks that are surely older than keep. The running time proves that
// by itself. Time that the outbox was down counts only if its clock and the log's agree.
func (a *ages) older(keep, ran time.Duration) (old []mark) {
	for _, m := range a.Marks {
		last := a.Marks[len(a.Marks)-1]
		if ran-m.Ran >= keep || !m.Log.IsZero() && min(last.Clock.Sub(m.Clock), last.Log.Sub(m.Log)) >= keep {
			old = append(old, m)
		}
	}
	return old
}
