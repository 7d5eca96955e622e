package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/endpoint/nearest"
)

const (
	// silence is how long a validator may answer nothing while another does.
	silence = 1500 * time.Millisecond
	// roundPause is the mean wait after every endpoint has failed once.
	roundPause = 200 * time.Millisecond
	// strangerRounds is how often an endpoint must answer for another log before
	// that is believed of it. It may be a proxy with one stranger behind it.
	strangerRounds = 5
)

// endpoints gives requests to the nearest that works.
type endpoints struct {
	*nearest.Set[Transport]
	client *Client
	// count is how many were configured. A name may stand for several.
	count int
}

type turn = nearest.Turn[Transport]

func (c *Client) newEndpoints(transports []Transport) *endpoints {
	set := nearest.New(nearest.Options[Transport]{Probe: c.probe, Silence: silence, Timeout: c.timeout, OnLeave: c.onFailure})
	for i, t := range transports {
		target := nearest.Target[Transport]{Key: fmt.Sprint("transport ", i+1), Endpoint: t}
		if named, ok := t.(NamedTransport); ok {
			target.Key, target.Host, target.At = named.String(), named.Host(), named.At
		}
		set.Add(target)
	}
	return &endpoints{set, c, len(transports)}
}

// probe also spares the client's first call its own question.
func (c *Client) probe(ctx context.Context, t Transport) error {
	info, err := t.Info(c.naming(ctx))
	switch {
	case err != nil:
		return err
	case info.LogID != (api.LogID{}) && c.namesLog() && info.LogID != c.log:
		return ErrWrongLog
	case info.LogID == (api.LogID{}) || info.EpochUnconfirmed || info.Behind:
		return nearest.ErrUnfit
	case c.namesLog() && c.lastMet() == 0:
		return c.learn(info)
	}
	return nil
}

// ask repeats a request that is safe to repeat until an endpoint settles it.
// Every endpoint gets a chance. After that it goes on only until the timeout,
// and only while some endpoint can be reached.
func (e *endpoints) ask(ctx context.Context, request func(context.Context, Transport) error) error {
	if e.count == 0 {
		return errors.New("status and administration need HTTP endpoints, and the client has none")
	}
	began, onlyStrangers := time.Now(), 0 // rounds in a row
	for round := 1; ; round++ {
		var answer, failure error
		turns, strangers := 0, 0
		for turn := range e.Round(ctx, false) {
			failure = e.attempt(ctx, turn, request)
			if failure == nil || permanent(failure) {
				return failure
			}
			if ended := ctx.Err(); errors.Is(failure, ended) {
				return failure
			} else if ended != nil { // gRPC's errors do not wrap it
				return fmt.Errorf("%w (%w)", failure, ended)
			}
			turn.Leave(failure)
			if turns++; isStranger(failure) {
				strangers++
			} else if !errors.Is(failure, ErrUnreachable) {
				answer = failure
			}
		}
		if onlyStrangers++; strangers < max(turns, 1) {
			onlyStrangers = 0
		}
		switch {
		case onlyStrangers == strangerRounds:
			return fmt.Errorf("%w: %w", ErrWrongLog, failure)
		case errors.Is(failure, nearest.ErrSilent) && time.Since(began) < e.client.timeout: // another has come back
		case answer == nil && onlyStrangers == 0 && (strangers == 0 || round >= strangerRounds):
			return failure
		case answer != nil && time.Since(began) >= e.client.timeout:
			return answer
		}
		if err := pauseAfterRound(ctx); err != nil {
			return fmt.Errorf("%w (%w)", cmp.Or(answer, failure), err)
		}
	}
}

func (e *endpoints) attempt(ctx context.Context, turn turn, request func(context.Context, Transport) error) error {
	timeout := e.client.timeout
	watched, end := turn.Begin(e.client.naming(ctx))
	patient, cancel := endpoint.WithPatience(endpoint.WithProgress(watched, turn.Heard), timeout)
	defer cancel()
	err := asStranger(request(patient, turn.Endpoint))
	cause := context.Cause(patient)
	end(err == nil || cause == nil)
	if err == nil || cause == nil || ctx.Err() != nil || permanent(err) {
		return err
	}
	// A transport may call this a cancellation, which would read as the caller's own.
	if errors.Is(err, cause) {
		return err
	} else if !errors.Is(cause, nearest.ErrSilent) {
		cause = fmt.Errorf("no answer in %v (%s): %w", timeout, err.Error(), cause)
	}
	if errors.Is(err, ErrUnreachable) {
		return fmt.Errorf("%w: %w", ErrUnreachable, cause)
	}
	return cause
}

// aside returns the endpoint that follows so many better ones, for a request whose failure is no reason to leave it.
func (e *endpoints) aside(skipped int) (t Transport) {
	for {
		for turn := range e.Round(context.Background(), false) {
			if skipped--; skipped < 0 {
				return turn.Endpoint
			}
		}
	}
}

func pauseAfterRound(ctx context.Context) error {
	pause.For(ctx, roundPause/2+rand.N(roundPause))
	return context.Cause(ctx)
}
