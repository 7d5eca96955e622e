//go:build extras

package main

import (
	"bytes"
	"context"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// BenchmarkOrder compares one gateway's rate with and without order:
//
//	go test -tags extras ./test/timings -run '^$' -bench Order -benchtime 1x
func BenchmarkOrder(b *testing.B) {
	for _, setting := range []struct {
		name    string
		cluster cluster.Options
		writes  int
	}{
		{"bare", cluster.Options{}, 300_000},
		{"reference", cluster.Options{Lab: true, Disk: cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: 11}}, 200_000},
		{"slow", cluster.Options{Lab: true, Disk: cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: 1}}, 30_000},
		{"far", cluster.Options{Lab: true, RoundTrip: 40 * time.Millisecond}, 60_000},
	} {
		for _, way := range []int{clientHTTP, clientGRPC, commandLine} {
			for _, ordered := range []bool{false, true} {
				if way == commandLine && !ordered { // which it always is
					continue
				}
				name := setting.name + "/" + wayNames[way] + map[bool]string{false: "/any", true: "/ordered"}[ordered]
				b.Run(name, func(b *testing.B) { timeOrder(b, setting.cluster, way, ordered, load{setting.writes, 160}) })
			}
		}
	}
}

func timeOrder(b *testing.B, options cluster.Options, way int, ordered bool, l load) {
	options.GRPC, options.Signatures, options.MaxProcs = true, api.Ed25519, max(runtime.GOMAXPROCS(0)/4, 2)
	s, err := newSite(b.Context(), clustertest.Start(b, options), clustertest.Binary(b), b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer s.close()
	write := s.weir(1, "write", "--new-job", "--file", s.path("records.txt"))
	if way != commandLine {
		write = func(ctx context.Context) error {
			gateway, err := s.clients[way].Gateway(s.key)
			if err != nil {
				return err
			}
			defer func() { b.ReportMetric(float64(gateway.Stats().Refused), "refusals") }()
			if ordered {
				return gateway.WriteOrdered(ctx, l.entries()...)
			}
			return gateway.Write(ctx, l.entries()...)
		}
	} else if err := os.WriteFile(s.path("records.txt"), bytes.Repeat(append(l.payload(), '\n'), l.records), 0o600); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if err := write(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*l.records)/b.Elapsed().Seconds(), "writes/s")
}
