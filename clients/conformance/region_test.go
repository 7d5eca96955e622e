//go:build extras

package conformance

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/figure"
	"github.com/weirlog/weir/outbox"
)

// distant returns a URL at which a validator is so far away, and counts the writes that go there.
func distant(t *testing.T, address string, trip time.Duration, writes *atomic.Int64) string {
	reverseProxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	reverseProxy.FlushInterval, reverseProxy.ErrorLog = -1, log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if time.Sleep(trip); r.URL.Path == api.PathWrites {
			writes.Add(1)
		}
		reverseProxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAnOutboxAndATailLeaveTheirRegionAndReturn(t *testing.T) {
	for _, fault := range []string{"paused", "cut off"} {
		t.Run(fault, func(t *testing.T) { loseRegion(t, fault == "paused") })
	}
}

// loseRegion takes away the three near validators, of which one leads, and a far one.
func loseRegion(t *testing.T, paused bool) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	c, key := clustertest.Start(t, cluster.Options{Validators: 9, Lab: true}), client.GenerateKey()
	key.Gateway = gatewayName
	must(c.AddGateways(t.Context(), []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}))
	leader, err := c.Leader(t.Context())
	must(err)
	cfg := client.Config{LogID: c.LogID(), Token: c.Token(), Timeout: time.Hour} // so no timeout moves them
	var writes [3]atomic.Int64
	var byDistance []int
	for i := range c.Size() {
		byDistance = append(byDistance, (leader+i)%c.Size())
		cfg.Endpoints = append(cfg.Endpoints, distant(t, c.HTTPAddrs()[byDistance[i]], time.Duration(i/3)*30*time.Millisecond, &writes[i/3]))
	}
	box, err := outbox.Open(outbox.Config{Dir: t.TempDir(), Init: true, Cluster: cfg, Key: key})
	must(err)
	defer box.Close()
	reader, err := client.New(cfg)
	must(err)
	defer reader.Close()

	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var read, longestGap atomic.Int64
	running.Go(func() {
		for pause.For(ctx, 2*time.Millisecond) {
			if _, err := box.Put(outbox.Name{Reference: client.NewID().String()}, []byte("pay")); err != nil {
				t.Error(err)
			}
		}
	})
	running.Go(func() {
		last := time.Now()
		for _, err := range reader.Tail(ctx, 0) {
			if err != nil && ctx.Err() == nil {
				t.Error(err)
			}
			longestGap.Store(max(longestGap.Load(), time.Since(last).Milliseconds()))
			last = time.Now()
			read.Add(1)
		}
	})
	// awaitOnly returns once a hundred records have been read, while writes went to one region alone.
	awaitOnly := func(region int) {
		t.Helper()
		for settled := false; !settled; {
			for i := range writes {
				writes[i].Store(0)
			}
			for goal := read.Load() + 100; read.Load() < goal; time.Sleep(10 * time.Millisecond) {
				must(ctx.Err())
			}
			settled = writes[region].Load() > 0 && writes[(region+1)%3].Load()+writes[(region+2)%3].Load() == 0
		}
	}

	awaitOnly(0)
	if lost := byDistance[:4]; paused {
		must(c.Pause(lost...))
		awaitOnly(1)
		must(c.Resume(ctx, lost...))
	} else {
		must(c.Isolate(ctx, lost, false))
		awaitOnly(1)
		must(c.Heal(ctx))
	}
	awaitOnly(0)
	figure.RealAtMost(t, "the longest gap from an outbox to a tail, in ms", longestGap.Load(), 2000)
}
