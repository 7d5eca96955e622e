package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/lab/check"
)

// A run is not valid if more than lateFraction of any phase's attempts were
// ready to send over LateAfter past their time.
const (
	LateAfter    = 100 * time.Millisecond
	lateFraction = 0.01
)

// faultEcho is how long after a fault is undone a gap still counts as its doing.
const faultEcho = 2 * time.Second

// Report is the JSON that `weir bench` writes.
type Report struct {
	Header
	Valid      bool     `json:"valid"`
	Violations []string `json:"violations"`
	Notes      []string `json:"notes"`

	BacklogMax  int64 `json:"backlog_max"`
	BacklogSeen int64 `json:"backlog_by_gateways"`
	Cluster
	Settle       *float64  `json:"settle_s"`
	Accuracy     *Accuracy `json:"outbox_accuracy,omitempty"`
	LongestGapMS int64     `json:"longest_gap_ms"`
	Acknowledged int64     `json:"acknowledged"`
	TailDelayP99 *float64  `json:"tail_delay_p99_ms"`
	Stored
	Counts

	Phases  map[string]Phase `json:"phases"`
	Faults  []Event          `json:"faults"`
	Seconds []Second         `json:"seconds"`

	// Raw is kept only in a part's report, for Merge.
	Raw *Run `json:"raw,omitempty"`

	phaseOrder []string
}

// Phase is the figures of one phase.
type Phase struct {
	Start   float64  `json:"start_s"`
	Seconds float64  `json:"duration_s"`
	Settle  *float64 `json:"settle_s,omitempty"`
	// OfDisk is the goodput as a fraction of StoredLimit.
	OfDisk *float64 `json:"of_disk"`
	Stored
	Figures
}

// Second is the figures of one second, counted from 0.
type Second struct {
	Second   int      `json:"second"`
	Phase    string   `json:"phase"`
	Outboxes int64    `json:"outboxes"`
	Reported Reported `json:"reported"`
	Sample
	Stored
	Figures
}

// Seconds rounds a duration to the millisecond.
func Seconds(d time.Duration) float64 { return round(d.Seconds(), 1000) }

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// Build works out a run's figures.
func Build(run *Run) *Report {
	r := &Report{
		Header: run.Header, Cluster: run.Cluster, Counts: run.Counts, Valid: true,
		Violations: append([]string{}, run.Violations...), Notes: append([]string{}, run.Notes...),
		TailDelayP99: run.TailDelay.Millis(0.99), Phases: map[string]Phase{},
	}
	if len(run.Parts) < run.PartCount {
		r.Raw = run
	}
	r.addPhases(run)
	r.addSeconds(run)
	r.addStored()
	r.addGaps(run)
	r.addBacklog(run)
	if r.Raw == nil { // a part has only some of the outboxes
		r.Accuracy = accuracyOf(run)
	}
	return r
}

func (r *Run) end() time.Duration { return r.Phases[len(r.Phases)-1].End }

// fold sums the cells that fall within the load, by row and group.
func (r *Run) fold(rows int, row func(Slot) int) [][]Tally {
	sums := make([][]Tally, rows)
	for i := range sums {
		sums[i] = make([]Tally, len(r.Groups))
	}
	for _, cell := range r.Cells {
		if cell.Phase < len(r.Phases) && row(cell.Slot) < rows {
			sums[row(cell.Slot)][cell.Group].Merge(&cell.Tally)
		}
	}
	return sums
}

func (r *Report) addPhases(run *Run) {
	for _, cell := range run.Cells {
		r.Acknowledged += int64(cell.Settle.below(math.Inf(1)))
	}
	var settles []*float64
	for p, tallies := range run.fold(len(run.Phases), func(s Slot) int { return s.Phase }) {
		span := run.Phases[p]
		length := span.End - span.Start
		r.phaseOrder = append(r.phaseOrder, span.Name)
		r.Phases[span.Name] = Phase{
			Start: Seconds(span.Start), Seconds: Seconds(length), Settle: span.Settle, Figures: Summarize(run.Groups, tallies, length.Seconds()),
		}
		if span.UntilSettled {
			settles = append(settles, span.Settle)
		}
		var attempts, late int64
		for i := range tallies {
			attempts, late = attempts+tallies[i].Attempts, late+tallies[i].Late
		}
		if float64(late) > lateFraction*float64(attempts) {
			r.Valid = false
			r.Notes = append(r.Notes, fmt.Sprintf("the generator fell behind in phase %q: %d of %d attempts were over %v late",
				span.Name, late, attempts, LateAfter))
		}
	}
	r.Settle = slowest(settles...)
}

// slowest is the highest of some times, where nil means never.
func slowest(times ...*float64) (worst *float64) {
	for _, t := range times {
		if t == nil {
			return nil
		}
		if worst == nil || *t > *worst {
			worst = t
		}
	}
	return worst
}

func (r *Report) addSeconds(run *Run) {
	end := run.end()
	for i, tallies := range run.fold(int(math.Ceil(end.Seconds())), func(s Slot) int { return s.Second }) {
		start := time.Duration(i) * time.Second
		second := Second{Second: i, Figures: Summarize(run.Groups, tallies, min(end-start, time.Second).Seconds())}
		second.Phase = run.Phases[slices.IndexFunc(run.Phases, func(s Span) bool { return start < s.End })].Name
		if i < len(run.Outboxes) {
			second.Outboxes = run.Outboxes[i]
		}
		if i < len(run.Reported) {
			second.Reported = run.Reported[i]
		}
		if i < len(run.Samples) {
			second.Sample = run.Samples[i]
		}
		r.Seconds = append(r.Seconds, second)
	}
}

func (r *Report) addGaps(run *Run) {
	gaps := run.Activity.gaps(run.end())
	r.LongestGapMS = longestGap(gaps, 0, run.end())
	r.Faults = append([]Event{}, run.Faults...)
	for i := range r.Faults {
		f := &r.Faults[i]
		f.GapMS = longestGap(gaps, duration(f.At), duration(f.Until)+faultEcho)
	}
}

// addBacklog holds both accounts of the backlog to the bound. A generator that
// is behind reads its answers late, so its account does not count.
func (r *Report) addBacklog(run *Run) {
	if r.Valid {
		r.BacklogSeen = run.Activity.mostHeld()
	}
	r.BacklogMax = max(r.BacklogCounted, r.BacklogSeen)
	if r.BacklogMax > r.BacklogBound {
		r.Violations = append(r.Violations, fmt.Sprintf("%s: the bound is %d, but validators counted a backlog of %d and gateways saw one of %d",
			check.OverBound, r.BacklogBound, r.BacklogCounted, r.BacklogSeen))
	}
}

// WriteFile saves the report as JSON. A part's is not indented, as it holds
// every histogram.
func (r *Report) WriteFile(path string) error {
	text, err := json.Marshal(r)
	if r.Raw == nil {
		text, err = json.MarshalIndent(r, "", "  ")
	}
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
