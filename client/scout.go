package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
)

// A proxy may send a request twice without saying so, and no answer that comes through it speaks for
// the other copy. Two things hold all the same: a write that has not left has not committed, and
// one that leaves can commit only past the position that the log had reached before.

const (
	// A word from the log is recent for so long. A gateway that is paced has heard of a leader, and must not add to the rush.
	recentWord, recentWordIfPaced = time.Second, 10 * time.Second
	// scoutTimeout outlasts a validator's own wait for a leader.
	scoutTimeout = 4 * time.Second
	// scoutTries is how many failures in a row hold writes back. It has an end, since a proxy may pass writes and no lookups.
	scoutTries = 5
)

// AskBeforeSending has the gateway ask where the log ends before a request leaves, if its answers may be
// [Entry.Relayed] and it has not just heard from the log. While there is no leader, its writes are then
// refused without leaving. And [Entry.MayHaveCommitted] can clear an ID that was too old before it left.
// With insist, a few failed questions in a row hold writes back too, which suits IDs that may be old.
func (g *Gateway) AskBeforeSending(insist bool) {
	g.scout.mu.Lock()
	defer g.scout.mu.Unlock()
	g.scout.asks, g.scout.insists = true, insist
}

// mark is a position that the log has reached in an epoch.
type mark struct{ epoch, position uint64 }

// trip is what is known of a request, beside its results.
type trip struct {
	// relayed means that it may have been sent twice unseen.
	relayed bool
	// after was reached before it left.
	after mark
	// decided, if there is one, is set by whoever first sends the request or calls it off.
	decided *atomic.Bool
}

// decide reports whether the caller is the first.
func (t *trip) decide() bool { return t.decided == nil || !t.decided.Swap(true) }

// scout is what a gateway has heard of the log's end, and of the way there.
type scout struct {
	mu sync.Mutex
	// direct means that the latest answer to a write was not relayed.
	asks, insists, direct bool
	reached               mark
	// heardAt is when it last asked for the end, or saw a write commit there.
	heardAt time.Time
	asking  *question
	// failures counts the questions since one was answered.
	failures int
}

// question is shared by the requests that wait for it. Its refusal is set once answered is closed.
type question struct {
	answered chan struct{}
	refusal  api.Result
}

// reach is for a caller that holds the lock.
func (s *scout) reach(epoch, position uint64) {
	if epoch > s.reached.epoch || epoch == s.reached.epoch && position > s.reached.position {
		s.reached = mark{epoch, position}
	}
}

func (s *scout) markIn(epoch uint64) mark {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reached.epoch != epoch {
		return mark{epoch: epoch}
	}
	return s.reached
}

// learn takes the results of a request.
func (s *scout) learn(results []api.Result, epoch uint64, relayed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	atEnd := false
	for i := range results {
		s.reach(epoch, results[i].Position)
		atEnd = atEnd || results[i].Outcome == api.Committed && !results[i].Duplicate
	}
	if answered(results) {
		s.direct = !relayed
	}
	if atEnd {
		s.heardAt = time.Now()
	} else if !answered(results) || results[0].Reason == api.NoLeader {
		s.heardAt = time.Time{}
	}
}

// answered reports whether a request's results are a validator's.
func answered(results []api.Result) bool {
	return !slices.Contains([]api.Reason{NoAnswer, Unreachable, ProxyLimit}, results[0].Reason)
}

// askFirst returns the refusal of a request that should not leave yet, or else no result.
func (g *Gateway) askFirst(ctx context.Context, call uint64, first api.ID) api.Result {
	s, recent := &g.scout, recentWord
	s.mu.Lock()
	if !s.asks || s.direct {
		s.mu.Unlock()
		return api.Result{}
	}
	if g.Stats().Pace > 0 {
		recent = recentWordIfPaced
	}
	if s.asking == nil && time.Since(s.heardAt) > recent {
		s.asking = &question{answered: make(chan struct{})}
		go g.answer(context.WithoutCancel(ctx), s.asking, call, first) // others may wait for longer than this caller
	}
	q := s.asking
	s.mu.Unlock()
	if q == nil {
		return api.Result{}
	}
	select {
	case <-q.answered:
		return q.refusal
	case <-ctx.Done():
		return api.Result{}
	}
}

func (g *Gateway) answer(ctx context.Context, q *question, call uint64, first api.ID) {
	ctx, cancel := context.WithTimeout(ctx, scoutTimeout)
	defer cancel()
	var (
		end uint64
		err error
	)
	ring := g.client.data
	for range ring.endpoints {
		turn := ring.turn.Load()
		err = ring.attempt(ctx, turn, func(ctx context.Context, t Transport) (err error) {
			end, err = g.findEnd(ctx, t, call, first)
			return err
		})
		if err == nil || permanent(err) {
			break
		}
		if ring.leave(turn, err); !errors.Is(err, ErrUnreachable) || ctx.Err() != nil {
			break
		}
	}
	s := &g.scout
	s.mu.Lock()
	defer s.mu.Unlock()
	defer close(q.answered)
	switch s.asking = nil; {
	case err == nil:
		s.reach(call, end)
		s.heardAt, s.failures = time.Now(), 0
	case HasReason(err, api.NoLeader):
		q.refusal = outcomeOf(err)
	case s.insists && s.failures < scoutTries && !permanent(err) && !errors.Is(err, ErrUnreachable):
		s.failures++
		q.refusal = api.Result{Outcome: api.Refused, Reason: Unreachable, Message: err.Error()}
	default:
		s.heardAt = time.Now()
	}
}

// findEnd returns the highest position that a validator will tell of in the call's epoch, or zero.
func (g *Gateway) findEnd(ctx context.Context, t Transport, call uint64, first api.ID) (uint64, error) {
	before := g.client.newestEpoch()
	end, epoch, err := g.checkInAt(ctx, t, g.report())
	if err != nil {
		return 0, err
	}
	if epoch, err = g.client.answeredIn(ctx, t, before, epoch); err != nil || epoch != call {
		return 0, err
	}
	return end.Last, nil
}
