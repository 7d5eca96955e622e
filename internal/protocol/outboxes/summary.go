package outboxes

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	summarizeEvery = 250 * time.Millisecond
	// rowsPerMilli spaces out the summaries of very many rows, which run on the loop.
	rowsPerMilli = 500
	largestShown = 10

	// A gateway with writes waiting sends all the time, unless it is told to pause, which
	// clients hold to a minute. One that stays quiet for longer than these has gone away.
	silentAfter      = 5 * time.Second
	silentAfterPause = 2 * time.Minute

	// The trend is taken over trendSpan. It begins warmUp after writes do, since
	// until then the totals rise only because reports are coming in.
	trendSpan = 8 * time.Second
	warmUp    = 2 * time.Second
)

// Situation is what the cluster does with writes, which decides what silence means.
type Situation struct {
	// Taking is false while this validator can take no writes, and so no reports.
	Taking       bool
	OverCapacity bool
}

// Namer returns the name of a registered gateway.
type Namer func(gateway uint32) string

type summary struct {
	status api.OutboxStatus
	due    time.Time
	// The last times, since the origin, at which no gateway could send, and at which some had to pause.
	stoppedAt, pausedAt time.Duration
	trend               []point // oldest first
}

type point struct {
	at                  time.Duration
	all, withoutLargest int64
}

// Status returns the latest summary.
func (t *Table) Status() api.OutboxStatus { return t.summary.status }

// Gateway returns one gateway's latest report.
func (t *Table) Gateway(now time.Time, gateway uint32, name string) api.GatewayOutbox {
	r := t.row(gateway)
	if r.at == 0 {
		return api.GatewayOutbox{Name: name}
	}
	return api.GatewayOutbox{
		Name: name, Reported: true, Waiting: int64(r.waiting), OldestSeconds: r.oldestSeconds(),
		ReportAgeSeconds: float64((now.Sub(t.origin) - r.at).Milliseconds()) / 1000,
		Silent:           r.waiting > 0 && !r.counted,
	}
}

func (r *row) oldestSeconds() float64 {
	if r.waiting == 0 {
		return 0
	}
	return float64(r.oldestMS) / 1000
}

// Due reports whether it is time to call Summarize.
func (t *Table) Due(now time.Time) bool { return !now.Before(t.summary.due) }

// Summarize drops the gateways that have emptied or gone silent, and adds up the rest.
func (t *Table) Summarize(now time.Time, situation Situation, name Namer) {
	s, at := &t.summary, now.Sub(t.origin)
	if !situation.Taking || s.stoppedAt == 0 {
		s.stoppedAt = at
	}
	if !situation.Taking || situation.OverCapacity {
		s.pausedAt = at
	}
	t.counted = slices.DeleteFunc(t.counted, func(gateway uint32) bool {
		r := t.row(gateway)
		silent := at-max(r.at, s.pausedAt) > silentAfter || at-max(r.at, s.stoppedAt) > silentAfterPause
		r.counted = r.waiting > 0 && !silent
		return !r.counted
	})

	status, largest := api.OutboxStatus{}, t.largest()
	for _, gateway := range largest {
		status.Largest = append(status.Largest, t.Gateway(now, gateway, name(gateway)))
	}
	for _, gateway := range t.counted {
		r := t.row(gateway)
		if r.addTo(&status.OutboxTotals); gateway != largest[0] {
			r.addTo(&status.WithoutLargest)
		}
	}
	s.follow(at, &status)
	s.status = status
	s.due = now.Add(max(summarizeEvery, time.Duration(len(t.counted)/rowsPerMilli)*time.Millisecond))
}

func (r *row) addTo(totals *api.OutboxTotals) {
	totals.Waiting += int64(r.waiting)
	totals.Gateways++
	totals.OldestSeconds = max(totals.OldestSeconds, r.oldestSeconds())
}

// largest returns the counted gateways with the most waiting, in falling order.
func (t *Table) largest() (top []uint32) {
	for _, gateway := range t.counted {
		waiting, place := t.row(gateway).waiting, len(top)
		for place > 0 && waiting > t.row(top[place-1]).waiting {
			place--
		}
		if place < largestShown {
			top = slices.Insert(top[:min(len(top), largestShown-1)], place, gateway)
		}
	}
	return top
}

// follow adds the totals to the trend, and fills in what the trend says.
func (s *summary) follow(at time.Duration, status *api.OutboxStatus) {
	if at-s.stoppedAt < warmUp {
		s.trend = s.trend[:0]
		return
	}
	s.trend = slices.DeleteFunc(s.trend, func(p point) bool { return at-p.at > trendSpan })
	s.trend = append(s.trend, point{at, status.Waiting, status.WithoutLargest.Waiting})
	if first := s.trend[0]; at-first.at >= time.Second {
		project(&status.OutboxTotals, first.all, at-first.at)
		project(&status.WithoutLargest, first.withoutLargest, at-first.at)
	}
}

// project draws a straight line. That fits, however the backlog is spread, because a
// gateway that empties leaves its share to the others.
func project(totals *api.OutboxTotals, before int64, ago time.Duration) {
	if totals.Waiting == 0 {
		return
	}
	totals.GrowthPerSecond = float64(totals.Waiting-before) / ago.Seconds()
	if totals.GrowthPerSecond < 0 {
		totals.ClearSeconds = float64(totals.Waiting) / -totals.GrowthPerSecond
	}
}
