//go:build extras

package proxy

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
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
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/frontend/sockets"
)

// BenchmarkEdge keeps edges busy with single writes over TLS, before a validator that commits at once.
//
//	go test -tags extras ./internal/lab/proxy -run '^$' -bench Edge -benchtime 1x
func BenchmarkEdge(b *testing.B) {
	for _, c := range []struct{ edges, cores, connections int }{{1, 1, 2000}, {4, 1, 2000}, {1, 2, 4000}, {1, 4, 8000}, {1, 1, 16_000}} {
		b.Run(fmt.Sprintf("edges=%d,cores=%d,connections=%d", c.edges, c.cores, c.connections), func(b *testing.B) {
			profile, load := fakeValidator(b, 0), newSingleWrites(b)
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
// single ones. Some of them need a new TLS connection, which is a part of their wait, as is commitDelay.
func BenchmarkEdgeOnset(b *testing.B) {
	const rate, seconds, open = 18_750, 2, 4000
	for _, c := range []struct{ cores, newEvery int }{{2, 10}, {4, 3}, {2, 3}} {
		b.Run(fmt.Sprintf("cores=%d,new=%d", c.cores, rate/c.newEvery), func(b *testing.B) {
			edge, load := start(b, Options{Kind: Edge, Profile: fakeValidator(b, commitDelay), OnlyListed: true, Threads: c.cores}), newSingleWrites(b)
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
			var established []time.Duration
			for turn := range slices.Chunk(waits, c.newEvery) {
				established = append(established, turn[1:]...)
			}
			slices.Sort(established)
			slices.Sort(waits)
			b.ReportMetric(established[len(established)*99/100].Seconds()*1000, "established-p99-ms")
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric((edge.Usage().CPU-before).Seconds()/seconds, "cores")
			for len(idle) > 0 {
				(<-idle).Close()
			}
		})
	}
}

type slowCommits struct {
	*servicetest.Fake
	delay time.Duration
}

func (s slowCommits) SubmitRequest(r service.Request, settled []int32) []int32 {
	done := r.Done
	r.Done = func() { time.AfterFunc(s.delay, done) }
	return s.Fake.SubmitRequest(r, settled)
}

func fakeValidator(b *testing.B, commit time.Duration) config.Profile {
	fake := servicetest.New()
	fake.Answer.Store(&api.Result{Outcome: api.Committed, Position: 1})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	server := grpcapi.New(slowCommits{fake, commit}, grpcapi.Options{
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
	return isCommit(answer)
}

func (s *singleWrites) connect(edge *Process, connections int) {
	var dials errgroup.Group
	dials.SetLimit(32)
	conns := make([]net.Conn, connections)
	for i := range conns {
		dials.Go(func() error {
			socket, err := sockets.Listen(dialing{address: edge.Addr()}, nil).Accept()
			if err != nil {
				return err
			}
			conns[i] = tls.Client(socket, edge.TLS())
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

// dialing makes a client's connections into sockets that a Set can take.
type dialing struct {
	net.Listener
	address string
}

func (d dialing) Accept() (net.Conn, error) { return net.Dial("tcp", d.address) }

// run gives each thousand connections a poller. On loopback a sender pays for waking the
// receiver, so edges would contend for the runtime's one.
func (s *singleWrites) run(lasts time.Duration) (committed int64) {
	var count atomic.Int64
	var running errgroup.Group
	until := time.Now().Add(lasts)
	for conns := range slices.Chunk(s.conns, 1000) {
		running.Go(func() error {
			own, err := s.keepBusy(conns, until)
			count.Add(own)
			return err
		})
	}
	if err := running.Wait(); err != nil {
		s.b.Fatal(err)
	}
	return count.Load()
}

func (s *singleWrites) keepBusy(conns []net.Conn, until time.Time) (committed int64, err error) {
	set, err := sockets.NewSet[net.Conn](func() {})
	if err != nil {
		return 0, err
	}
	defer set.Close()
	send := func(conn net.Conn) error { _, err := conn.Write(s.request); return err }
	for _, conn := range conns {
		socket := conn.(*tls.Conn).NetConn().(*sockets.Socket)
		err = errors.Join(err, socket.Detach(), set.Add(socket, conn), send(conn))
	}
	for buffer := make([]byte, 512); err == nil && time.Now().Before(until); time.Sleep(time.Millisecond) {
		set.Poll(func(conn net.Conn) {
			n, readErr := conn.Read(buffer) // an answer is one packet
			if err = errors.Join(err, readErr); time.Now().Before(until) {
				if err = errors.Join(err, send(conn)); isCommit(buffer[:n]) {
					committed++
				}
			}
		})
	}
	return committed, err
}

func isCommit(answer []byte) bool { return bytes.HasPrefix(answer, []byte("HTTP/1.1 200")) }
