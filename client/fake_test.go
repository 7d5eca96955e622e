package client_test

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

var testLog = api.LogID{1}

// fake is a validator whose answers a test scripts. Without a script it commits.
type fake struct {
	client.Transport // the calls that a test does not expect

	delay time.Duration // before it answers a write

	mu       sync.Mutex
	log      api.LogID
	epoch    uint64
	position uint64
	attempts []attempt
	checkIns []api.OutboxReport
	// answer returns the zero Result to commit. n counts writes from zero.
	answer func(n int, w api.Write) (api.Result, error)
	tail   func(ctx context.Context, from uint64, deliver func(api.Record, uint64) error) error
}

type attempt struct {
	api.Write
	at      time.Time
	request int // its size
}

func newFake() *fake { return &fake{log: testLog, epoch: 1} }

// script answers the first writes with the given results.
func script(results ...api.Result) *fake {
	f := newFake()
	f.answer = func(n int, _ api.Write) (api.Result, error) {
		if n < len(results) {
			return results[n], nil
		}
		return api.Result{}, nil
	}
	return f
}

func (f *fake) Close() error { return nil }

func (f *fake) Info(context.Context) (api.Info, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return api.Info{LogID: f.log, Epoch: f.epoch, Signatures: api.Ed25519}, nil
}

func (f *fake) Write(_ context.Context, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	time.Sleep(f.delay)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range writes {
		f.attempts = append(f.attempts, attempt{w, time.Now(), len(writes)})
		var result api.Result
		if f.answer != nil {
			if result, err = f.answer(len(f.attempts)-1, w); err != nil {
				return nil, 0, err
			}
		}
		if result.Outcome == "" {
			f.position++
			result.Outcome, result.Position = api.Committed, f.position
		}
		results = append(results, result)
	}
	return results, f.epoch, nil
}

func (f *fake) Tail(ctx context.Context, query client.Query, deliver func(api.Page, uint64) error) error {
	from := query.From
	return f.tail(ctx, from, func(r api.Record, epoch uint64) error { return deliver(api.Page{Records: []api.Record{r}}, epoch) })
}

func connect(t *testing.T, cfg client.Config, validators ...*fake) (*client.Client, *client.Gateway) {
	t.Helper()
	for _, f := range validators {
		cfg.Transports = append(cfg.Transports, f)
	}
	cfg.LogID = cmp.Or(cfg.LogID, testLog)
	c, err := client.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	gateway, err := c.Gateway(testKey)
	if err != nil {
		t.Fatal(err)
	}
	return c, gateway
}

var testKey = client.Key{Gateway: "shop", Secret: [api.KeyBytes]byte{7}}

func entries(n int) []*client.Entry {
	list := make([]*client.Entry, n)
	for i := range list {
		list[i] = &client.Entry{Payload: fmt.Appendf(nil, "transfer %d", i)}
	}
	return list
}

func refusal(retryAfterMS int64, pace float64) api.Result {
	return api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: retryAfterMS, Pace: pace}
}

func wantResult(t *testing.T, e *client.Entry, outcome api.Outcome, reason api.Reason) {
	t.Helper()
	if e.Result.Outcome != outcome || e.Result.Reason != reason {
		t.Fatalf("the result is %+v, want %s with reason %q", e.Result, outcome, reason)
	}
}
