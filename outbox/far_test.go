//go:build extras

package outbox_test

import (
	"context"
	"crypto/rand"
	"flag"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

var (
	roundTrip    = flag.Duration("round-trip", 30*time.Millisecond, "how far BenchmarkFar's sender is from the cluster")
	payloadBytes = flag.Int("payload", 160, "the size of its payloads")
	diskMiB      = flag.Float64("disk", 125, "the MiB a second that its validators' disks take")
	scheme       = flag.String("signatures", string(api.Ed25519), "its kind of signatures")
)

// delayed returns an address that leads to another, a round trip away.
func delayed(b *testing.B, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	b.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			} else if far, err := net.Dial("tcp", target); err == nil {
				go delayOneWay(far, near)
				go delayOneWay(near, far)
			}
		}
	}()
	return listener.Addr().String()
}

type piece struct {
	data [64 << 10]byte
	size int
	due  time.Time
}

var pieces = sync.Pool{New: func() any { return new(piece) }}

func delayOneWay(to, from net.Conn) {
	line := make(chan *piece, 1024)
	go func() {
		defer to.Close()
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data[:p.size])
			pieces.Put(p)
		}
	}()
	defer close(line)
	for err := error(nil); err == nil; {
		p := pieces.Get().(*piece)
		p.size, err = from.Read(p.data[:])
		p.due = time.Now().Add(*roundTrip / 2)
		line <- p
	}
}

// farSender writes until ctx ends, and says how many have committed.
type farSender func(ctx context.Context, b *testing.B, running *sync.WaitGroup, cfg client.Config, key client.Key) (committed func() int64)

func payloads(bytes int) [][]byte {
	all := make([][]byte, max(bytes / *payloadBytes, 1))
	for i := range all {
		all[i] = make([]byte, *payloadBytes)
		rand.Read(all[i])
	}
	return all
}

// throughOutbox keeps a second or so of transfers waiting.
func throughOutbox(ctx context.Context, b *testing.B, running *sync.WaitGroup, cfg client.Config, key client.Key) func() int64 {
	box, err := outbox.Open(outbox.Config{Dir: b.TempDir(), Init: true, Cluster: cfg, Key: key, Log: slog.New(slog.DiscardHandler)})
	must(b, err)
	b.Cleanup(func() { must(b, box.Close()) })
	var number atomic.Int64
	for range 4 {
		running.Go(func() {
			for some := payloads(max(160_000, 8**payloadBytes)); ctx.Err() == nil; {
				if box.Status().Waiting*int64(*payloadBytes+512) > 128<<20 {
					time.Sleep(10 * time.Millisecond)
					continue
				}
				items, now := make([]outbox.Item, len(some)), time.Now()
				for i, payload := range some {
					rand.Read(payload)
					items[i] = outbox.Item{Name: outbox.Name{Reference: strconv.FormatInt(number.Add(1), 10), Created: now}, Payload: payload}
				}
				if _, err := box.PutAll(items); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	return func() int64 { return box.Status().Committed }
}

func throughClient(ctx context.Context, b *testing.B, running *sync.WaitGroup, cfg client.Config, key client.Key) func() int64 {
	c, err := client.New(cfg)
	must(b, err)
	b.Cleanup(func() { must(b, c.Close()) })
	gateway, err := c.Gateway(key)
	must(b, err)
	for range 2 { // so that one call is at full speed while the other ends
		running.Go(func() {
			for some := payloads(min(65536**payloadBytes, 64<<20)); ctx.Err() == nil; {
				entries := make([]*client.Entry, len(some))
				for i, payload := range some {
					entries[i] = &client.Entry{Payload: payload}
				}
				if err := gateway.Write(ctx, entries...); err != nil && ctx.Err() == nil {
					b.Error(err)
					return
				}
			}
		})
	}
	return func() int64 { return int64(gateway.Stats().Committed) }
}

// BenchmarkFar has one sender write all that it can to a cluster that is otherwise idle.
//
//	go test -tags extras ./outbox -run '^$' -bench Far -payload 65536
func BenchmarkFar(b *testing.B) {
	for _, c := range []struct {
		name     string
		send     farSender
		overGRPC bool
	}{{"client/http", throughClient, false}, {"client/grpc", throughClient, true}, {"outbox/http", throughOutbox, false}, {"outbox/grpc", throughOutbox, true}} {
		b.Run(c.name, func(b *testing.B) {
			key := fakelog.Key
			key.Scheme = api.Scheme(*scheme)
			site := clustertest.Start(b, cluster.Options{
				GRPC: true, Lab: true, Signatures: key.Scheme, Retention: api.Retention{MaxBytes: 256 << 20}, MaxProcs: 4,
				Disk: cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: *diskMiB},
			})
			must(b, site.AddGateways(b.Context(), []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}))
			cfg := client.Config{LogID: site.LogID()}
			for i := range site.Size() {
				if !c.overGRPC {
					cfg.Endpoints = append(cfg.Endpoints, "http://"+delayed(b, site.HTTPAddrs()[i]))
					continue
				}
				transports, err := grpctransport.DialPlain([]string{delayed(b, site.GRPCAddrs()[i])}, "")
				must(b, err)
				cfg.Transports = append(cfg.Transports, transports...)
			}
			var running sync.WaitGroup
			ctx, stop := context.WithCancel(b.Context())
			defer running.Wait()
			defer stop()
			committed := c.send(ctx, b, &running, cfg, key)
			time.Sleep(2*time.Second + 20**roundTrip) // past the ramp
			start, before := time.Now(), committed()
			time.Sleep(*watch)
			rate := float64(committed()-before) / time.Since(start).Seconds()
			b.ReportMetric(rate, "commits/s")
			b.ReportMetric(rate*float64(*payloadBytes+api.SignatureBytes+len(api.ID{}))/(1<<20), "MiB/s")
		})
	}
}
