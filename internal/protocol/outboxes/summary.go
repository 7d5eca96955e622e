package outboxes

import (
	"cmp"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	summarizeEvery = 250 * time.Millisecond
	// rowsPerStep keeps each call of Summarize, which holds up the loop, under a millisecond.
	rowsPerStep  = 16 << 10
	largestShown = 10

	// A gateway with writes waiting sends all the time, unless it is told to pause, which
	// clients hold to a minute. One that stays quiet for longer than these has gone away.
	silentAfter      = 5 * time.Second
	silentAfterPause = 2 * time.Minute

	// The trend is taken over trendSpan. It begins warmUp after writes do, since
	// until then the totals rise only because reports are coming in.
	trendSpan = 8 * time.Second
	warmUp    = 2 * time.Second
	// turnSpan is how long a total must have gone the other way for its trend to start afresh.
	turnSpan = 2 * time.Second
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
	pass   pass
	// The last times, since the origin, at which no gateway could send, and at which some had to pause.
	stoppedAt, pausedAt time.Duration
	all, withoutLargest trend
}

// pass is one walk over the counted gateways, which may take many steps.
type pass struct {
	next    int
	largest []sum // in falling order
	rest    api.OutboxTotals
	// silent is as largest, for the gateways that the totals leave out.
	silent         []sum
	silentGateways int
}

// trend is a total's recent values, oldest first.
type trend []point

type point struct {
	at      time.Duration
	waiting int64
}

// Status returns the latest summary.
func (t *Table) Status() api.OutboxStatus { return t.summary.status }

// Due reports whether it is time to call Summarize.
func (t *Table) Due(now time.Time) bool { return !now.Before(t.summary.due) }

// Summarize takes one step in adding up the gateways. It drops those that have emptied.
func (t *Table) Summarize(now time.Time, situation Situation, name Namer) {
	s, p, present := &t.summary, &t.summary.pass, t.moment(now)
	at := present.sinceOrigin
	if !situation.Taking || s.stoppedAt == 0 {
		s.stoppedAt = at
	}
	if !situation.Taking || situation.OverCapacity {
		s.pausedAt = at
	}
	for step := 0; p.next < len(t.counted); step++ {
		if step == rowsPerStep {
			return
		}
		gateway, last := t.counted[p.next], len(t.counted)-1
		sending, stopped := sum{gateway: gateway}, sum{gateway: gateway}
		for r := range t.rows(gateway) {
			if s.isSilent(r, at) {
				r.flags |= silent
				stopped.add(r, present)
			} else {
				sending.add(r, present)
			}
		}
		if sending.waiting > 0 || stopped.waiting > 0 {
			p.add(sending, stopped)
			p.next++
		} else {
			t.first(gateway).counted = false
			t.counted[p.next], t.counted = t.counted[last], t.counted[:last]
		}
	}
	status := api.OutboxStatus{OutboxTotals: p.rest, WithoutLargest: p.rest, SilentGateways: p.silentGateways, Coverage: t.cover(now, name)}
	for _, e := range p.silent {
		status.Silent = append(status.Silent, e.describe(name(e.gateway), true))
	}
	for i, e := range p.largest {
		status.Largest = append(status.Largest, e.describe(name(e.gateway), false))
		if e.addTo(&status.OutboxTotals); i > 0 {
			e.addTo(&status.WithoutLargest)
		}
	}
	s.follow(at, &status)
	s.status, s.pass, s.due = status, pass{}, now.Add(summarizeEvery)
}

func (s *summary) isSilent(r *row, at time.Duration) bool {
	return r.flags&silent != 0 || at-max(r.heard, s.pausedAt) > silentAfter || at-max(r.heard, s.stoppedAt) > silentAfterPause
}

// add takes the sums of a gateway's outboxes that are sending, and of those that have stopped.
func (p *pass) add(sending, stopped sum) {
	if stopped.waiting > 0 {
		p.silentGateways++
		p.silent, _ = rank(p.silent, stopped)
	}
	if sending.waiting > 0 {
		var others []sum
		if p.largest, others = rank(p.largest, sending); len(others) > 0 {
			others[0].addTo(&p.rest)
		}
	}
}

// rank puts a sum among the largest, and returns the one that no longer fits, if any.
func rank(largest []sum, e sum) (kept, others []sum) {
	place := len(largest)
	for place > 0 && e.waiting > largest[place-1].waiting {
		place--
	}
	largest = slices.Insert(largest, place, e)
	n := min(len(largest), largestShown)
	return largest[:n], largest[n:]
}

// follow adds the totals to their trends, and fills in what those say.
func (s *summary) follow(at time.Duration, status *api.OutboxStatus) {
	if at-s.stoppedAt < warmUp {
		s.all, s.withoutLargest = nil, nil
		return
	}
	s.all.follow(at, &status.OutboxTotals)
	s.withoutLargest.follow(at, &status.WithoutLargest)
}

// follow draws a straight line. That fits, however the backlog is spread, because a
// gateway that empties leaves its share to the others.
func (t *trend) follow(at time.Duration, totals *api.OutboxTotals) {
	*t = append(slices.DeleteFunc(*t, func(p point) bool { return at-p.at > trendSpan }), point{at, totals.Waiting})
	first := t.sinceTurn(at, totals.Waiting)
	if totals.Waiting == 0 || at-first.at < time.Second {
		return
	}
	totals.GrowthPerSecond = float64(totals.Waiting-first.waiting) / (at - first.at).Seconds()
	if totals.GrowthPerSecond < 0 {
		totals.ClearSeconds = float64(totals.Waiting) / -totals.GrowthPerSecond
	}
}

// sinceTurn returns the point from which the total has gone its present way, so that
// a count which is plainly falling is not said to grow.
func (t trend) sinceTurn(at time.Duration, waiting int64) point {
	settled := t[:slices.IndexFunc(t, func(p point) bool { return at-p.at < turnSpan })]
	if len(settled) == 0 {
		return t[0]
	}
	byWaiting := func(a, b point) int { return cmp.Compare(a.waiting, b.waiting) }
	if waiting < settled[len(settled)-1].waiting {
		return slices.MaxFunc(settled, byWaiting)
	}
	return slices.MinFunc(settled, byWaiting)
}
