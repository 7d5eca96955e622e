package client_test

import (
	"context"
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
