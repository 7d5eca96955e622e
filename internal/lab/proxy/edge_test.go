//go:build extras

package proxy

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/grpcapi"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// BenchmarkEdge keeps edges busy with single writes over TLS, before a validator that commits at once.
//
//	go test -tags extras ./internal/lab/proxy -run '^$' -bench Edge -benchtime 1x
func BenchmarkEdge(b *testing.B) {
	for _, c := range []struct{ edges, cores, connections int }{{1, 1, 2000}, {4, 1, 2000}, {1, 2, 4000}, {1, 4, 8000}, {1, 1, 16_000}} {
		b.Run(fmt.Sprintf("edges=%d,cores=%d,connections=%d", c.edges, c.cores, c.connections), func(b *testing.B) {
			profile, load := instantValidator(b), newSingleWrites(b)
			var edges []*Process
			for range c.edges {
				edges = append(edges, start(b, Options{Kind: Edge, Profile: profile, OnlyListed: true, Threads: c.cores}))
				load.connect(edges[len(edges)-1], c.connections)
			}
			cpu := func() (total time.Duration) {
				for _, e := range edges {
					total += e.Usage().CPU
				}
				return total
			}
			const lasts = 4 * time.Second
			before := cpu()
			writes := float64(load.run(lasts))
			b.ReportMetric(writes/lasts.Seconds(), "writes/s")
			b.ReportMetric(float64((cpu()-before).Microseconds())/writes, "cpu-µs/write")
			b.ReportMetric(float64(edges[0].Usage().PeakRSSBytes>>20), "MiB")
		})
	}
}

// BenchmarkEdgeOnset takes an idle edge at once to 18,750 writes a second, a sixth of the peak's
// single ones. Some of them need a new TLS connection, which is a part of their wait.
func BenchmarkEdgeOnset(b *testing.B) {
	const rate, seconds, open = 18_750, 2, 4000
	for _, c := range []struct{ cores, newEvery int }{{2, 10}, {4, 10}, {4, 3}} {
		b.Run(fmt.Sprintf("cores=%d,new=%d", c.cores, rate/c.newEvery), func(b *testing.B) {
			edge, load := start(b, Options{Kind: Edge, Profile: instantValidator(b), OnlyListed: true, Threads: c.cores}), newSingleWrites(b)
			load.connect(edge, open)
			idle := make(chan net.Conn, open+rate*seconds)
			for _, conn := range load.conns {
				idle <- conn
			}
			limits.GrowTable(cap(idle))
			defer debug.SetGCPercent(debug.SetGCPercent(400))
			time.Sleep(time.Second)
			var running sync.WaitGroup
			waits, began, before := make([]time.Duration, rate*seconds), time.Now(), edge.Usage().CPU
			for i := range waits {
				due := began.Add(time.Duration(i) * time.Second / rate)
				time.Sleep(time.Until(due))
				running.Go(func() {
					var conn net.Conn
					var err error
					if i%c.newEvery != 0 {
						conn = <-idle
					} else {
						// One address has too few ports to find a free one quickly.
						from := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(i%251))}}
						conn, err = tls.DialWithDialer(from, "tcp", edge.Addr(), edge.TLS())
					}
					if err != nil || !load.exchange(conn, make([]byte, 512)) {
						b.Error("a write did not commit:", err)
						return
					}
					waits[i] = time.Since(due)
					idle <- conn
				})
			}
			running.Wait()
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric((edge.Usage().CPU-before).Seconds()/seconds, "cores")
			for len(idle) > 0 {
				(<-idle).Close()
			}
		})
	}
}

func instantValidator(b *testing.B) config.Profile {
	fake := servicetest.New()
	fake.Answer.Store(&api.Result{Outcome: api.Committed, Position: 1})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	server := grpcapi.New(fake, grpcapi.Options{
		Budget: limits.New(config.Limits{Connections: 100, BufferedBytes: 1 << 28}), Metrics: metrics.New(fake), Log: slog.Default(),
	})
	go server.Serve(listener) //nolint:errcheck // a failure shows in the load
	b.Cleanup(func() { _ = server.Shutdown(b.Context()) })
	address := listener.Addr().String()
	return config.Profile{Endpoints: []string{"http://" + address}, GRPC: []string{address}, LogID: fake.Info().LogID.String()}
}

type singleWrites struct {
	b       *testing.B
	request []byte
	conns   []net.Conn
}

func newSingleWrites(b *testing.B) *singleWrites {
	body, _ := json.Marshal(servicetest.Writes(1, 160)[0]) // it has no field that can fail
	return &singleWrites{b: b, request: fmt.Appendf(nil, "POST /v1/write HTTP/1.1\r\nHost: weir\r\nContent-Length: %d\r\n\r\n%s", len(body), body)}
}

func (s *singleWrites) exchange(conn net.Conn, buffer []byte) (committed bool) {
	_, _ = conn.Write(s.request) // the read fails too
	answer, _ := readWhole(conn, buffer)
	return bytes.HasPrefix(answer, []byte("HTTP/1.1 200"))
}

func (s *singleWrites) connect(edge *Process, connections int) {
	var dials errgroup.Group
	dials.SetLimit(32)
	conns := make([]net.Conn, connections)
	for i := range conns {
		dials.Go(func() (err error) {
			if conns[i], err = tls.Dial("tcp", edge.Addr(), edge.TLS()); err != nil {
				return err
			}
			s.b.Cleanup(func() { conns[i].Close() })
			for buffer, began := make([]byte, 512), time.Now(); !s.exchange(conns[i], buffer); time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > startTimeout {
					return fmt.Errorf("the edge answers %q", buffer)
				}
			}
			return nil
		})
	}
	if err := dials.Wait(); err != nil {
		s.b.Fatal(err)
	}
	s.conns = append(s.conns, conns...)
}

func (s *singleWrites) run(lasts time.Duration) (committed int64) {
	var count atomic.Int64
	var ended atomic.Bool
	var running sync.WaitGroup
	time.AfterFunc(lasts, func() { ended.Store(true) })
	for _, conn := range s.conns {
		running.Go(func() {
			var own int64
			for buffer := make([]byte, 512); !ended.Load(); {
				if s.exchange(conn, buffer) && !ended.Load() {
					own++
				}
			}
			count.Add(own)
		})
	}
	running.Wait()
	return count.Load()
}
