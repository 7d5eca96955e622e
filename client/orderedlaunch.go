package client

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/endpoint"
)

const (
	// maxSequenceWrites keeps an offset far from overflowing.
	maxSequenceWrites = 1 << 30
	// stayFor is how long a sequence keeps to its validator, although a nearer one may have come back.
	stayFor = 5 * time.Second
)

// launcher makes an ordered call's requests, until it hears of a failure.
type launcher struct {
	*orderedCall
	next place
	stop func()
	// idle hears when every request has committed.
	idle chan struct{}

	order  api.Order
	route  *route
	flying []*orderedRequest
	bytes  int
}

// awaitEntries reports false if all have committed before any more have come.
func (l *launcher) awaitEntries(sending context.Context) bool {
	for len(l.next.rest()) == 0 {
		if l.next.next != nil {
			l.next = place{segment: l.next.next}
			continue
		} else if l.more == nil || l.uncommitted.Load() == 0 {
			return false
		}
		select {
		case entries, open := <-l.more:
			if l.next.next = l.newSegment(entries); !open {
				l.more = nil
			}
		case <-l.idle:
		case <-sending.Done():
			return false
		}
	}
	return l.order.Offset < maxSequenceWrites
}

func (l *launcher) awaitRoom(sending context.Context) bool {
	for ; l.bytes >= maxBytesInFlight || len(l.flying) > int(l.uncommitted.Load()); l.flying = l.flying[1:] {
		select {
		case <-l.flying[0].answered:
			l.bytes, l.flying[0] = l.bytes-l.flying[0].weight, nil
		case <-sending.Done():
			return false
		}
	}
	return sending.Err() == nil
}

// weight is a request's part of maxBytesInFlight, which so bounds the writes as well.
func weight(group []outgoing) (bytes int) {
	for _, o := range group {
		bytes += max(o.size(), maxBytesInFlight/maxWritesInFlight)
	}
	return bytes
}

func (l *launcher) permit(sending context.Context) (p pace.Permit) {
	throttle, rest := l.gateway.throttle, l.gateway.fit(l.next.rest())
	if held := slices.IndexFunc(rest, l.gateway.deadlines.holdsBack(l.epoch)); held > 0 {
		rest = rest[:held]
	} else if held == 0 {
		if !l.patient {
			rest[0].record(lateAndUnsent)
		}
		return p
	}
	if l.patient {
		p = l.awaitTurn(sending, rest)
	} else if p = throttle.try(rest, pace.NowOrNever); p.Writes == 0 {
		throttle.heldBack(sending)
	}
	return p
}

func (l *launcher) launch(ctx context.Context, p pace.Permit) *orderedRequest {
	g := l.gateway
	var ahead <-chan struct{}
	// With nothing under way there is nothing to follow, and the leader soon forgets a sequence.
	if l.uncommitted.Add(1) == 1 {
		l.order, l.route = api.Order{Sequence: g.newSequence(), Epoch: l.epoch}, &route{among: g.client.data, spread: len(l.next.rest()) >= pace.SpreadFrom}
	} else {
		ahead = l.flying[len(l.flying)-1].left
	}
	order, route, group := l.order, l.route, l.next.rest()[:p.Writes]
	plan := g.bundler.plan(group, &order)
	r := &orderedRequest{permit: p, from: l.next, group: group, weight: weight(group), left: make(chan struct{}), answered: make(chan struct{})}
	l.flying, l.bytes, l.next.at, l.order.Offset = append(l.flying, r), l.bytes+r.weight, l.next.at+p.Writes, order.Offset+uint32(plan.writes)
	l.requests.Go(func() {
		defer close(r.answered)
		writes := g.sign(plan)
		if ahead != nil { // one that overtakes another has to wait at the leader
			<-ahead
		}
		close(r.left)
		ctx := endpoint.WithFirstPart(ctx, func([]api.Result) {
			r.refusedAt = time.Now()
			l.stop()
		})
		if r.results, _, r.err = g.send(ctx, route.turns(ctx), p, l.epoch, &order, plan, writes); r.results[len(group)-1].Outcome != api.Committed {
			l.stop()
		}
	})
	return r
}

func (g *Gateway) newSequence() uuid.UUID {
	if g.key.SignsOrder {
		return api.NewSignedSequence()
	}
	return uuid.New()
}

// route keeps a sequence to one validator, which can then refuse at once whatever follows a refusal.
type route struct {
	among  *endpoints
	spread bool

	mu       sync.Mutex
	turn     turn
	chosenAt time.Time
}

func (r *route) turns(ctx context.Context) iter.Seq[turn] {
	return func(yield func(turn) bool) {
		r.among.Await(ctx)
		r.mu.Lock()
		if time.Since(r.chosenAt) > stayFor || r.turn.Avoided() {
			if r.chosenAt = time.Now(); !r.turn.StillBest() {
				r.turn, _ = r.among.Pick(r.spread)
			}
		}
		first := r.turn
		if r.mu.Unlock(); !yield(first) {
			return
		}
		for turn := range r.among.Round(ctx, false) { // the first could not be reached
			r.mu.Lock()
			r.turn = turn
			if r.mu.Unlock(); !yield(turn) {
				return
			}
		}
	}
}
