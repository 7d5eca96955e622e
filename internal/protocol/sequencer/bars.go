package sequencer

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/storage/record"
)

// bar is a lookup that waits to say too_old. Each validator bounds its own.
type bar struct {
	key   record.Key
	since time.Time
	done  func(barred bool)
}

// Bar raises a gateway's limit to an ID that some validator may have forgotten. It reports true
// once no attempt at that ID can commit, other than one that has been applied already.
func (s *Sequencer) Bar(now time.Time, key record.Key, done func(barred bool)) {
	s.tooOld.bars = append(s.tooOld.bars, bar{key, now, done})
}

func (s *Sequencer) answerBars() {
	s.tooOld.bars = slices.DeleteFunc(s.tooOld.bars, func(b bar) bool {
		// An attempt that passed its check before the limit rose is still on its way to the log.
		barred := underLimit(b.key, s.State.Gateways.View()) && !s.pending.has(b.key)
		over := barred || s.now.Sub(b.since) > longestJob
		if over {
			b.done(barred)
		}
		return over
	})
}
