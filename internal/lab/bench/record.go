package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/child"
	"github.com/weirlog/weir/internal/lab/report"
)

const (
	// settledAge is the oldest that a write may be in a settled outbox.
	settledAge = time.Second
	// progressLag lets most of a second's answers arrive before its line is shown.
	progressLag = 300 * time.Millisecond
)

// recorder gathers the generator's counts as the load runs.
type recorder struct {
	*run
	faults  *faults
	settles map[int]*float64 // by phase
	shown   int              // seconds
}

// record follows the load until it is done.
func (r *run) record(ctx context.Context, done <-chan struct{}, faults *faults) {
	c := &recorder{run: r, faults: faults, settles: map[int]*float64{}}
	for _, group := range r.scenario.Gateways {
		r.result.Groups = append(r.result.Groups, report.Group{Name: group.Name, RecordBytes: group.RecordBytes()})
	}
	pause.For(ctx, -r.now())
	r.cpuBefore = child.OwnUsage().CPU
	fmt.Fprint(r.Progress, report.ProgressHeader())
	for c.now() < c.end() && pause.For(ctx, min(samplePeriod, c.end()-c.now())) {
		c.watchSettling()
		c.countOutboxes(c.now())
		for c.now() >= time.Duration(c.shown+1)*time.Second+progressLag {
			c.show()
		}
	}
	r.monitor.endLoad(r.start.Add(c.end()))
	c.countOutboxes(c.end() + time.Second - 1)
	<-done
	for ctx.Err() == nil && c.shown < len(r.result.Outboxes) {
		c.show()
	}
	c.collect()
	for p, span := range r.generator.Phases() {
		span.UntilSettled, span.Settle = r.scenario.Phases[p].UntilSettled, c.settles[p]
		r.result.Phases = append(r.result.Phases, span)
	}
}

func (c *recorder) end() time.Duration {
	phases := c.generator.Phases()
	return phases[len(phases)-1].End
}

// countOutboxes closes every second that ends by a time.
func (c *recorder) countOutboxes(until time.Duration) {
	for len(c.result.Outboxes) < int(until/time.Second) {
		writes, _ := c.generator.Outboxes()
		c.result.Outboxes = append(c.result.Outboxes, writes)
		c.result.Reported = append(c.result.Reported, c.monitor.reported())
		c.result.Costs = append(c.result.Costs, c.cost())
	}
}

// watchSettling ends an until_settled phase when it has. The phase runs on
// while faults are still to come, or if other parts cannot be told.
func (c *recorder) watchSettling() {
	now := c.now()
	for p, span := range c.generator.Phases() {
		if !c.scenario.Phases[p].UntilSettled || now <= span.Start || now >= span.End {
			continue
		}
		if _, oldest := c.generator.Outboxes(); oldest >= settledAge {
			continue
		}
		if c.settles[p] == nil {
			c.settles[p] = new(report.Seconds(now - span.Start))
		}
		if c.site.part.Of == 1 && !c.faults.due(span.End) {
			c.generator.EndPhase(p)
		}
	}
}

func (c *recorder) collect() { c.generator.Collect(c.result.Count) }

// show closes the next second's sample, and prints its line.
func (c *recorder) show() {
	c.collect()
	start := time.Duration(c.shown) * time.Second
	second := report.Second{Second: c.shown, Outboxes: c.result.Outboxes[min(c.shown, len(c.result.Outboxes)-1)]}
	second.Sample = c.monitor.second(c.shown)
	second.RSSMiB, second.TailDelayMS = c.site.worstRSS(), c.readers.takeLongestDelay().Milliseconds()
	c.result.Samples = append(c.result.Samples, second.Sample)

	tallies := make([]report.Tally, len(c.result.Groups))
	for p, span := range c.generator.Phases() {
		if span.Start <= start {
			second.Phase = span.Name
		}
		for g := 0; g < len(tallies) && span.Start < start+time.Second && span.End > start; g++ {
			tallies[g].Merge(c.result.BySecond.At(report.Slot{Second: c.shown, Phase: p, Group: g}))
		}
	}
	second.Figures = report.Summarize(c.result.Groups, tallies, min(c.end()-start, time.Second).Seconds())
	fmt.Fprint(c.Progress, second.Progress())
	c.shown++
}
