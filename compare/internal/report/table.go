package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/weirlog/weir/compare/internal/load"
)

// row gathers the runs of one load in one setup.
type row struct {
	label                             string
	goodput, p99, cpu                 []float64
	refused, unknown, client, busiest []float64
	runs, passed                      int
}

// WriteTable writes Markdown, with a row for each load of each setup.
func (r Results) WriteTable(w io.Writer) {
	var rows []*row
	for _, run := range r.Runs {
		for _, m := range run.Measures {
			label := describe(run, m)
			at := slices.IndexFunc(rows, func(other *row) bool { return other.label == label })
			if at < 0 {
				at, rows = len(rows), append(rows, &row{label: label})
			}
			rows[at].add(run, m, r.cpuSeconds(m))
		}
	}
	fmt.Fprintln(w, "| Setup | Load | Records/s | p99, ms | CPU, µs a record | Refused/s | Unknown/s | Cores: busiest server | Cores: driver | Checked |")
	fmt.Fprintln(w, "|"+strings.Repeat(" --- |", 10))
	for _, row := range rows {
		fmt.Fprintf(w, "| %s | %s | %s | %s | %s | %s | %s | %s | %d of %d |\n", row.label,
			cell(row.goodput, slices.Min, 0), cell(row.p99, slices.Max, 0), cell(row.cpu, slices.Max, 1),
			cell(row.refused, slices.Max, 0), cell(row.unknown, slices.Max, 0),
			cell(row.busiest, slices.Max, 1), cell(row.client, slices.Max, 1), row.passed, row.runs)
	}
}

// cpuSeconds lists what each server that was running used during m.
func (r Results) cpuSeconds(m load.Measure) (each []float64) {
	for _, usage := range r.Usage {
		if seconds, ok := usage.Between(m.From, m.To); ok {
			each = append(each, seconds)
		}
	}
	return each
}

func (r *row) add(run Run, m load.Measure, cpuSeconds []float64) {
	seconds := m.To.Sub(m.From).Seconds()
	r.runs++
	if run.Err() == nil {
		r.passed++
	}
	r.goodput = append(r.goodput, m.Goodput())
	r.refused = append(r.refused, float64(m.Refused)/seconds)
	r.unknown = append(r.unknown, float64(m.Unknown)/seconds)
	r.client = append(r.client, m.ClientCores)
	if m.Committed == 0 {
		return
	}
	r.p99 = append(r.p99, m.P99.Seconds()*1e3)
	// With a server's samples missing, the sum would flatter the system.
	if len(cpuSeconds) == run.Servers {
		total := 0.0
		for _, used := range cpuSeconds {
			total += used
		}
		r.cpu = append(r.cpu, total/float64(m.Committed)*1e6)
		r.busiest = append(r.busiest, slices.Max(cpuSeconds)/seconds)
	}
}

// describe fills the first two columns.
func describe(run Run, m load.Measure) string {
	trial := run.Trial
	setup := []string{fmt.Sprintf("%s × %d", trial.System, run.Servers), string(trial.Mode)}
	if trial.Signatures != "" {
		setup = append(setup, string(trial.Signatures))
	}
	if speed, slowed := trial.DiskSpeed(); slowed {
		setup = append(setup, speed.String())
	}
	if trial.ToLeader {
		setup = append(setup, "to leader")
	}
	if trial.Connections > 1 {
		setup = append(setup, fmt.Sprintf("%d connections", trial.Connections))
	}
	traffic := []string{fmt.Sprintf("batch %d", m.Load.Batch)}
	if m.Load.Rate > 0 {
		traffic = append(traffic, fmt.Sprintf("rate %d", m.Load.Rate))
	}
	if m.Load.Window > 0 {
		traffic = append(traffic, fmt.Sprintf("window %d", m.Load.Window))
	}
	return strings.Join(slices.Concat(setup, trial.Env, trial.Settings), ", ") + " | " + strings.Join(traffic, ", ")
}

// cell gives the median, and after several runs the worst in brackets.
func cell(values []float64, worst func([]float64) float64, decimals int) string {
	switch len(values) {
	case 0:
		return "-"
	case 1:
		return fmt.Sprintf("%.*f", decimals, values[0])
	}
	sorted := slices.Sorted(slices.Values(values))
	middle := float64(len(sorted)-1) / 2
	median := (sorted[int(math.Floor(middle))] + sorted[int(math.Ceil(middle))]) / 2
	return fmt.Sprintf("%.*f (%.*f)", decimals, median, decimals, worst(values))
}
