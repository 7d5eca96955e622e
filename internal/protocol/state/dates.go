package state

import (
	"cmp"
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// MaxDateSteps is how many steps the state remembers. Once it holds that many, the
// dates before the first may be in any order.
const MaxDateSteps = 1024

const maxLeaps = 64

// Date is that of the last batch, which may have been trimmed. Any goroutine may call it.
// The Cluster that is read afterwards holds every step that came before the date.
func (s *State) Date() record.Date { return record.Date{UnixMilli: s.date.Load()} }

// Leaps lists some places where the dates went forward by over a minute, oldest first.
// They show which dates a trimmed part of the log cannot have held. Any goroutine may call it.
func (s *State) Leaps() []*wire.DateStep {
	if leaps := s.leaps.Load(); leaps != nil {
		return *leaps
	}
	return nil
}

// noteLeap keeps the largest, since a quiet log leaps at every record.
func (s *State) noteLeap(leap *wire.DateStep) {
	leaps := append(slices.Clone(s.Leaps()), leap)
	if len(leaps) > maxLeaps {
		i := slices.Index(leaps, slices.MinFunc(leaps, func(a, b *wire.DateStep) int { return cmp.Compare(a.To-a.From, b.To-b.From) }))
		leaps = slices.Delete(leaps, i, i+1)
	}
	s.leaps.Store(&leaps)
}

// takeDate follows the dates of the batches, and notes each step. A batch with no known
// date counts too, since the one that it repeats may be of a batch that was in rows or never proposed.
func (s *State) takeDate(d *record.Description) {
	step := &wire.DateStep{Position: d.First, From: s.date.Load(), To: d.Date.UnixMilli}
	if step.To == 0 || step.To == step.From || step.To < step.From && s.Level() < record.Level3 {
		return
	}
	if steps := s.Cluster().GetDateSteps(); step.To < step.From || len(steps) > 0 && undoes(step, steps[len(steps)-1]) {
		draft := s.draft()
		draft.DateSteps = append(draft.DateSteps[max(len(steps)+1-MaxDateSteps, 0):], step)
		s.changed = s.index
		s.cluster.Store(draft)
	} else if step.To-step.From > record.DateTolerance.Milliseconds() {
		s.noteLeap(step)
	}
	s.date.Store(step.To)
}

// undoes reports whether the dates leap forward as far as they last went back, to
// beyond where they had been. No reader needs such a step, but old logs must replay to the same state.
func undoes(leap, back *wire.DateStep) bool {
	return back.To < back.From && leap.From < back.From && leap.To >= back.From &&
		leap.To-leap.From >= back.From-back.To-record.DateTolerance.Milliseconds()
}

// cutDates forgets the steps after a position, and returns a date that is no earlier than that position's.
func cutDates(draft *wire.Cluster, date int64, keptThrough uint64) int64 {
	i := slices.IndexFunc(draft.DateSteps, func(step *wire.DateStep) bool { return step.Position > keptThrough })
	if i < 0 {
		return date
	}
	date, draft.DateSteps = draft.DateSteps[i].From, draft.DateSteps[:i]
	return date
}
