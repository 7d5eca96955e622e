//go:build extras

package bench_test

import (
	"io"
	"testing"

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

// BenchmarkOneReader has the Go client read a log of JSON transfers from its start, over TLS.
func BenchmarkOneReader(b *testing.B) {
	const shards = 8
	must := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	c := clustertest.Start(b, cluster.Options{Validators: 3, Lab: true, GRPC: true, TLS: true, MaxProcs: 8})
	trust, _ := c.TLS()
	s, err := scenario.Parse([]byte(`
name: fill
interface: grpc
gateways:
  - {name: wallets, count: 2, share: 85, outboxes: 24, payload: json, batch: 1000, retry: none}
  - {name: shops, count: 14000, share: 15, zipf: 0.9, payload: json, batch: 100, retry: none}
phases: [{name: fill, for: 6s, rate: 800000}]
`))
	must(err)
	remote := &bench.Remote{Config: client.Config{Endpoints: c.URLs(), Token: c.Token(), LogID: c.LogID(), TLS: trust}, GRPC: c.GRPCAddrs(), Part: load.Whole}
	filled, err := bench.Run(b.Context(), bench.Options{Scenario: s, Scale: 1, Remote: remote, Progress: io.Discard, Cluster: cluster.Options{Dir: b.TempDir()}})
	must(err)
	transports, err := grpctransport.Dial(c.GRPCAddrs(), trust, c.Token())
	must(err)
	for _, way := range []struct {
		name string
		cfg  client.Config
	}{{"gRPC", client.Config{Transports: transports, LogID: c.LogID()}}, {"HTTP", remote.Config}} {
		reader, err := client.New(way.cfg)
		must(err)
		defer reader.Close()
		run := func(name string, read func() error) {
			b.Run(way.name+"/"+name, func(b *testing.B) {
				for b.Loop() {
					if err := read(); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(filled.LastPosition)*float64(b.N)/b.Elapsed().Seconds(), "records/s")
			})
		}
		follow := func(from uint64, filter api.Filter) error {
			for page, err := range reader.Follow(b.Context(), client.Query{From: from, Filter: filter}) {
				if err != nil || page.Next > filled.LastPosition {
					return err
				}
			}
			return io.ErrUnexpectedEOF
		}
		run("tail", func() error { return follow(1, api.Filter{}) })
		// These count the records that they pass over too. The first two shards have a wallet each.
		run("wallet", func() error { return follow(1, api.Filter{Shard: api.Shard{Index: 0, Of: shards}}) })
		run("shops", func() error { return follow(1, api.Filter{Shard: api.Shard{Index: shards - 1, Of: shards}}) })
		workers := func(apart uint64) error {
			var workers errgroup.Group
			for i := range uint32(shards) {
				workers.Go(func() error {
					return follow(1+apart*uint64(shards-1-i), api.Filter{Shard: api.Shard{Index: i, Of: shards}})
				})
			}
			return workers.Wait()
		}
		run("workers", func() error { return workers(0) })
		run("scattered", func() error { return workers(filled.LastPosition / 50) })
		run("pages", func() (err error) {
			for page := (api.Page{Next: 1}); err == nil && page.Next <= filled.LastPosition; {
				page, err = reader.Read(b.Context(), client.Query{From: page.Next, Limit: api.MaxPageRecords})
			}
			return err
		})
	}
}
