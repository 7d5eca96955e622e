package load

import (
	"bytes"
	"context"
	"sync"
	"time"
)

// Check compares what a system answered with what it stored.
type Check struct {
	Stored int64 `json:"stored"`
	// Late was stored although its client gave up. That is wasted work, but no fault.
	Late int64 `json:"late"`

	Missing          int64 `json:"missing"`
	Misplaced        int64 `json:"misplaced"`
	Altered          int64 `json:"altered"`
	Repeated         int64 `json:"repeated"`
	RefusedYetStored int64 `json:"refused_yet_stored"`
	NeverSent        int64 `json:"never_sent"`
}

// Faults counts the records that contradict an answer.
func (c Check) Faults() int64 {
	return c.Missing + c.Misplaced + c.Altered + c.Repeated + c.RefusedYetStored + c.NeverSent
}

// pageEntries lets the ledger grow without a long copy in the middle of a measurement.
const pageEntries = 1 << 16

type entry struct {
	place   uint64
	outcome Outcome
	stored  bool
}

// ledger hands out a run's IDs and remembers the answer to each.
type ledger struct {
	first ID

	mu     sync.Mutex
	issued uint64
	pages  []*[pageEntries]entry
}

func newLedger() *ledger { return &ledger{first: firstID(time.Now())} }

func (l *ledger) at(n uint64) *entry { return &l.pages[n/pageEntries][n%pageEntries] }

// issue returns count new writes, with consecutive IDs.
func (l *ledger) issue(count int) []Write {
	l.mu.Lock()
	from := l.issued
	l.issued += uint64(count)
	for uint64(len(l.pages))*pageEntries < l.issued {
		l.pages = append(l.pages, new([pageEntries]entry))
	}
	l.mu.Unlock()

	writes := make([]Write, count)
	for i := range writes {
		writes[i].ID = l.first.WithNumber(from + uint64(i))
	}
	return writes
}

func (l *ledger) note(writes []Write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range writes {
		*l.at(w.ID.Number()) = entry{place: w.Place, outcome: w.Outcome}
	}
}

// check reads the target back. It may be called once, when no write is in flight.
func (l *ledger) check(ctx context.Context, target Target) (c Check, err error) {
	err = target.ReadBack(ctx, l.first.WithNumber(l.issued-1), func(id ID, body []byte, place uint64) {
		sent := id.Body()
		intact := bytes.Equal(body, sent[:target.BodyBytes()])
		l.mu.Lock()
		defer l.mu.Unlock()
		c.Stored++
		if id.WithNumber(0) != l.first || id.Number() >= l.issued {
			c.NeverSent++
			return
		}
		e := l.at(id.Number())
		switch {
		case e.stored:
			c.Repeated++
		case !intact:
			c.Altered++
		case e.outcome == Refused:
			c.RefusedYetStored++
		case e.outcome == Unknown:
			c.Late++
		case e.place != place:
			c.Misplaced++
		}
		e.stored = true
	})
	if err != nil {
		return Check{}, err
	}
	for n := range l.issued {
		if e := l.at(n); e.outcome == Committed && !e.stored {
			c.Missing++
		}
	}
	return c, nil
}
