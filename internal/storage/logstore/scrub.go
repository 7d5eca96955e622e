package logstore

import (
	"cmp"
	"errors"
	"sort"
)

// scrubReadBytes bounds the memory of a Scrub.
const scrubReadBytes = 1 << 20

// Scrub checks about maxBytes of entries, lists those that are damaged, and notes any flaw around them. It
// starts at the index in cursor, or at the log's end if that is zero, and moves
// the cursor back. At the log's start it leaves the cursor zero.
//
// Going back, a pass always ends. Going forward, one that was slower than the
// writes would never leave the segment that retention is about to remove.
func (l *Log) Scrub(cursor *uint64, maxBytes int) error {
	for budget := int64(maxBytes); budget > 0; {
		if last := l.Last().Index; *cursor == 0 || *cursor > last {
			*cursor = last
			if err := l.checkSegmentsAfter(last); err != nil {
				return err
			}
		}
		run, gapStart, err := l.stretchEndingAt(*cursor, min(budget, scrubReadBytes))
		switch {
		case errors.Is(err, ErrTrimmed):
			*cursor = 0
			return nil
		case errors.Is(err, ErrBeyondEnd):
			continue // the end was replaced meanwhile
		case err != nil:
			return err
		case budget < int64(maxBytes) && run.bytes() > budget:
			return run.file.release()
		}
		start := cmp.Or(gapStart, run.offset())
		run.file.DropStalePages(start, run.offset()+run.bytes()-start)
		if gapStart != 0 {
			if err := l.checkGaps(&run, gapStart); err != nil {
				return errors.Join(err, run.file.release())
			}
		}
		err = run.fetch(func(index uint64, _ frame, whole bool) bool {
			if !whole {
				_ = l.noteDamage(index) // The list is the result.
			}
			return true
		})
		if err == nil {
			err = l.checkSegmentsAfter(run.first - 1)
		}
		if err != nil {
			return err
		}
		if *cursor, budget = run.first-1, budget-run.bytes(); *cursor <= l.Base().Index {
			*cursor = 0
			return nil
		}
	}
	return nil
}

// stretchEndingAt plans a read of an entry, and of those before it that fit in budget.
// In the last segment, gapStart is where the frames between it and the entry before begin.
func (l *Log) stretchEndingAt(index uint64, budget int64) (run stretch, gapStart int64, err error) {
	err = l.withEntry(index, func(s *segment) {
		slots := s.slots[:index-s.before.Index]
		end := slots[len(slots)-1].end()
		skip := sort.Search(len(slots)-1, func(i int) bool { return end-int64(slots[i].offset) <= budget })
		run = stretch{file: s.file.hold(), header: &s.header, first: s.before.Index + 1 + uint64(skip), slots: slots[skip:]}
		if s == l.active() {
			if gapStart = framesOffset; skip > 0 {
				gapStart = slots[skip-1].end()
			}
		}
	})
	return run, gapStart, err
}
