package outboxes

import (
	"cmp"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// moment is the present by both of a row's clocks.
type moment struct {
	sinceOrigin time.Duration
	unixMicro   int64
}

func (t *Table) moment(now time.Time) moment {
	return moment{now.Sub(t.origin), t.timeOfDay(now).UnixMicro()}
}

// ageMS counts from when the report was made, which cannot be later than when it was heard.
func (r *row) ageMS(now moment) int64 {
	return max((now.sinceOrigin - r.heard).Milliseconds(), (now.unixMicro-r.madeUS)/1000)
}

// sum adds up reports of one gateway that have writes waiting.
type sum struct {
	gateway uint32
	waiting int64
	// The oldest write had waited for oldestMS when it was reported, and by now for waitedMS.
	oldestMS, waitedMS int64
	// ageMS is that of the earliest report.
	ageMS int64
}

func (s *sum) add(r *row, now moment) {
	if r.waiting > 0 {
		age, oldest := r.ageMS(now), int64(r.oldestMS)
		s.waiting += int64(r.waiting)
		s.oldestMS, s.waitedMS, s.ageMS = max(s.oldestMS, oldest), max(s.waitedMS, oldest+age), max(s.ageMS, age)
	}
}

func (s *sum) describe(name string, silent bool) api.GatewayOutbox {
	return api.GatewayOutbox{
		Name: name, Reported: true, Waiting: s.waiting, OldestSeconds: seconds(s.oldestMS), ReportAgeSeconds: seconds(s.ageMS), Silent: silent,
	}
}

func (s *sum) addTo(totals *api.OutboxTotals) {
	totals.Waiting += s.waiting
	totals.Gateways++
	totals.OldestSeconds = max(totals.OldestSeconds, seconds(s.waitedMS))
}

func seconds(ms int64) float64 { return float64(ms) / 1000 }

func (t *Table) describe(r *row, now moment) api.SourceOutbox {
	one := api.SourceOutbox{Source: r.source, Waiting: int64(r.waiting), ReportAgeSeconds: seconds(r.ageMS(now))}
	if r.waiting > 0 {
		one.OldestSeconds, one.Silent = seconds(int64(r.oldestMS)), t.summary.isSilent(r, now.sinceOrigin)
	} else if int64(r.oldestMS) > silentAfter.Milliseconds() { // a backlog that was all under way
		one.OldestSeconds = seconds(int64(r.oldestMS))
	}
	return one
}

// Gateway lists and adds up the latest reports of one gateway's outboxes.
func (t *Table) Gateway(at time.Time, gateway uint32, name string) api.GatewayOutbox {
	var total sum
	var each []api.SourceOutbox
	now, anySending := t.moment(at), false
	for r := range t.rows(gateway) {
		if r.flags&forgotten != 0 {
			continue
		}
		total.add(r, now)
		each, anySending = append(each, t.describe(r, now)), anySending || !t.summary.isSilent(r, now.sinceOrigin)
	}
	known := seconds(t.known(at).Milliseconds())
	if len(each) == 0 {
		return api.GatewayOutbox{Name: name, KnownSeconds: known}
	}
	all := total.describe(name, total.waiting > 0 && !anySending)
	if total.waiting == 0 {
		all.ReportAgeSeconds = slices.MinFunc(each, func(a, b api.SourceOutbox) int {
			return cmp.Compare(a.ReportAgeSeconds, b.ReportAgeSeconds)
		}).ReportAgeSeconds
	}
	slices.SortFunc(each, func(a, b api.SourceOutbox) int { return cmp.Compare(a.Source, b.Source) })
	all.Outboxes, all.KnownSeconds = each, known
	return all
}
