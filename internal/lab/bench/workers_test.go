//go:build extras

package bench_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/bench"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/scenario"
)

var workersRate = flag.Int("workers-rate", 2_000_000, "the writes a second that BenchmarkWorkersInARush offers")

// BenchmarkWorkersInARush has a consumer's eight workers follow ten seconds of JSON transfers, over TLS.
// It reports how old a record was, at worst, when it reached a worker that has a wallet and one that has not.
func BenchmarkWorkersInARush(b *testing.B) {
	const shards, wallets, seconds = 8, 2, 10
	must := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	c := clustertest.Start(b, cluster.Options{Validators: 3, Lab: true, Signatures: api.Synthetic, GRPC: true, TLS: true, MaxProcs: 8})
	trust, _ := c.TLS()
	s, err := scenario.Parse(fmt.Appendf(nil, `
name: workers
interface: grpc
gateways:
  - {name: wallets, count: %d, share: 92, zipf: 0.4, outboxes: 24, payload: json, batch: 1000, retry: none}
  - {name: shops, count: 14000, share: 8, zipf: 0.9, payload: json, batch: 100, retry: none}
phases: [{name: warm, for: 2s, rate: 100000}, {name: rush, for: %ds, rate: %d}]
`, wallets, seconds, *workersRate))
	must(err)
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	var workers errgroup.Group
	lags, applied := make([]time.Duration, shards), make([]int, shards)
	for shard := range uint32(shards) {
		transports, err := grpctransport.Dial(c.GRPCAddrs(), trust, c.Token())
		must(err)
		own, err := client.New(client.Config{Endpoints: c.URLs(), Transports: transports, Token: c.Token(), TLS: trust, LogID: c.LogID()})
		must(err)
		defer own.Close()
		if shard == 0 {
			_, err = own.Admin(ctx, api.Command{AddConsumer: &api.AddConsumer{Name: "settlement", Shards: shards}})
			must(err)
		}
		workers.Go(func() error {
			err := own.Consume(ctx, client.Worker{Consumer: "settlement", Shard: shard, Apply: func(_ context.Context, _ api.Lease, page api.Page) error {
				if applied[shard] += len(page.Records); len(page.Records) > 0 {
					lags[shard] = max(lags[shard], time.Since(page.Records[0].Time.Time))
				}
				return nil
			}})
			if errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		})
	}
	remote := &bench.Remote{Config: client.Config{Endpoints: c.URLs(), Token: c.Token(), LogID: c.LogID(), TLS: trust}, GRPC: c.GRPCAddrs(), Part: load.Whole}
	result, err := bench.Run(ctx, bench.Options{Scenario: s, Scale: 1, Remote: remote, Progress: io.Discard, Cluster: cluster.Options{Dir: b.TempDir()}})
	must(err)
	stop()
	must(workers.Wait())
	if len(result.Violations) > 0 {
		b.Fatal(result.Violations)
	}
	unread := float64(result.LastPosition)
	for _, count := range applied {
		unread -= float64(count)
	}
	b.ReportMetric(result.Phases["rush"].Goodput, "committed/s")
	b.ReportMetric(float64(slices.Max(lags[:wallets]).Milliseconds()), "wallet-lag-ms")
	b.ReportMetric(float64(slices.Max(lags[wallets:]).Milliseconds()), "shops-lag-ms")
	b.ReportMetric(unread, "unread")
}
