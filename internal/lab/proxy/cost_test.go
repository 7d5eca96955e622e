//go:build extras

package proxy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// BenchmarkCost offers each proxy a steady rate of write-sized requests that
// wait at the upstream as if for a commit. It reports the proxy's CPU for a
// request, and the time on the way there and back; "direct" is that with no proxy.
//
//	go test -tags extras ./internal/lab/proxy -run '^$' -bench Cost -benchtime 100000x
func BenchmarkCost(b *testing.B) {
	b.Run("direct", func(b *testing.B) { measure(b, slowUpstream(b), func() time.Duration { return 0 }) })
	for _, kind := range installed(b, Builtin, Nginx, HAProxy) {
		for threads := 1; threads <= 3; threads++ {
			b.Run(fmt.Sprintf("%s/threads=%d", kind, threads), func(b *testing.B) {
				p := start(b, Options{Kind: kind, Upstreams: []string{slowUpstream(b)}, Threads: threads})
				measure(b, p.Addr(), func() time.Duration { return p.Usage().CPU })
			})
		}
	}
}

func measure(b *testing.B, address string, cpu func() time.Duration) {
	const rate = 25_000
	g := newGenerator(b, address, rate)
	g.offer(rate) // fills the pools
	before := cpu()
	b.ResetTimer()
	waits := g.offer(b.N)
	b.ReportMetric(float64((cpu()-before).Microseconds())/float64(b.N), "cpu-µs/req")
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
}

const commitDelay = 50 * time.Millisecond

// slowUpstream answers after commitDelay, and ends the body with how long it really took.
func slowUpstream(b *testing.B) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { listener.Close() })
	serve := func(conn net.Conn) {
		defer conn.Close()
		answer := []byte("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 48\r\n\r\n" + strings.Repeat("x", 48))
		for buffer := make([]byte, 1024); ; {
			if _, err := readWhole(conn, buffer); err != nil {
				return
			}
			arrived := time.Now()
			time.Sleep(commitDelay)
			binary.BigEndian.PutUint64(answer[len(answer)-8:], uint64(time.Since(arrived)))
			if _, err := conn.Write(answer); err != nil {
				return
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return listener.Addr().String()
}

// readWhole reads one small message into buffer.
func readWhole(conn net.Conn, buffer []byte) ([]byte, error) {
	for size := 0; ; {
		n, err := conn.Read(buffer[size:])
		if size += n; err == nil {
			_, err = findRequest(buffer[:size]) // it also fits an answer with a Content-Length
		}
		if !errors.Is(err, errIncomplete) {
			return buffer[:size], err
		}
	}
}

// generator has enough connections for twice its rate.
type generator struct {
	rate     int
	due      chan *time.Duration
	answered sync.WaitGroup
	failed   sync.Once
}

func newGenerator(b *testing.B, address string, rate int) *generator {
	g := &generator{rate: rate, due: make(chan *time.Duration)}
	b.Cleanup(func() { close(g.due) })
	request := []byte("POST /v1/write HTTP/1.1\r\nHost: weir\r\nContent-Type: application/json\r\nContent-Length: 400\r\n\r\n" + strings.Repeat("x", 400))
	for range int(2 * float64(rate) * commitDelay.Seconds()) {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			b.Fatal(err)
		}
		go func() {
			defer conn.Close()
			buffer := make([]byte, 1024)
			for wait := range g.due {
				sent := time.Now()
				_, _ = conn.Write(request) // the read fails too
				if answer, err := readWhole(conn, buffer); err != nil || !strings.HasPrefix(string(answer), "HTTP/1.1 200") {
					g.failed.Do(func() { b.Errorf("got %.200q, %v", answer, err) })
				} else {
					*wait = time.Since(sent) - time.Duration(binary.BigEndian.Uint64(answer[len(answer)-8:]))
				}
				g.answered.Done()
			}
		}()
	}
	return g
}

// offer sends count requests on schedule, and returns their sorted waits.
func (g *generator) offer(count int) []time.Duration {
	waits := make([]time.Duration, count)
	g.answered.Add(count)
	start := time.Now()
	for i := range waits {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(g.rate))))
		g.due <- &waits[i]
	}
	g.answered.Wait()
	slices.Sort(waits)
	return waits
}
