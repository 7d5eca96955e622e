//go:build extras

package proxy

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// BenchmarkOneWriteAtATime measures how much of its rate such a gateway keeps in
// the 20 seconds after one follower of nine fails. Run it with -benchtime 1x.
func BenchmarkOneWriteAtATime(b *testing.B) {
	for _, kind := range installed(b, Nginx, HAProxy) {
		for _, fault := range []string{"cut-off", "paused"} {
			b.Run(string(kind)+"/"+fault, func(b *testing.B) { measureLoneGateway(b, kind, fault) })
		}
	}
}

func measureLoneGateway(b *testing.B, kind Kind, fault string) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	c := clustertest.Start(b, cluster.Options{Validators: 9, Lab: true, Disk: cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: 11}})
	p := start(b, Options{Kind: kind, Upstreams: c.HTTPAddrs(), Threads: 1})
	join := func(name string) *client.Gateway {
		key := client.GenerateKey()
		key.Gateway, key.Version = name, 1
		must(c.AddGateways(b.Context(), []api.NewGateway{{Name: name, PublicKey: key.PublicKey()}}))
		weir, err := client.New(client.Config{Endpoints: []string{"http://" + p.Addr()}, LogID: c.LogID()})
		must(err)
		b.Cleanup(func() { weir.Close() })
		gateway, err := weir.Gateway(key)
		must(err)
		return gateway
	}
	rate := func(gateway *client.Gateway, span time.Duration) (perSecond float64) {
		ctx, cancel := context.WithTimeout(b.Context(), span)
		defer cancel()
		for gateway.Write(ctx, &client.Entry{Payload: []byte("pay 12.50")}) == nil {
			perSecond += 1 / span.Seconds()
		}
		return perSecond
	}

	const warm, before, after = time.Second, 6 * time.Second, 20 * time.Second
	lone, other := join("lone"), join("other")
	var others sync.WaitGroup
	defer others.Wait()
	for range 8 {
		others.Go(func() { rate(other, warm+before+after) })
	}
	rate(lone, warm)
	healthy := rate(lone, before)
	leader, err := c.Leader(b.Context())
	must(err)
	if follower := (leader + 1) % c.Size(); fault == "paused" {
		must(c.Pause(follower))
	} else {
		must(c.Isolate(b.Context(), []int{follower}, false))
	}
	b.ReportMetric(100*rate(lone, after)/healthy, "%kept")
	b.ReportMetric(healthy, "writes/s")
}
