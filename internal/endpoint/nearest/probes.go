package nearest

import (
	"cmp"
	"context"
	"errors"
	"time"
)

const (
	// All members are measured again only after so long and so many requests. There may be
	// a million light clients, and each probe of theirs costs a validator a handshake.
	surveyEvery    = 30 * time.Second
	surveyRequests = 1000
)

type survey struct {
	at       time.Time
	requests int
}

func (s survey) begun() bool { return !s.at.IsZero() }

// fitness is how well a probe went.
type fitness int

const (
	noAnswer fitness = iota
	unfit
	fit
)

// probe is a member's latest.
type probe struct {
	began   time.Time
	running bool
	// These are of the last that ended.
	askedAt time.Time
	took    time.Duration
	found   fitness
}

// tend does what a request has made due.
func (s *Set[T]) tend(now time.Time) {
	if s.survey.requests++; !s.survey.begun() || s.survey.requests >= surveyRequests && now.Sub(s.survey.at) >= surveyEvery {
		s.survey = survey{at: now}
		for _, m := range s.ranked {
			s.measure(m)
		}
	}
	for i, m := range s.ranked {
		if i < s.equals && now.Sub(m.target.lookedAt) >= lookUpEvery {
			s.lookUp(m.target)
		}
		if m.state >= left && !m.probe.running && m.rest.over(now) && m.trip() <= s.nearLimit() {
			m.rest.since = now
			s.lookUp(m.target)
			s.measure(m)
		}
		if m.slow && m.slowRest.over(now) {
			m.slow = false
			s.rank()
		}
	}
}

// measure probes twice, since the first may have had to connect.
func (s *Set[T]) measure(m *member[T]) {
	if m.trips[0] != 0 && m.state == live {
		m.trips = [2]time.Duration{1: m.trips[0]}
	}
	s.ask(m, 2)
}

// ask probes a member so many times, or until it fails.
func (s *Set[T]) ask(m *member[T], times int) {
	switch {
	case m.target.name != nil && !m.address.IsValid():
		s.lookUp(m.target)
	case !m.probe.running && (len(s.members) > 1 || s.options.HasFallback) && s.ctx.Err() == nil:
		m.probe.began, m.probe.running = time.Now(), true
		go s.runProbe(m, m.probe.began, s.probeWait()+slower*m.trip(), m.leaves, times)
	}
}

func (s *Set[T]) runProbe(m *member[T], began time.Time, wait time.Duration, leaves uint64, times int) {
	late := time.AfterFunc(wait, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		// One that has answered a request meanwhile is only busy.
		if m.probe.running && m.probe.began.Equal(began) && !m.owedSince.After(began) {
			s.setState(m, quiet)
		}
	})
	ctx, cancel := context.WithTimeout(s.ctx, s.options.Timeout)
	err := s.options.Probe(ctx, m.endpoint)
	took, timedOut := max(time.Since(began), 1), ctx.Err() != nil
	cancel()
	late.Stop()

	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.rank()
	m.probe = probe{began: began, askedAt: began, took: took}
	if err != nil {
		if m.state = left; timedOut || errors.Is(err, ErrStranger) {
			m.state = quiet
		} else if errors.Is(err, ErrUnfit) {
			m.probe.found = unfit
		}
		m.rest.Begin(time.Now())
		return
	}
	m.probe.found, m.trips[0] = fit, min(cmp.Or(m.trips[0], took), took)
	if m.heard(); m.leaves == leaves {
		m.state = live
	}
	if !s.decided {
		s.decideSoon()
	}
	if times > 1 {
		s.ask(m, times-1)
	}
}
