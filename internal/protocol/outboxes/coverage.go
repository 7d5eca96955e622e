package outboxes

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// coverage finds the outboxes whose reports are oldest. Anything may have come to wait in them since.
type coverage struct{ last, open survey }

// survey is one walk over the whole table, which takes a step with each summary.
type survey struct {
	next       uint32
	knownSince time.Time // as it was when the walk began, or zero
	outboxes   int
	stalest    []lastReport // oldest first
}

type lastReport struct {
	gateway, source uint32
	at              time.Time
}

// cover takes a step, and describes the last whole survey.
func (t *Table) cover(now time.Time, name Namer) api.OutboxCoverage {
	s, present := &t.coverage.open, t.moment(now)
	if known := t.known(now); s.next == 0 && known > 0 {
		s.knownSince = now.Add(-known)
	}
	s.next = t.walk(s.next, func(gateway uint32) bool {
		for r := range t.rows(gateway) {
			if r.source != 0 && r.flags&forgotten == 0 { // a writer with no outbox reports only while it writes
				s.add(gateway, r.source, now.Add(-time.Duration(r.ageMS(present))*time.Millisecond))
			}
		}
		return true
	})
	if s.next == 0 {
		t.coverage = coverage{last: *s}
	}
	last := &t.coverage.last
	found := api.OutboxCoverage{Outboxes: last.outboxes}
	if !last.knownSince.IsZero() {
		found.KnownSeconds = seconds(min(t.known(now), now.Sub(last.knownSince)).Milliseconds())
	}
	for _, r := range last.stalest {
		found.Stalest = append(found.Stalest, api.StaleOutbox{Gateway: name(r.gateway), Source: r.source, ReportAgeSeconds: seconds(now.Sub(r.at).Milliseconds())})
	}
	return found
}

func (s *survey) add(gateway, source uint32, at time.Time) {
	s.outboxes++
	place := len(s.stalest)
	for place > 0 && at.Before(s.stalest[place-1].at) {
		place--
	}
	if place < largestShown {
		s.stalest = slices.Insert(s.stalest[:min(len(s.stalest), largestShown-1)], place, lastReport{gateway, source, at})
	}
}
