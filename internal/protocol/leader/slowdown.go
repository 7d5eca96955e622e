package leader

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/sequencer"
)

const (
	slowdownStep = 2 * time.Second
	// slowdownSteps in a row outlast flow control's own search for a new capacity.
	slowdownSteps = 5
	// leastOwnDelay is more than a healthy leader adds to a commit.
	leastOwnDelay = 20 * time.Millisecond
)

// slowdown notices a rush that commits under half of what this term has managed, while neither the
// voters' disks nor their distance explain the delay. Then the leader's own link or cores are the limit.
// If all are as slow, its successor has seen no better, and stays.
type slowdown struct {
	at   time.Time
	last sequencer.Output
	// The most that has committed in a step. Both must fall, since a change of payloads moves only one.
	bestWrites, bestBytes float64
	steps                 int
}

// lasts takes each view, and reports whether the slowdown has gone on for long enough to hand over.
func (s *slowdown) lasts(v *View, o sequencer.Output) bool {
	if s.at.IsZero() {
		s.at, s.last = v.Now, o
	}
	if took := v.Now.Sub(s.at); took >= slowdownStep {
		writes, bytes := float64(o.Committed.Writes-s.last.Committed.Writes)/took.Seconds(), float64(o.Committed.Bytes-s.last.Committed.Bytes)/took.Seconds()
		s.bestWrites, s.bestBytes = max(s.bestWrites, writes), max(s.bestBytes, bytes)
		halved := writes > 0 && 2*writes < s.bestWrites && 2*bytes < s.bestBytes
		explained := o.Delay < max(slowerBy*(v.MedianSyncDelay+v.RoundTrip), leastOwnDelay)
		if s.steps++; !halved || !o.OverCapacity || explained {
			s.steps = 0
		}
		s.at, s.last = v.Now, o
	}
	return s.steps >= slowdownSteps
}
