package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// show formats a figure that may be missing.
func show[T any](format string, value *T) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf(format, *value)
}

const progressRow = "%5v  %-10.10v %9v %9v %9v %8v %10v %8v %10v\n"

// ProgressHeader heads the lines of Second.Progress.
func ProgressHeader() string {
	return fmt.Sprintf(progressRow, "time", "phase", "offered", "goodput", "refused", "unknown", "ack p99 ms", "backlog", "outboxes")
}

// Progress is one line of a run's live output.
func (s *Second) Progress() string {
	return fmt.Sprintf(progressRow, fmt.Sprintf("%ds", s.Second+1), s.Phase, int(s.Offered), int(s.Goodput),
		int(s.Refused), int(s.Unknown), show("%.1f", s.AckP99), s.Backlog, s.Outboxes)
}

// Summary writes the figures that matter most, and the verdict.
func (r *Report) Summary(out io.Writer) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "phase\toffered/s\tgoodput/s\tstored bytes\tof disk\trefused/s\tunknown/s\tack p50 ms\tack p99 ms\trefusal p99 ms\tlight first try\ton return\t")
	for _, name := range r.phaseOrder {
		phase := r.Phases[name]
		summarizeRow(table, name, phase)
		if len(phase.Groups) > 1 {
			for _, group := range slices.Sorted(maps.Keys(phase.Groups)) {
				summarizeRow(table, name+"/"+group, Phase{Figures: phase.Groups[group]})
			}
		}
		for _, region := range slices.Sorted(maps.Keys(phase.Regions)) {
			summarizeRow(table, name+"@"+region, Phase{Figures: phase.Regions[region]})
		}
	}
	r.summarizeWaits(table)
	if err := table.Flush(); err != nil {
		return err
	}

	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	line("")
	for _, f := range r.Faults {
		line("fault       %s at %.1f s: longest gap %d ms; unavailable for %d s", f, f.At, f.GapMS, f.Unavailable)
		if f.Withheld > 0 {
			line("            they were stopped for %.1f%% of the time", 100*f.Withheld)
		}
	}
	line("unavailable %d s, in which under %.0f%% of light gateways' writes committed at the first try", r.Unavailable, 100*availablePart)
	line("backlog     at most %d of %d; drained in %s", r.BacklogMax, r.BacklogBound, show("%.2f s", r.Drain))
	if r.Settle != nil {
		line("outboxes    settled in %.1f s", *r.Settle)
	} else if left := r.Seconds[len(r.Seconds)-1].Outboxes; left > 0 {
		line("outboxes    held %d writes when the load ended", left)
	}
	if r.Accuracy != nil {
		line("reported    %v", r.Accuracy)
	}
	line("leadership  %d changes; longest gap %d ms; %d of %d voters current at the end",
		r.LeaderChanges, r.LongestGapMS, r.CurrentVoters, r.Voters)
	if r.CPU != nil {
		line("validators  %.0f s of CPU; the worst used %s of memory and logged %s", *r.CPU, show("%.0f MiB", r.PeakRSSMiB), show("%d bytes", r.LogBytes))
	}
	if r.ArchiveLag > 0 {
		line("archive     at most %.1f s behind", r.ArchiveLag)
	}
	if r.CrossRegionBytes != nil {
		line("regions     %d MiB crossed between them", *r.CrossRegionBytes>>20)
	}
	var cores float64
	for _, phase := range r.Phases {
		cores = max(cores, *cmp.Or(phase.GeneratorCores, &cores))
	}
	line("the lab     %.0f s of CPU in the generator and readers, with %.1f cores in their busiest phase; %.0f s in its proxies", r.GeneratorCPU, cores, r.ProxyCPU)
	if r.OwnTailDelayP99 != nil {
		line("own tails   had their records with a p99 of %.0f ms after the acknowledgement", *r.OwnTailDelayP99)
	}
	if r.Lookups+r.LookupsUnavailable > 0 {
		line("lookups     %d checked, with a p99 of %s; %d unavailable, and %d skipped", r.Lookups, show("%.1f ms", r.LookupP99), r.LookupsUnavailable, r.LookupsSkipped)
	}
	line("checked     %d acknowledged writes against a log of %d; %d read back, and %d more unavailable",
		r.Acknowledged, r.LastPosition, r.ReadBacks, r.ReadBacksUnavailable)
	for _, note := range r.Notes {
		line("note        %s", note)
	}
	for _, violation := range r.Violations {
		line("VIOLATION   %s", violation)
	}
	line("")
	if !r.Valid {
		line("The run is NOT VALID: its speeds say nothing about the cluster. Try a smaller --scale.")
	}
	if len(r.Violations) == 0 {
		line("Every promise held.")
	}
	_, err := io.WriteString(out, text.String())
	return err
}

func summarizeRow(table io.Writer, name string, f Phase) {
	var ofDisk *float64
	if f.OfDisk != nil {
		ofDisk = new(100 * *f.OfDisk)
	}
	fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%s\t%s\t%.0f\t%.0f\t%s\t%s\t%s\t%s\t%s\t\n", name, f.Offered, f.Goodput,
		show("%.0f", f.BytesPerRecord), show("%.1f%%", ofDisk), f.Refused, f.Unknown, show("%.1f", f.AckP50), show("%.1f", f.AckP99), show("%.1f", f.RefusalP99),
		show("%.4f", f.LightFirstTry), show("%.4f", f.AcceptedOnReturn))
}
