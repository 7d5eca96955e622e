package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

func TestAClientWithNoLogIDNeitherWritesNorReadsNorCommands(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Error("it asked for", r.URL.Path) }))
	defer server.Close()
	c, err := client.New(client.Config{Endpoints: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	want := func(_ any, err error) {
		t.Helper()
		if !errors.Is(err, client.ErrNoLogID) {
			t.Errorf("the error is %v", err)
		}
	}
	want(c.Gateway(testKey))
	want(c.Read(t.Context(), client.Query{}))
	want(c.Lookup(t.Context(), "shop", client.NewID()))
	want(c.FindGateway(t.Context(), "shop"))
	want(c.Admin(t.Context(), api.Command{SetWeight: &api.SetWeight{Name: "shop", Weight: 3}}))
	for record, err := range c.Tail(t.Context(), 1) {
		want(record, err)
	}
}

// likeGRPC tells of a cancellation in its own words.
type likeGRPC struct {
	client.Transport
	interrupt func()
}

func (g likeGRPC) Info(context.Context) (api.Info, error) {
	g.interrupt()
	return api.Info{}, errors.New("rpc error: code = Canceled")
}

func TestAnInterruptedCallWrapsItsContextsError(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	c, _ := connect(t, client.Config{Transports: []client.Transport{likeGRPC{newFake(), interrupt}}})
	if _, err := c.Read(ctx, client.Query{}); !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v", err)
	}
}

// pausedFirst never answers the first question that any of the client's transports gets.
type pausedFirst struct {
	client.Transport
	asked *atomic.Bool
}

func (p pausedFirst) Info(ctx context.Context) (api.Info, error) {
	if !p.asked.Swap(true) {
		<-ctx.Done()
		return api.Info{}, ctx.Err()
	}
	return p.Transport.Info(ctx)
}

// slowInfo takes a while to say who it is, as over a new connection on a bad line.
type slowInfo struct {
	client.Transport
	takes time.Duration
}

func (s slowInfo) Info(ctx context.Context) (api.Info, error) {
	if !pause.For(ctx, s.takes) {
		return api.Info{}, ctx.Err()
	}
	return s.Transport.Info(ctx)
}

func TestAFirstCallThatFitsItsDeadlineIsNotCutShort(t *testing.T) {
	for _, takes := range []time.Duration{1800 * time.Millisecond, 2900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			slow := slowInfo{newFake(), takes}
			_, gateway := connect(t, client.Config{LogID: testLog, Transports: []client.Transport{slow, slow, slow}})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if err := gateway.Write(ctx, entries(1)...); err != nil {
				t.Errorf("with a first answer that takes %v: %v", takes, err)
			}
		})
	}
}

// mayBePaused answers nothing if it is among the first few to be asked.
type mayBePaused struct {
	client.Transport
	left   *atomic.Int64
	paused atomic.Bool
}

func (m *mayBePaused) Info(ctx context.Context) (api.Info, error) {
	if m.left.Add(-1) >= 0 || m.paused.Load() {
		m.paused.Store(true)
		<-ctx.Done()
		return api.Info{}, ctx.Err()
	}
	return m.Transport.Info(ctx)
}

func TestTheValidatorThatAnsweredAFirstCallIsInUseAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, left := newFake(), new(atomic.Int64)
		left.Store(2)
		var five []client.Transport
		for range 5 {
			five = append(five, &mayBePaused{Transport: log, left: left})
		}
		c, _ := connect(t, client.Config{LogID: testLog, Transports: five})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := c.Identity(ctx); err != nil {
			t.Fatal(err)
		}
		if _, err := c.Info(ctx); err != nil {
			t.Error(err)
		}
	})
}

// pausedThenDead answers nothing if it is the first to be asked, and cannot be reached if it is the second.
type pausedThenDead struct {
	client.Transport
	asked *atomic.Int64
}

func (p pausedThenDead) Info(ctx context.Context) (api.Info, error) {
	switch p.asked.Add(1) {
	case 1:
		<-ctx.Done()
		return api.Info{}, ctx.Err()
	case 2:
		return api.Info{}, client.ErrUnreachable
	}
	return p.Transport.Info(ctx)
}

func TestAFirstCallWithLittleTimeGetsPastAPausedValidatorAndADeadOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		each := pausedThenDead{newFake(), new(atomic.Int64)}
		c, _ := connect(t, client.Config{LogID: testLog, Transports: []client.Transport{each, each, each, each, each}})
		ctx, cancel := context.WithTimeout(t.Context(), 1900*time.Millisecond)
		defer cancel()
		if _, err := c.Identity(ctx); err != nil {
			t.Error(err)
		}
	})
}

// pausedOrDownUntil answers nothing if it is the first to be asked, and otherwise cannot be reached before a time.
type pausedOrDownUntil struct {
	client.Transport
	asked  *atomic.Bool
	back   time.Time
	paused atomic.Bool
}

func (p *pausedOrDownUntil) Info(ctx context.Context) (api.Info, error) {
	if !p.asked.Swap(true) || p.paused.Load() {
		p.paused.Store(true)
		<-ctx.Done()
		return api.Info{}, ctx.Err()
	} else if time.Now().Before(p.back) {
		return api.Info{}, client.ErrUnreachable
	}
	return p.Transport.Info(ctx)
}

func TestAFirstCallThatWaitsForAPausedValidatorAsksTheOthersAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, asked := newFake(), new(atomic.Bool)
		each := func() client.Transport {
			return &pausedOrDownUntil{Transport: log, asked: asked, back: time.Now().Add(6 * time.Second)}
		}
		c, _ := connect(t, client.Config{LogID: testLog, Transports: []client.Transport{each(), each(), each()}})
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if _, err := c.Identity(ctx); err != nil {
			t.Error(err)
		}
	})
}

func TestAFirstCallWithLittleTimeGetsPastAPausedValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paused := pausedFirst{newFake(), new(atomic.Bool)}
		_, gateway := connect(t, client.Config{LogID: testLog, Transports: []client.Transport{paused, paused}})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := gateway.Write(ctx, entries(1)...); err != nil {
			t.Error(err)
		}
	})
}

// neverReads answers who it is, and nothing else.
type neverReads struct{ client.Transport }

func (neverReads) Read(ctx context.Context, _ client.Query) (api.Page, uint64, error) {
	<-ctx.Done()
	return api.Page{}, 0, ctx.Err()
}

// The command line learns in this way that a command may have taken effect.
func TestOnFailureHearsOfEachAttemptThatTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heard atomic.Int64
		mute := neverReads{newFake()}
		c, _ := connect(t, client.Config{Transports: []client.Transport{mute, mute}, OnFailure: func(error) { heard.Add(1) }})
		if _, err := c.Read(t.Context(), client.Query{}); !errors.Is(err, context.DeadlineExceeded) || heard.Load() != 2 {
			t.Errorf("it heard of %d failures before %v", heard.Load(), err)
		}
	})
}
