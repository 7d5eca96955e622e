package sequencer

import (
	"maps"
	"time"

	"github.com/weirlog/weir/internal/protocol/host"
)

// onCommit settles the writes of the entries that the commit index has passed.
// It does not wait for the leader's own disk: a majority of followers will do.
func (s *Sequencer) onCommit(now time.Time, commit uint64) {
	s.commit = commit
	committedBefore := len(s.unapplied)
	for len(s.uncommitted) > 0 && s.uncommitted[0].index <= commit {
		last := s.uncommitted[0]
		s.uncommitted[0] = nil
		s.uncommitted, s.unapplied = s.uncommitted[1:], append(s.unapplied, last)
		for _, r := range last.runs {
			r.settle()
			s.Timings.Note(host.Ordering, last.proposedAt.Sub(r.arrived), r.count())
			s.Timings.Note(host.Committing, now.Sub(last.proposedAt), r.count())
		}
		for _, w := range last.deferred {
			w.settle()
		}
	}
	if committed := s.unapplied[committedBefore:]; len(committed) > 0 {
		s.credit.onCommit(now, committed)
		s.noteCharges(committed)
	}
}

// onApplied hands IDs over from the pending set to the index.
func (s *Sequencer) onApplied(applied uint64) {
	s.applied = applied
	for through := s.arrivals.seenByAll(applied); len(s.unapplied) > 0 && s.unapplied[0].index <= through; {
		for _, r := range s.unapplied[0].runs {
			s.pending.remove(r)
		}
		s.released, s.unapplied[0] = s.unapplied[0].index, nil
		s.unapplied = s.unapplied[1:]
	}
	if len(s.keyChanges) > 0 {
		maps.DeleteFunc(s.keyChanges, func(_ string, index uint64) bool { return index <= applied })
	}
}
