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
	"github.com/weirlog/weir/internal/endpoint/stripes"
)

// tailed is a validator whose log grows by a record each millisecond.
type tailed struct {
	client.Transport
	began       time.Time
	trip        time.Duration
	payload     []byte
	leads, down atomic.Bool
	hung        bool // its disk
	open        atomic.Int32
	lag         atomic.Int64 // in records
}

func (v *tailed) Close() error { return nil }

func (v *tailed) Info(ctx context.Context) (api.Info, error) {
	if !pause.For(ctx, v.trip) || v.down.Load() {
		return api.Info{}, client.ErrUnreachable
	}
	return api.Info{LogID: testLog, Epoch: 1, Level: 4, Leads: v.leads.Load()}, nil
}

func (v *tailed) Read(context.Context, client.Query) (api.Page, uint64, error) {
	return api.Page{Last: uint64(time.Since(v.began).Milliseconds() - v.lag.Load())}, 1, nil
}

func (v *tailed) Tail(ctx context.Context, query client.Query, deliver stripes.Deliver) error {
	return v.TailStripe(ctx, query, stripes.Stripe{}, deliver)
}

func (v *tailed) TailStripe(ctx context.Context, query client.Query, stripe stripes.Stripe, deliver stripes.Deliver) error {
	v.open.Add(1)
	defer v.open.Add(-1)
	if v.hung {
		<-ctx.Done()
		return ctx.Err()
	}
	for at := stripe.From(query.From); !v.down.Load(); at = stripe.From(at + 1) {
		if !pause.For(ctx, time.Duration(int64(at)+v.lag.Load())*time.Millisecond-time.Since(v.began)) {
			return ctx.Err()
		}
		end := api.Cursor{Log: testLog, Epoch: 1, Position: stripe.From(at+1) - 1} // a reader must not resume there
		if err := deliver(api.Page{Records: []api.Record{{Position: at, Payload: v.payload}}, Cursor: end}, 1); err != nil {
			return err
		}
	}
	return client.ErrUnreachable
}

// tailFour tails three near validators and a far one. After every 3 s, it tells step how many streams each has.
func tailFour(t *testing.T, payloadBytes int, steps ...func(all []*tailed, open [4]int32)) {
	synctest.Test(t, func(t *testing.T) {
		var all []*tailed
		var cfg client.Config
		for _, trip := range []time.Duration{time.Millisecond, time.Millisecond, time.Millisecond, 30 * time.Millisecond} {
			v := &tailed{began: time.Now(), trip: trip, payload: make([]byte, payloadBytes)}
			all, cfg.Transports = append(all, v), append(cfg.Transports, v)
		}
		all[0].leads.Store(true)
		c, _ := connect(t, cfg)
		var last uint64
		for record, err := range c.Tail(t.Context(), 1) {
			if last++; err != nil || record.Position != last {
				t.Fatalf("got position %d and %v, where %d was due", record.Position, err, last)
			}
			if last%3000 == 0 {
				steps[0](all, [4]int32{all[0].open.Load(), all[1].open.Load(), all[2].open.Load(), all[3].open.Load()})
				if steps = steps[1:]; len(steps) == 0 {
					return
				}
			}
		}
	})
}

func TestAHeavyTailIsSharedByNearFollowers(t *testing.T) {
	want := func(streams [4]int32, then func([]*tailed)) func([]*tailed, [4]int32) {
		return func(all []*tailed, open [4]int32) {
			if then(all); open != streams {
				t.Errorf("the validators have %v streams, want %v", open, streams)
			}
		}
	}
	tailFour(t, 64<<10,
		want([4]int32{0, 1, 1, 0}, func(v []*tailed) { v[0].leads.Store(false); v[1].leads.Store(true) }),
		want([4]int32{1, 0, 1, 0}, func(v []*tailed) { v[0].lag.Store(100) }),
		want([4]int32{0, 0, 2, 0}, func(v []*tailed) { v[0].lag.Store(20) }),
		want([4]int32{1, 0, 1, 0}, func(v []*tailed) { v[2].down.Store(true) }),
		want([4]int32{2, 0, 0, 0}, func(v []*tailed) { v[0].down.Store(true); v[1].down.Store(true) }),
		want([4]int32{0, 0, 0, 2}, func([]*tailed) {}))
}

func TestALightTailKeepsToOneValidator(t *testing.T) {
	tailFour(t, 200, func(_ []*tailed, open [4]int32) {
		if open[0]+open[1]+open[2] != 1 {
			t.Errorf("the validators have %v streams", open)
		}
	})
}

func TestAHeavyTailKeepsAwayFromAFollowerThatStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cfg client.Config
		for i := range 3 {
			v := &tailed{began: time.Now(), trip: time.Millisecond, payload: make([]byte, 64<<10), hung: i == 2}
			v.leads.Store(i == 0)
			cfg.Transports = append(cfg.Transports, v)
		}
		c, _ := connect(t, cfg)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for record, err := range c.Tail(ctx, 1) {
			if err != nil {
				t.Fatal(err)
			}
			if time.Sleep(time.Millisecond / 2); record.Position == 20_000 {
				return
			}
		}
	})
}
