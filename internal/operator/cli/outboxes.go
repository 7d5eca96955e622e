package cli

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	largestNamed, stalestNamed = 5, 2
	// A backlog that would not clear or double within steadyFor is steady.
	steadyFor = 24 * time.Hour
)

// printOutboxes gives the rows on the writes that wait at gateways.
func printOutboxes(o *api.OutboxStatus, row func(label, text string)) {
	if o.Waiting == 0 || len(o.Largest) == 0 {
		row("Waiting", "none in the latest reports")
	} else {
		printWaiting(o, row)
	}
	var silent []string
	for _, g := range o.Silent[:min(len(o.Silent), largestNamed)] {
		silent = append(silent, fmt.Sprintf("%s (%s, %v ago)", g.Name, Number(g.Waiting), wholeSeconds(g.ReportAgeSeconds)))
	}
	if len(silent) > 0 {
		row("Silent", fmt.Sprintf("outboxes of %s stopped sending with writes waiting: %s", Count(o.SilentGateways, "gateway"), strings.Join(silent, ", ")))
	}
	var stalest []string
	for _, s := range o.Coverage.Stalest[:min(len(o.Coverage.Stalest), stalestNamed)] {
		stalest = append(stalest, fmt.Sprintf("%s (outbox %d, %v ago)", s.Gateway, s.Source, wholeSeconds(s.ReportAgeSeconds)))
	}
	if len(stalest) > 0 {
		row("Reports", fmt.Sprintf("%s known; the oldest from %s", Number(o.Coverage.Outboxes), strings.Join(stalest, ", ")))
	}
	row("Unknown", describeUnknown(o.Coverage.KnownSeconds))
}

// describeUnknown says which outboxes the validators cannot know of.
func describeUnknown(knownSeconds float64) string {
	if knownSeconds < 1 {
		return "any outbox may be missing, until this validator has the others' reports"
	}
	return fmt.Sprintf("any outbox that has not reported in the last %v may be missing", wholeSeconds(math.Floor(knownSeconds)))
}

func printWaiting(o *api.OutboxStatus, row func(label, text string)) {
	row("Waiting", describeTotals(o.OutboxTotals))
	// Nobody can check a gateway's word, so a total that rests on one says so.
	if others := o.WithoutLargest; 2*others.Waiting < o.Waiting && others.Waiting > 0 {
		row("", fmt.Sprintf("most of that is %s's report; without it, %s", o.Largest[0].Name, describeTotals(others)))
	}
	var largest []string
	for _, g := range o.Largest[:min(len(o.Largest), largestNamed)] {
		largest = append(largest, fmt.Sprintf("%s (%s, oldest %v)", g.Name, Number(g.Waiting), wholeSeconds(g.OldestSeconds)))
	}
	row("Held back", strings.Join(largest, ", "))
}

func describeTotals(t api.OutboxTotals) string {
	text := fmt.Sprintf("%s at %s, the oldest for %v", Count(t.Waiting, "write"), Count(t.Gateways, "gateway"), wholeSeconds(t.OldestSeconds))
	switch rate := math.Abs(t.GrowthPerSecond); {
	case t.OldestSeconds < 1: // on their way, and not held back
		return text
	case rate == 0: // as it also is when no trend is known
		return text
	case rate*steadyFor.Seconds() < float64(t.Waiting):
		return text + "; steady"
	case t.GrowthPerSecond > 0:
		return fmt.Sprintf("%s; growing by %s a second", text, Number(math.Ceil(rate)))
	default:
		return fmt.Sprintf("%s; falling by %s a second, clear in about %v", text, Number(math.Ceil(rate)), wholeSeconds(max(t.ClearSeconds, 1)))
	}
}

// DescribeOutbox puts one gateway's reports into lines.
func DescribeOutbox(g api.GatewayOutbox) []string {
	unknown := "Unknown: " + describeUnknown(g.KnownSeconds) + "."
	if !g.Reported {
		return []string{fmt.Sprintf("No validator in reach has a report from %s.", g.Name), unknown}
	}
	lines := []string{fmt.Sprintf("The latest reports of %s add up to %s waiting.", g.Name, Count(g.Waiting, "write"))}
	for _, o := range g.Outboxes {
		lines = append(lines, "  "+describeReport(o))
		if o.Silent {
			lines = append(lines, fmt.Sprintf("  If it is gone for good, have its writes sent again, and then run: weir gateway forget-outbox %s %d", g.Name, o.Source))
		}
	}
	return append(lines, unknown)
}

// DescribeUnsettled has a line for each outbox, or gateway with none, whose merchant must be asked.
func DescribeUnsettled(all api.UnsettledPage) (lines []string) {
	for _, g := range all.Gateways {
		if !g.Reported {
			lines = append(lines, g.Name+": No outbox is known.")
		}
		for _, o := range g.Outboxes {
			lines = append(lines, g.Name+": "+describeReport(o))
		}
	}
	return append(lines, fmt.Sprintf("%s may still hold transfers from before then. Where a gateway has several, %s.",
		Count(len(all.Gateways), "gateway"), describeUnknown(all.KnownSeconds)))
}

func describeReport(o api.SourceOutbox) string {
	name, ago := fmt.Sprint("Outbox ", o.Source), wholeSeconds(o.ReportAgeSeconds)
	if o.Source == 0 {
		name = "The last writer with no outbox"
	}
	if o.Waiting == 0 && o.OldestSeconds > 0 {
		return fmt.Sprintf("%s was sending the last of its writes %v ago, the oldest of which had waited for %v.", name, ago, wholeSeconds(o.OldestSeconds))
	}
	if o.Waiting == 0 {
		return fmt.Sprintf("%s had nothing waiting %v ago.", name, ago)
	}
	text := fmt.Sprintf("%s had %s waiting %v ago, the oldest for %v.", name, Count(o.Waiting, "write"), ago, wholeSeconds(o.OldestSeconds))
	if o.Silent {
		text += " It has been silent since, so the cluster's totals leave it out."
	}
	return text
}

func wholeSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds)) * time.Second
}

func describeFormat(f *api.FormatStatus) string {
	text := fmt.Sprintf("level %d", f.Level)
	if f.UpgradeComplete {
		return text + "; no upgrade is under way"
	}
	text += fmt.Sprintf("; UPGRADE INCOMPLETE: it rises to level %d", f.Newest)
	if len(f.WaitsFor) > 0 {
		return text + " once these run the newer release and are in reach: " + strings.Join(f.WaitsFor, ", ")
	}
	return text + " once every validator has run for a minute"
}
