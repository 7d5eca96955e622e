package client_test

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
)

// tailing returns a validator that delivers the records at the given offsets from
// the position asked for, and then fails with end, or falls silent if that is nil.
func tailing(end error, offsets ...uint64) *fake {
	f := newFake()
	f.tail = func(ctx context.Context, from uint64, deliver func(api.Record, uint64) error) error {
		for _, offset := range offsets {
			if err := deliver(api.Record{Position: from + offset}, 1); err != nil {
				return err
			}
		}
		if end == nil {
			<-ctx.Done()
			return ctx.Err()
		}
		return end
	}
	return f
}

func collect(ctx context.Context, c *client.Client, from uint64, n int) (positions []uint64, err error) {
	for record, err := range c.Tail(ctx, from) {
		if err != nil {
			return positions, err
		}
		if positions = append(positions, record.Position); len(positions) == n {
			break
		}
	}
	return positions, nil
}

func TestTailResumesAfterBreaksSilenceAndGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := connect(t, client.Config{},
			tailing(io.EOF, 0, 1), tailing(nil, 0), tailing(io.EOF, 0, 2), tailing(api.Errorf(api.Repairing, "damaged")))
		got, err := collect(t.Context(), c, 5, 10)
		if want := []uint64{5, 6, 7, 8, 9, 10, 11, 12, 13, 14}; err != nil || !slices.Equal(got, want) {
			t.Fatalf("got %v and %v", got, err)
		}
	})
}

func TestATailRenewsItsPassSilentlyAtTheSameValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := tailing(&api.Error{Reason: api.TimedOut, Field: api.FieldPass}, 0), tailing(api.Errorf(api.Trimmed, "the far validator was asked"))
		c, _ := connect(t, client.Config{
			Transports: []client.Transport{near, slowInfo{far, 30 * time.Millisecond}},
			OnFailure:  func(err error) { t.Errorf("it told of %v", err) },
		})
		if got, err := collect(t.Context(), c, 5, 3); err != nil || !slices.Equal(got, []uint64{5, 6, 7}) {
			t.Errorf("got %v and %v", got, err)
		}
	})
}

func TestTailEndsOnWhatRetryingCannotCure(t *testing.T) {
	trimmed := api.Errorf(api.Trimmed, "gone")
	refounded := tailing(nil, 0)
	refounded.log = api.LogID{2}
	for want, validator := range map[error]*fake{
		trimmed:                  tailing(trimmed),
		client.ErrGap:            tailing(nil, 1),
		client.ErrWrongLog:       refounded,
		context.DeadlineExceeded: tailing(io.EOF),
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			c, _ := connect(t, client.Config{LogID: testLog}, validator, validator)
			if got, err := collect(ctx, c, 1, 1); len(got) > 0 || !errors.Is(err, want) {
				t.Errorf("got %v and %v, want %v", got, err, want)
			}
		})
	}
}

func TestASlowReaderIsNotTakenForASilentValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, connections := tailing(nil, 0, 1, 2), 0
		serve := validator.tail
		validator.tail = func(ctx context.Context, from uint64, deliver func(api.Record, uint64) error) error {
			connections++
			time.AfterFunc(time.Second, func() { endpoint.Renew(ctx) }) // as bytes do that are read ahead
			return serve(ctx, from, deliver)
		}
		c, _ := connect(t, client.Config{}, validator)
		for record, err := range c.Tail(t.Context(), 1) {
			if err != nil {
				t.Fatal(err)
			}
			if time.Sleep(time.Hour); record.Position == 3 {
				break
			}
		}
		if connections != 1 {
			t.Errorf("it connected %d times", connections)
		}
	})
}

type behind struct{ *fake }

func (b behind) Info(ctx context.Context) (api.Info, error) {
	info, err := b.fake.Info(ctx)
	info.Behind = true
	return info, err
}

func TestATailPassesOverANearValidatorThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := connect(t, client.Config{Transports: []client.Transport{behind{tailing(nil)}, slowInfo{tailing(nil, 0), 30 * time.Millisecond}}})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := collect(ctx, c, 5, 1); err != nil {
			t.Error(err)
		}
	})
}

// address is one of several that a name stands for.
type address struct {
	client.Transport
}

func (address) String() string                               { return "weir.test" }
func (address) Host() string                                 { return "" }
func (address) At(netip.Addr, int) (client.Transport, error) { return nil, errors.ErrUnsupported }

func TestOneStrangeAddressCondemnsNoName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, stranger := &tailed{began: time.Now()}, tailing(nil)
		stranger.log = api.LogID{2}
		ours.down.Store(true)
		time.AfterFunc(time.Minute, func() { ours.down.Store(false) })
		c, _ := connect(t, client.Config{Transports: []client.Transport{address{ours}, address{stranger}}})
		if _, err := c.Identity(t.Context()); errors.Is(err, client.ErrWrongLog) {
			t.Errorf("a question ended with %v", err)
		}
		if _, err := collect(t.Context(), c, 1, 1); err != nil {
			t.Errorf("a tail ended with %v", err)
		}
	})
}

// Leaving an endpoint is also what has its name looked up again.
func TestATailLeavesAnEndpointThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures := 0
		c, _ := connect(t, client.Config{
			Transports: []client.Transport{tailing(io.EOF), slowInfo{tailing(nil, 0), 30 * time.Millisecond}},
			OnFailure:  func(error) { failures++ },
		})
		for range 2 {
			if _, err := collect(t.Context(), c, 1, 1); err != nil || failures != 1 {
				t.Fatalf("after %d failures it ended with %v", failures, err)
			}
		}
	})
}
