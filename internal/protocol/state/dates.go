package state

import (
	"math"
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// Date is that of the last batch, which may have been trimmed. Any goroutine may call it.
func (s *State) Date() record.Date { return record.Date{UnixMilli: s.date.Load()} }

// Disorder is nil unless the dates have ever gone back. It includes all before a Date that
// was read earlier. Any goroutine may call it.
func (s *State) Disorder() *wire.DateDisorder { return s.disorder.Load() }

// TrimmedTimes is nil until something has been trimmed. Any goroutine may call it.
func (s *State) TrimmedTimes() *wire.TrimmedTimes { return s.trimmedTimes.Load() }

// SetTrimmedTimes takes what this validator has worked out from its own log.
func (s *State) SetTrimmedTimes(times *wire.TrimmedTimes) { s.trimmedTimes.Store(times) }

// takeDate follows the dates of the batches. A batch with no known date counts too,
// since the one that it repeats may be of a batch that was in rows or never proposed.
func (s *State) takeDate(d *record.Description) {
	from, to := s.date.Load(), d.Date.UnixMilli
	if to == 0 || to == from || to < from && s.Level() < record.Level3 {
		return
	}
	if to < from {
		s.disorder.Store(widen(s.Disorder(), d.First-1, from))
	}
	if s.Level() == record.Level3 {
		s.noteStep(d.First, from, to)
	}
	s.date.Store(to)
}

func widen(d *wire.DateDisorder, through uint64, highest int64) *wire.DateDisorder {
	return &wire.DateDisorder{Through: max(d.GetThrough(), through), Highest: max(d.GetHighest(), highest)}
}

const maxDateSteps = 1024

// noteStep keeps the replicated state of level 3, by which release 0.4.0 finds a range. That
// lists each place where the dates go back, or leap forward as far as they last went back.
func (s *State) noteStep(position uint64, from, to int64) {
	steps, undoes := s.Cluster().GetDateSteps(), false
	if len(steps) > 0 {
		back := steps[len(steps)-1]
		undoes = back.To < back.From && from < back.From && to >= back.From && to-from >= back.From-back.To-record.DateTolerance.Milliseconds()
	}
	if to < from || undoes {
		draft := s.draft()
		draft.DateSteps = append(draft.DateSteps[max(len(steps)+1-maxDateSteps, 0):], &wire.DateStep{Position: position, From: from, To: to})
		s.changed = s.index
		s.cluster.Store(draft)
	}
}

// disorderOf also reads the checkpoints of earlier releases, which have only the latest steps.
func disorderOf(c *wire.Checkpoint) *wire.DateDisorder {
	disorder, steps := c.DateDisorder, c.Cluster.GetDateSteps()
	for _, step := range steps {
		disorder = widen(disorder, step.Position-1, step.From)
	}
	if len(steps) == maxDateSteps {
		disorder = widen(disorder, 0, math.MaxInt64)
	}
	return disorder
}

// cutDates gives a checkpoint the dates of another, for a log that now ends at a position.
func cutDates(c, from *wire.Checkpoint, keptThrough uint64) {
	c.DateUnixMilli, c.DateDisorder, c.TrimmedTimes = from.DateUnixMilli, disorderOf(from), from.TrimmedTimes
	if c.DateDisorder.GetThrough() > keptThrough {
		c.DateDisorder = &wire.DateDisorder{Through: keptThrough, Highest: c.DateDisorder.Highest}
	}
	steps := c.Cluster.DateSteps
	if i := slices.IndexFunc(steps, func(step *wire.DateStep) bool { return step.Position > keptThrough }); i >= 0 {
		c.DateUnixMilli, c.Cluster.DateSteps = steps[i].From, steps[:i]
	}
	if c.TrimmedTimes.GetThrough() > keptThrough {
		c.TrimmedTimes = nil // it counts records that are not kept
	}
}
