package nearest

import (
	"cmp"
	"context"
	"io"
	"iter"
	"slices"
	"time"
)

// Turn is an endpoint that has been chosen.
type Turn[T io.Closer] struct {
	Endpoint T
	// Key is its target's.
	Key string
	// Best is whether no endpoint was nearer or fitter.
	Best bool
	// Fit is whether nothing is known against it.
	Fit bool

	set    *Set[T]
	member *member[T]
	leaves uint64
}

// Await returns once the first probes have found an endpoint that is worth a request, or cannot.
func (s *Set[T]) Await(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.survey.begun() {
		s.tend(time.Now())
	}
	for s.undecided() && ctx.Err() == nil && s.ctx.Err() == nil {
		changed := s.changed
		s.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-s.ctx.Done():
		}
		s.mu.Lock()
	}
}

func (s *Set[T]) undecided() bool {
	s.decided = s.decided || !slices.ContainsFunc(s.ranked, func(m *member[T]) bool {
		return (m.state == unknown || s.ranked[0].state == quiet) && (m.probe.running || m.target.lookingUp)
	})
	return !s.decided
}

// decideSoon follows the first answer, and gives the members that are as near the time for theirs.
func (s *Set[T]) decideSoon() {
	time.AfterFunc(nearSlack, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.decided = true
		s.rank()
	})
}

// Pick returns the best endpoint, unless there is none. With spread, those that are equally good take turns.
func (s *Set[T]) Pick(spread bool) (Turn[T], bool) { return s.pick(spread, nil) }

// Round awaits the first probes, and yields each endpoint once: always the best of those that remain.
func (s *Set[T]) Round(ctx context.Context, spread bool) iter.Seq[Turn[T]] {
	return func(yield func(Turn[T]) bool) {
		s.Await(ctx)
		var tried []*member[T]
		for turn, ok := s.pick(spread, nil); ok && yield(turn); turn, ok = s.pick(false, tried) {
			tried = append(tried, turn.member)
		}
	}
}

func (s *Set[T]) pick(spread bool, tried []*member[T]) (Turn[T], bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tend(time.Now())
	i := slices.IndexFunc(s.ranked, func(m *member[T]) bool { return !slices.Contains(tried, m) })
	if i < 0 {
		return Turn[T]{}, false
	}
	if spread {
		s.spread++
		i = s.spread % s.equals
	}
	m := s.ranked[i]
	return Turn[T]{Endpoint: m.endpoint, Key: m.target.Key, Best: i < s.equals, Fit: m.state < left, set: s, member: m, leaves: m.leaves}, true
}

// StillBest is Best as things stand now. It is false for the zero Turn.
func (t Turn[T]) StillBest() bool {
	s := t.set
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tend(time.Now())
	i := slices.Index(s.ranked, t.member)
	return i >= 0 && i < s.equals
}

// Begin returns the context for one request, which ends with ErrSilent if the endpoint falls silent.
// The caller owes one call of end, with whether the request ended before any context did.
func (t Turn[T]) Begin(caller context.Context) (_ context.Context, end func(answered bool)) {
	s, m, began := t.set, t.member, time.Now()
	ctx, cancel := context.WithCancelCause(caller)
	s.mu.Lock()
	defer s.mu.Unlock()
	m.open[&cancel], m.owedSince = struct{}{}, cmp.Or(m.owedSince, began)
	s.startWatch()
	return ctx, func(answered bool) {
		cancel(nil)
		if t.end(&cancel, began, answered) && caller.Err() != nil {
			t.Leave(nil) // they may have been tails of an idle log
		}
	}
}

// end reports whether requests have been given up for the Timeout, with none answered. Callers with
// shorter deadlines would otherwise never leave an endpoint that answers only probes.
func (t Turn[T]) end(request *context.CancelCauseFunc, began time.Time, answered bool) (tooLong bool) {
	s, m := t.set, t.member
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(m.open, request); m.dropped {
		s.drop(func(*member[T]) bool { return false })
	}
	if answered {
		t.heard()
	} else if m.leaves == t.leaves {
		m.awaitedSince = cmp.Or(m.awaitedSince, began)
		return time.Since(m.awaitedSince) >= s.options.Timeout
	}
	return false
}

// Heard takes a part of an answer.
func (t Turn[T]) Heard() {
	t.set.mu.Lock()
	defer t.set.mu.Unlock()
	t.heard()
}

func (t Turn[T]) heard() {
	m := t.member
	m.heard()
	m.awaitedSince, t.set.watch.verdicts = time.Time{}, 0
}

// Leave takes a failure that another endpoint might not have. With no reason, OnLeave is not told.
func (t Turn[T]) Leave(why error) {
	t.set.mu.Lock()
	first := t.member.leaves == t.leaves
	if first {
		t.set.leave(t.member, left)
	}
	t.set.mu.Unlock()
	if first {
		t.set.tell(why)
	}
}

func (s *Set[T]) putLast(m *member[T]) {
	if i := slices.Index(s.members, m); i >= 0 {
		s.members = append(slices.Delete(s.members, i, i+1), m)
	}
}

func (s *Set[T]) leave(m *member[T], as state) {
	s.putLast(m)
	m.leaves++
	m.state, m.awaitedSince = max(m.state, as), time.Time{}
	m.rest.Begin(time.Now())
	s.lookUp(m.target)
	s.rank()
}

func (s *Set[T]) tell(why error) {
	if s.options.OnLeave != nil && why != nil {
		s.options.OnLeave(why)
	}
}
