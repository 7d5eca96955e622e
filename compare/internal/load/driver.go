package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/weirlog/weir/compare/internal/plan"
)

const (
	// openTimeout runs from when a request was due, as a gateway's would.
	openTimeout = time.Second
	// closedTimeout is long, so that a stall shows as a wait and not as a loss.
	closedTimeout = 5 * time.Second
	// retryPause is how long a closed loop leaves a refused write before it tries again.
	retryPause = 5 * time.Millisecond
)

// Driver runs loads against one target, and then checks them all.
type Driver struct {
	target  Target
	answers *answers
}

// NewDriver starts a run with IDs of its own.
func NewDriver(target Target) *Driver { return &Driver{target: target, answers: newAnswers()} }

// Run returns once the load has ended and none of its requests is in flight.
func (d *Driver) Run(ctx context.Context, load plan.Load) (Measure, error) {
	start := time.Now()
	from := start.Add(load.Warm)
	t := &tally{measure: Measure{Load: load, From: from, To: from.Add(load.For)}}
	cpuBefore, err := ownCPUSeconds()
	if err != nil {
		return Measure{}, err
	}
	if load.Rate == 0 {
		d.closedLoop(ctx, load, t)
	} else {
		d.openLoop(ctx, load, start, t)
	}
	cpuAfter, err := ownCPUSeconds()
	if err != nil {
		return Measure{}, err
	}
	measure := t.finish()
	measure.ClientCores = (cpuAfter - cpuBefore) / (load.Warm + load.For).Seconds()
	return measure, ctx.Err()
}

// Check reads back what the loads wrote. It waits first until the target
// commits again, since an overloaded one may need a minute to get there.
func (d *Driver) Check(ctx context.Context) (Check, error) {
	for {
		probe := d.answers.issue(1)
		err := d.attempt(ctx, probe, time.Now().Add(openTimeout))
		if probe[0].Outcome == Committed {
			return d.answers.check(ctx, d.target)
		}
		if ctx.Err() != nil {
			return Check{}, fmt.Errorf("it commits nothing, although the load has stopped: %w", err)
		}
		time.Sleep(retryPause)
	}
}

func (d *Driver) attempt(ctx context.Context, writes []Write, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := d.target.Write(ctx, writes)
	d.answers.note(writes)
	return err
}

func (d *Driver) closedLoop(ctx context.Context, load plan.Load, t *tally) {
	running := func() bool { return ctx.Err() == nil && time.Now().Before(t.measure.To) }
	var senders sync.WaitGroup
	for range load.Window {
		senders.Go(func() {
			for running() {
				// A request's wait runs until its last record is in, through any refusals.
				writes, began := d.answers.issue(load.Batch), time.Now()
				for len(writes) > 0 && running() {
					err := d.attempt(ctx, writes, time.Now().Add(closedTimeout))
					again := refusedOf(writes)
					t.answered(writes, err, time.Since(began), len(again) == 0)
					if err != nil {
						time.Sleep(retryPause)
					}
					writes = again
				}
			}
		})
	}
	senders.Wait()
}

// refusedOf returns the refused writes, ready for another attempt.
func refusedOf(writes []Write) (again []Write) {
	for _, w := range writes {
		if w.Outcome == Refused {
			again = append(again, Write{ID: w.ID})
		}
	}
	return again
}

// openLoop needs no window to bound its goroutines: each ends at its timeout.
func (d *Driver) openLoop(ctx context.Context, load plan.Load, start time.Time, t *tally) {
	var senders sync.WaitGroup
	defer senders.Wait()
	var inFlight atomic.Int64
	gap := float64(time.Second) * float64(load.Batch) / float64(load.Rate)
	for sent := 0.0; ctx.Err() == nil; sent++ {
		due := start.Add(time.Duration(sent * gap))
		if !due.Before(t.measure.To) {
			return
		}
		time.Sleep(time.Until(due))
		if load.Window > 0 && inFlight.Load() >= int64(load.Window) {
			t.dropped(load.Batch)
			continue
		}
		inFlight.Add(1)
		writes := d.answers.issue(load.Batch)
		senders.Go(func() {
			defer inFlight.Add(-1)
			err := d.attempt(ctx, writes, due.Add(openTimeout))
			wait := time.Since(due)
			if wait > openTimeout {
				writes = slices.Repeat([]Write{{Outcome: Unknown}}, len(writes))
			}
			t.answered(writes, err, wait, true)
		})
	}
}

func ownCPUSeconds() (float64, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	stat, err := self.Stat()
	return stat.CPUTime(), err
}
