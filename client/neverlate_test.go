package client_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// restoredFake is in its second epoch, and takes overdue payments.
type restoredFake struct{ timedFake }

func (f *restoredFake) CheckIn(ctx context.Context, request api.CheckIn) (api.CheckInResult, uint64, error) {
	result, _, err := f.timedFake.CheckIn(ctx, request)
	result.FatesIn, result.Fates = f.epoch, slices.Repeat([]api.Fate{api.FateExempt}, len(request.Expire))
	return result, f.epoch, err
}

func (f *restoredFake) WriteOrdered(ctx context.Context, _ api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	return f.Write(ctx, writes)
}

func TestNoCallSendsAnOverdueEntryThatIsNeverLate(t *testing.T) {
	type call = func(*client.Gateway, context.Context, ...*client.Entry) error
	stream := func(g *client.Gateway, ctx context.Context, entries ...*client.Entry) error {
		more := make(chan []*client.Entry, 1)
		more <- entries[1:]
		return g.StreamOrdered(ctx, entries[:1], more)
	}
	for name, write := range map[string]call{
		"Write": (*client.Gateway).Write, "TryWrite": (*client.Gateway).TryWrite, "StreamOrdered": stream,
		"WriteOrdered": (*client.Gateway).WriteOrdered, "TryWriteOrdered": (*client.Gateway).TryWriteOrdered,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &restoredFake{timedFake{fake: newFake()}}
				f.epoch, f.delay = 2, time.Millisecond
				_, gateway := connect(t, client.Config{Transports: []client.Transport{f}, Epoch: f.epoch})
				defer time.Sleep(time.Minute) // for the gateway's timers
				fresh, overdue := payment(t, 1, 0), payment(t, 2, time.Minute)
				overdue.NeverLate = true
				if err := write(gateway, t.Context(), fresh, overdue); !client.HasReason(err, api.Late) || !fresh.Committed() || len(f.attempts) != 1 {
					t.Errorf("after %d attempts, the new payment is %s, and the call ended with %v", len(f.attempts), fresh.Result.Outcome, err)
				}
			})
		})
	}
}
