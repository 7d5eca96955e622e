package rush

import (
	"fmt"
	"slices"
	"time"
)

// figures describes one phase.
type figures struct {
	seconds float64
	// committed and bytes count what was acknowledged within the timeout.
	committed, bytes, refused   int
	unknown                     int // of the refused
	rogueCommitted              int
	light, lightFirstTry        int
	rogue, rogueFirstTry        int
	returns, acceptedOnReturn   int
	waits                       []time.Duration
	settledAfter, lastRefusalAt time.Duration
	// farWaits is those at the last third of the validators.
	farWaits []time.Duration
	// attempts counts the writes sent in each tenth of a second.
	attempts []int

	// By gateway: the writes that arose, and those acknowledged at the first try.
	arose, firstTry []int32
}

func (f *figures) goodput() float64       { return float64(f.committed) / f.seconds }
func (f *figures) byteRate() float64      { return float64(f.bytes) / f.seconds }
func (f *figures) lightFraction() float64 { return float64(f.lightFirstTry) / float64(f.light) }
func (f *figures) onReturn() float64      { return float64(f.acceptedOnReturn) / float64(f.returns) }

func (f *figures) rogueFraction() float64 { return float64(f.rogueFirstTry) / float64(f.rogue) }
func (f *figures) far() *figures          { return &figures{waits: f.farWaits} }

func (f *figures) wait(quantile float64) time.Duration {
	if len(f.waits) == 0 {
		return 0
	}
	slices.Sort(f.waits)
	return f.waits[int(quantile*float64(len(f.waits)-1))]
}

func (f *figures) attempted(at time.Duration, writes int) {
	tenth := int(at / (second / 10))
	f.attempts = append(f.attempts, make([]int, max(tenth+1-len(f.attempts), 0))...)
	f.attempts[tenth] += writes
}

// peakAttempts is the writes sent a second, in the busiest tenth of one.
func (f *figures) peakAttempts() float64 { return 10 * float64(slices.Max(append(f.attempts, 0))) }

func (f *figures) acknowledged(bytes int, wait time.Duration) {
	f.waits = append(f.waits, wait)
	if wait <= timeout {
		f.committed++
		f.bytes += bytes
	}
}

// together sums the phases' acknowledgements, refusals and first tries.
func together(phases ...*figures) *figures {
	all := &figures{}
	for _, f := range phases {
		all.seconds, all.committed, all.bytes = all.seconds+f.seconds, all.committed+f.committed, all.bytes+f.bytes
		all.light, all.lightFirstTry = all.light+f.light, all.lightFirstTry+f.lightFirstTry
		all.returns, all.acceptedOnReturn = all.returns+f.returns, all.acceptedOnReturn+f.acceptedOnReturn
		all.refused, all.waits = all.refused+f.refused, append(all.waits, f.waits...)
	}
	return all
}

func (f *figures) String() string {
	return fmt.Sprintf("goodput %5.0f (%5.2f MiB/s) refused/s %5.0f p50 %3d p99 %3d (far %3d) light %.4f return %.3f settled %.0fs last refusal %.1fs",
		f.goodput(), f.byteRate()/(1<<20), float64(f.refused)/f.seconds, f.wait(0.5).Milliseconds(), f.wait(0.99).Milliseconds(), f.far().wait(0.99).Milliseconds(),
		f.lightFraction(), f.onReturn(), f.settledAfter.Seconds(), f.lastRefusalAt.Seconds())
}
