package load

import (
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/compare/internal/plan"
)

// Measure counts the records whose answers came between From and To.
type Measure struct {
	Load plan.Load `json:"load"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`

	Committed int64 `json:"committed"`
	// Refused counts attempts, since a closed loop tries again.
	Refused int64 `json:"refused"`
	Unknown int64 `json:"unknown"`
	// Dropped found an open loop's window full, and was never sent.
	Dropped int64 `json:"dropped"`
	// P50 and P99 are the waits of requests that committed a record.
	P50 time.Duration `json:"p50"`
	P99 time.Duration `json:"p99"`
	// FirstError shows one reason why a record did not commit.
	FirstError string `json:"first_error,omitempty"`
	// ClientCores shows whether the driver was itself the limit.
	ClientCores float64 `json:"client_cores"`
}

// Goodput is records committed in time, a second.
func (m Measure) Goodput() float64 { return float64(m.Committed) / m.To.Sub(m.From).Seconds() }

// tally builds a Measure from many goroutines.
type tally struct {
	mu      sync.Mutex
	measure Measure
	waits   []time.Duration
}

func (t *tally) covers(now time.Time) bool {
	return !now.Before(t.measure.From) && now.Before(t.measure.To)
}

// answered counts one attempt. final is false if some of its writes will be sent again.
func (t *tally) answered(writes []Write, err error, wait time.Duration, final bool) {
	if !t.covers(time.Now()) {
		return
	}
	var counts [Refused + 1]int64
	for _, w := range writes {
		counts[w.Outcome]++
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.measure.Committed += counts[Committed]
	t.measure.Refused += counts[Refused]
	t.measure.Unknown += counts[Unknown]
	if final && counts[Committed] > 0 {
		t.waits = append(t.waits, wait)
	}
	if err != nil && t.measure.FirstError == "" {
		t.measure.FirstError = err.Error()
	}
}

func (t *tally) dropped(records int) {
	if t.covers(time.Now()) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.measure.Dropped += int64(records)
	}
}

func (t *tally) finish() Measure {
	if len(t.waits) > 0 {
		slices.Sort(t.waits)
		t.measure.P50, t.measure.P99 = t.waits[len(t.waits)/2], t.waits[len(t.waits)*99/100]
	}
	return t.measure
}
