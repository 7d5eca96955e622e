package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint"
)

const (
	// roundPause is the mean wait after every endpoint has failed once.
	roundPause = 200 * time.Millisecond
	// leastPatience is how long an endpoint has to itself, however soon the caller's deadline is.
	leastPatience = time.Second
	// strangerRounds is how often an endpoint must answer for another log before
	// that is believed of it. It may be a proxy with one stranger behind it.
	strangerRounds = 5
)

// ringRules is what the rings of one client share.
type ringRules struct {
	timeout   time.Duration
	onFailure func(error)
	naming    func(context.Context) context.Context
}

// ring is a set of endpoints, of which one is in use. Each client shuffles its
// own, so that those who leave a validator spread over the rest.
type ring[T io.Closer] struct {
	endpoints []T
	turn      atomic.Uint64
	// silentSince is when the first request began that callers have given up since the endpoint in use last answered.
	silentSince atomic.Pointer[time.Time]
	ringRules
}

func newRing[T io.Closer](endpoints []T, rules ringRules) *ring[T] {
	endpoints = slices.Clone(endpoints)
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	return &ring[T]{endpoints: endpoints, ringRules: rules}
}

// fanOut returns a ring that starts at each endpoint, and fails over by itself.
func (r *ring[T]) fanOut() []*ring[T] {
	rings := make([]*ring[T], len(r.endpoints))
	for i := range rings {
		rings[i] = &ring[T]{endpoints: r.endpoints, ringRules: r.ringRules}
		rings[i].turn.Store(uint64(i))
	}
	return rings
}

func (r *ring[T]) at(turn uint64) T { return r.endpoints[turn%uint64(len(r.endpoints))] }

// leave moves on from the endpoint of a turn, once however many requests failed on it.
func (r *ring[T]) leave(turn uint64, why error) {
	if !r.turn.CompareAndSwap(turn, turn+1) {
		return
	}
	if r.silentSince.Store(nil); r.onFailure != nil && why != nil {
		r.onFailure(why)
	}
}

// silentTooLong takes a request that its caller has given up, and reports whether the endpoint has
// now answered nothing for the timeout. Callers with shorter deadlines would otherwise never leave it.
func (r *ring[T]) silentTooLong(turn uint64, began time.Time) bool {
	if turn != r.turn.Load() {
		return false
	}
	r.silentSince.CompareAndSwap(nil, &began)
	since := r.silentSince.Load()
	return since != nil && time.Since(*since) >= r.timeout
}

// heard takes a request that the endpoint has answered.
func (r *ring[T]) heard(turn uint64) {
	if r.silentSince.Load() != nil && turn == r.turn.Load() {
		r.silentSince.Store(nil)
	}
}

// ask repeats a request that is safe to repeat until an endpoint settles it.
// Every endpoint gets a chance. After that it goes on only until the timeout,
// and only while some endpoint can be reached.
func (r *ring[T]) ask(ctx context.Context, request func(context.Context, T) error) error {
	if len(r.endpoints) == 0 {
		return errors.New("status and administration need HTTP endpoints, and the client has none")
	}
	began, onlyStrangers := time.Now(), 0 // rounds in a row
	for round := 1; ; round++ {
		var answer, failure error
		first, strangers := r.turn.Load(), 0
		for i := range uint64(len(r.endpoints)) {
			failure = r.attempt(ctx, first+i, request)
			if failure == nil || permanent(failure) {
				return failure
			}
			if ended := ctx.Err(); errors.Is(failure, ended) {
				return failure
			} else if ended != nil { // gRPC's errors do not wrap it
				return fmt.Errorf("%w (%w)", failure, ended)
			}
			r.leave(first+i, failure)
			if isStranger(failure) {
				strangers++
			} else if !errors.Is(failure, ErrUnreachable) {
				answer = failure
			}
		}
		if onlyStrangers++; strangers < len(r.endpoints) {
			onlyStrangers = 0
		}
		switch {
		case onlyStrangers == strangerRounds:
			return fmt.Errorf("%w: %w", ErrWrongLog, failure)
		case answer == nil && onlyStrangers == 0 && (strangers == 0 || round >= strangerRounds):
			return failure
		case answer != nil && time.Since(began) >= r.timeout:
			return answer
		}
		if err := pauseAfterRound(ctx); err != nil {
			return fmt.Errorf("%w (%w)", cmp.Or(answer, failure), err)
		}
	}
}

// askInTime is ask for a request that may be under way at several endpoints at once. A paused endpoint must not use
// up the caller's deadline, and a slow one may be all there is. So each time that half of what is left has
// passed, or one that it has added fails, it asks one more. It keeps the others waiting, and asks those that fail
// again. The first that settles the request is in use afterwards.
func (r *ring[T]) askInTime(ctx context.Context, request func(context.Context, T) error) error {
	deadline, hurried := ctx.Deadline()
	if !hurried {
		return r.ask(ctx, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type verdict struct {
		turn uint64
		err  error
	}
	settled, failed := make(chan verdict, len(r.endpoints)), make(chan struct{}, len(r.endpoints))
	askToo := func(turn uint64) {
		for first := true; first || pauseAfterRound(ctx) == nil; first = false {
			if err := asStranger(request(r.naming(ctx), r.at(turn))); err == nil || permanent(err) {
				settled <- verdict{turn, err}
				cancel()
				return
			} else if first {
				failed <- struct{}{}
			}
		}
	}
	go func() {
		for turn, left := uint64(0), len(r.endpoints)-1; left > 0; left-- {
			select {
			case <-time.After(max(time.Until(deadline)/2, leastPatience)):
			case <-failed:
			case <-ctx.Done():
			}
			if ctx.Err() != nil {
				return
			}
			turn = max(turn, r.turn.Load()) + 1
			go askToo(turn)
		}
	}()
	err := r.ask(ctx, request)
	if err == nil || len(settled) == 0 {
		return err
	}
	other := <-settled
	for turn := r.turn.Load(); turn < other.turn; turn++ {
		r.leave(turn, nil)
	}
	return other.err
}

func (r *ring[T]) attempt(ctx context.Context, turn uint64, request func(context.Context, T) error) error {
	patient, cancel := endpoint.WithPatience(r.naming(ctx), r.timeout)
	defer cancel()
	began := time.Now()
	err := asStranger(request(patient, r.at(turn)))
	if err == nil || patient.Err() == nil {
		r.heard(turn)
	} else if ctx.Err() != nil && r.silentTooLong(turn, began) {
		r.leave(turn, fmt.Errorf("no answer in %v to calls that gave up sooner (%s)", r.timeout, err.Error()))
	}
	if err == nil || patient.Err() == nil || ctx.Err() != nil || permanent(err) {
		return err
	}
	// A transport may call this a cancellation, which would read as the caller's own.
	timedOut := fmt.Errorf("no answer in %v (%s): %w", r.timeout, err.Error(), context.DeadlineExceeded)
	if errors.Is(err, context.DeadlineExceeded) {
		return err
	} else if errors.Is(err, ErrUnreachable) {
		return fmt.Errorf("%w: %w", ErrUnreachable, timedOut)
	}
	return timedOut
}

func (r *ring[T]) close() (err error) {
	for _, endpoint := range r.endpoints {
		err = errors.Join(err, endpoint.Close())
	}
	return err
}

func pauseAfterRound(ctx context.Context) error {
	pause.For(ctx, roundPause/2+rand.N(roundPause))
	return context.Cause(ctx)
}
