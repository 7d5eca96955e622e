package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

const (
	// A stage has a queue if it takes leastQueueMS longer than in the run's quickest second.
	leastQueueMS = 10
	// A phase is at a limit if it has refusedAtLimit of its attempts refused, or offered more than committed by as much.
	refusedAtLimit = 0.01
	// noStage is the limit when writes are held back though no stage has a queue.
	noStage = "admission"
)

// Waits says where the committed writes of a phase waited, by the validators' own clocks.
type Waits struct {
	// Stages are in a write's order, and their means add up to about Whole's.
	Stages []StageWait `json:"stages"`
	Whole  StageWait   `json:"whole"`
	// Limit names the stage with the longest queue, in a phase that could not take its load.
	Limit      string          `json:"limit,omitempty"`
	Validators []ValidatorWait `json:"validators"`
}

// StageWait is one stage. One that is found by subtraction has no p99.
type StageWait struct {
	Name   string   `json:"name"`
	MeanMS float64  `json:"mean_ms"`
	P99MS  *float64 `json:"p99_under_ms"`
	// QueueMS is how much of the mean was absent in the run's quickest second.
	QueueMS float64 `json:"queue_ms"`
}

// ValidatorWait is one validator, with the whole wait of the writes that entered by it.
type ValidatorWait struct {
	Number int      `json:"number"`
	Cores  float64  `json:"cores"`
	SyncMS float64  `json:"sync_ms"`
	Writes float64  `json:"writes_per_s"`
	MeanMS float64  `json:"mean_ms"`
	P99MS  *float64 `json:"p99_under_ms"`
}

// WaitsOf gives each of the validators' seconds to the phase in which it starts.
func WaitsOf(phases []Span, seconds []Meter) []Waits {
	bySecond := map[time.Duration][]Meter{}
	for _, m := range seconds {
		bySecond[m.At] = append(bySecond[m.At], m)
	}
	quickest := map[string]float64{}
	for _, meters := range bySecond {
		if w := waitsIn(meters); w.Whole.MeanMS > 0 {
			for _, stage := range w.Stages {
				if least, seen := quickest[stage.Name]; !seen || stage.MeanMS < least {
					quickest[stage.Name] = stage.MeanMS
				}
			}
		}
	}
	all := make([]Waits, len(phases))
	for p, span := range phases {
		all[p] = waitsIn(slices.DeleteFunc(slices.Clone(seconds), func(m Meter) bool { return m.At < span.Start || m.At >= span.End }))
		for i := range all[p].Stages {
			stage := &all[p].Stages[i]
			stage.QueueMS = round(max(stage.MeanMS-quickest[stage.Name], 0), 10)
		}
	}
	return all
}

func waitsIn(seconds []Meter) (w Waits) {
	timings, byValidator := map[string]Timing{}, map[int][]Meter{}
	for _, m := range seconds {
		byValidator[m.Validator] = append(byValidator[m.Validator], m)
		for stage, timing := range m.Timings {
			timings[stage] = timings[stage].plus(1, timing)
		}
	}
	if timings[WholeWait].Writes == 0 {
		return w
	}
	var syncs []float64
	for _, number := range slices.Sorted(maps.Keys(byValidator)) {
		w.Validators = append(w.Validators, validatorWait(byValidator[number]))
		syncs = append(syncs, w.Validators[len(w.Validators)-1].SyncMS)
	}
	slices.Sort(syncs)
	timed := func(name string) StageWait {
		return StageWait{Name: name, MeanMS: millis(timings[name].mean()), P99MS: timings[name].p99()}
	}
	rest := func(name string, ms float64) StageWait { return StageWait{Name: name, MeanMS: round(max(ms, 0), 10)} }
	ordering, committing := timed("ordering"), timed("committing").MeanMS
	syncing := min(syncs[len(syncs)/2], committing) // the slowest disk that a majority needs
	w.Whole, w.Stages = timed(WholeWait), []StageWait{
		timed("checking"), timed("gathering"), timed("packing"), rest("forwarding", timed("awaiting").MeanMS-ordering.MeanMS-committing),
		ordering, rest("spreading", committing-syncing), rest("syncing", syncing),
	}
	return w
}

func validatorWait(seconds []Meter) ValidatorWait {
	var whole Timing
	var cpu, sync float64
	for _, m := range seconds {
		whole, cpu, sync = whole.plus(1, m.Timings[WholeWait]), cpu+m.CPUSeconds, sync+m.SyncSeconds
	}
	count := float64(len(seconds))
	return ValidatorWait{seconds[0].Validator, round(cpu/count, 100), millis(sync / count), round(whole.Writes/count, 1), millis(whole.mean()), whole.p99()}
}

func (r *Report) addWaits(run *Run) {
	for p, w := range run.Waits[:min(len(run.Waits), len(run.Phases))] {
		if len(w.Stages) == 0 {
			continue
		}
		phase := r.Phases[run.Phases[p].Name]
		if phase.Refused > refusedAtLimit*phase.Attempts || phase.Goodput < (1-refusedAtLimit)*phase.Offered {
			longest := slices.MaxFunc(w.Stages, func(a, b StageWait) int { return cmp.Compare(a.QueueMS, b.QueueMS) })
			if w.Limit = longest.Name; longest.QueueMS < leastQueueMS {
				w.Limit = noStage
			}
		}
		phase.Waits = &w
		r.Phases[run.Phases[p].Name] = phase
	}
}

func (r *Report) summarizeWaits(table io.Writer) {
	headed := false
	for _, name := range r.phaseOrder {
		w := r.Phases[name].Waits
		if w == nil {
			continue
		}
		if !headed {
			fmt.Fprint(table, "\nmean ms\t")
			for _, stage := range w.Stages {
				fmt.Fprint(table, stage.Name, "\t")
			}
			fmt.Fprintln(table, "in all\tmost cores\tlimit\t")
			headed = true
		}
		fmt.Fprint(table, name, "\t")
		for _, stage := range w.Stages {
			fmt.Fprintf(table, "%.1f\t", stage.MeanMS)
		}
		busiest := slices.MaxFunc(w.Validators, func(a, b ValidatorWait) int { return cmp.Compare(a.Cores, b.Cores) })
		fmt.Fprintf(table, "%.1f\t%.1f\t%s\t\n", w.Whole.MeanMS, busiest.Cores, cmp.Or(w.Limit, "-"))
	}
}
