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
	Settle          *float64  `json:"settle_s"`
	Accuracy        *Accuracy `json:"outbox_accuracy,omitempty"`
	LongestGapMS    int64     `json:"longest_gap_ms"`
	Unavailable     int       `json:"unavailable_s"`
	Acknowledged    int64     `json:"acknowledged"`
	TailDelayP99    *float64  `json:"tail_delay_p99_ms"`
	OwnTailDelayP99 *float64  `json:"own_tail_delay_p99_ms"`
	LookupP99       *float64  `json:"lookup_p99_ms"`
	Stored
	Counts

	Phases  map[string]Phase `json:"phases"`
	Faults  []Event          `json:"faults"`
	Seconds []Second         `json:"seconds"`

	// Raw is kept only in a part's report, for Merge.
	Raw *Run `json:"-"`

	phaseOrder []string
}

// Phase is the figures of one phase.
type Phase struct {
	Start   float64  `json:"start_s"`
	Seconds float64  `json:"duration_s"`
	Settle  *float64 `json:"settle_s,omitempty"`
	// OfDisk is the goodput as a fraction of StoredLimit.
	OfDisk *float64 `json:"of_disk"`
	// GeneratorCores is the mean of the seconds that start in the phase.
	GeneratorCores *float64 `json:"generator_cores"`
	Stored
	Figures
	Regions map[string]Figures `json:"regions,omitempty"`
	Waits   *Waits             `json:"waits,omitempty"`
}

// Second is the figures of one second, counted from 0.
type Second struct {
	Second   int    `json:"second"`
	Phase    string `json:"phase"`
	Outboxes int64  `json:"outboxes"`
	// Unavailable is set if light gateways were not served.
	Unavailable bool     `json:"unavailable,omitempty"`
	Reported    Reported `json:"reported"`
	// These two are of the generator and the checker.
	GeneratorCores  float64 `json:"generator_cores"`
	GeneratorRSSMiB int64   `json:"generator_rss_mib"`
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
		Violations: append([]string{}, run.Violations...), Notes: append(append([]string{}, run.Notes...), run.lostDetail()...),
		TailDelayP99: run.TailDelay.Millis(0.99), OwnTailDelayP99: run.OwnTailDelay.Millis(0.99), LookupP99: run.LookupWait.Millis(0.99), Phases: map[string]Phase{},
	}
	if len(run.Parts) < run.PartCount {
		r.Raw = run
	}
	r.addPhases(run)
	r.addSeconds(run)
	r.addStored()
	r.addCores()
	r.addWaits(run)
	r.addGaps(run)
	r.addAvailability(run)
	r.addBacklog(run)
	if r.Raw == nil && run.Widened == 0 { // a part has only some of the outboxes
		r.Accuracy = accuracyOf(run)
	}
	return r
}

func (r *Run) end() time.Duration { return r.Phases[len(r.Phases)-1].End }

func (r *Report) addPhases(run *Run) {
	for _, cell := range run.ByPhase.List {
		r.Acknowledged += int64(cell.Settle.below(math.Inf(1)))
	}
	var settles []*float64
	regions := len(run.Regions)
	byRegion := run.fold(&run.ByPhase, len(run.Phases)*regions, func(s Slot) int { return s.Phase*regions + s.Region })
	for p, tallies := range run.fold(&run.ByPhase, len(run.Phases), func(s Slot) int { return s.Phase }) {
		span := run.Phases[p]
		length := span.End - span.Start
		r.phaseOrder = append(r.phaseOrder, span.Name)
		r.Phases[span.Name] = Phase{
			Start: Seconds(span.Start), Seconds: Seconds(length), Settle: span.Settle, Figures: Summarize(run.Groups, tallies, length.Seconds()),
			Regions: map[string]Figures{},
		}
		for i, name := range run.Regions {
			own := sum(byRegion[p*regions+i])
			r.Phases[span.Name].Regions[name] = own.figures(length.Seconds(), fairShare(run.Groups, tallies))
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
	end, step := run.end(), run.step()
	var spent float64
	for i, tallies := range run.fold(&run.BySecond, int((end+step-1)/step), func(s Slot) int { return s.Second }) {
		start := time.Duration(i) * step
		seconds := min(end-start, step).Seconds()
		second := Second{Second: int(start / time.Second), Figures: Summarize(run.Groups, tallies, seconds)}
		if i < len(run.Costs) {
			cost := run.Costs[i]
			second.GeneratorCores, second.GeneratorRSSMiB, spent = round((cost.CPU-spent)/seconds, 100), cost.PeakRSSMiB, cost.CPU
		}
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

func (r *Report) addCores() {
	for name, phase := range r.Phases {
		var cores, seconds float64
		for i := range r.Seconds {
			if r.Seconds[i].Phase == name {
				cores, seconds = cores+r.Seconds[i].GeneratorCores, seconds+1
			}
		}
		if seconds > 0 {
			phase.GeneratorCores = new(round(cores/seconds, 100))
			r.Phases[name] = phase
		}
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

// encode packs a part's seconds with its other measurements, from which Merge gives them back.
func (r *Report) encode() ([]byte, error) {
	if r.Raw == nil {
		return json.MarshalIndent(r, "", "  ")
	}
	packed, err := r.Raw.pack()
	if err != nil {
		return nil, err
	}
	part := struct {
		Report
		Raw []byte `json:"raw"`
	}{*r, packed}
	part.Seconds = []Second{}
	return json.Marshal(&part)
}

// WriteFile saves the report as JSON.
func (r *Report) WriteFile(path string) error {
	text, err := r.encode()
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
