package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// farAway is a validator behind a line of 128 kbit/s.
type farAway struct{ *fake }

func (f farAway) Write(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
	if pause.For(ctx, time.Duration(len(writes[0].Payload))*time.Second/12_000); ctx.Err() != nil {
		return nil, 0, ctx.Err()
	}
	return f.fake.Write(ctx, writes)
}

func TestAWriteThatOutlastsTheTimeoutOnAThinLineGetsMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, gateway := connect(t, client.Config{Transports: []client.Transport{farAway{newFake()}}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := gateway.Write(ctx, &client.Entry{Payload: make([]byte, api.MaxPayloadBytes)}); err != nil {
			t.Fatal(err)
		}
	})
}

// pausing is a validator that answers nothing while it is paused.
type pausing struct {
	*fake
	paused   *atomic.Bool
	attempts *atomic.Int32
}

func (p pausing) Info(ctx context.Context) (api.Info, error) {
	if p.paused.Load() {
		<-ctx.Done()
		return api.Info{}, ctx.Err()
	}
	return p.fake.Info(ctx)
}

func (p pausing) Write(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
	if p.attempts.Add(1) > 2 {
		return p.fake.Write(ctx, writes)
	}
	p.paused.Store(true)
	defer p.paused.Store(false)
	<-ctx.Done()
	return nil, 0, ctx.Err()
}

func TestALargeWriteLeavesEachPausedValidatorAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, gateway := connect(t, client.Config{Transports: []client.Transport{pausing{newFake(), new(atomic.Bool), new(atomic.Int32)}}})
		ctx, cancel := context.WithTimeout(t.Context(), 3*client.DefaultTimeout)
		defer cancel()
		if err := gateway.Write(ctx, &client.Entry{Payload: make([]byte, api.MaxPayloadBytes)}); err != nil {
			t.Fatal(err)
		}
	})
}
