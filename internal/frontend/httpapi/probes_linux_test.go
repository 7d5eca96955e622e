//go:build extras

package httpapi

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/config"
)

func TestProbesAreAnsweredInAFloodPastTheConnectionLimit(t *testing.T) {
	const limit, perSecond, keptOpen, probes = 200, 5000, 900, 90
	// So many silent clients come between two probes, and between a probe's connection and its request.
	const between, beforeRequest = 150, 50
	d := open(t, config.Limits{Connections: limit})
	for i := range limit + 1 {
		if a := readAnswer(t, d.dial("GET /v1/info HTTP/1.1\r\nHost: weir\r\n\r\n")); (a.status == http.StatusOK) != (i < limit) {
			t.Fatalf("connection %d got %d", i, a.status)
		}
	}
	began, count, silent := time.Now(), 0, make([]net.Conn, keptOpen)
	flood := func(clients int) {
		for end := count + clients; count < end; count++ {
			time.Sleep(time.Duration(count)*time.Second/perSecond - time.Since(began))
			if old := silent[count%keptOpen]; old != nil {
				old.Close()
			}
			c, err := net.Dial("tcp", d.addr)
			check(t, err)
			t.Cleanup(func() { c.Close() })
			check(t, c.(*net.TCPConn).SetLinger(0)) // so that its port is free at once
			silent[count%keptOpen] = c
		}
	}
	flood(2 * perSecond)
	var asking sync.WaitGroup
	var answered atomic.Int64
	for i := range probes {
		probe := d.dial("")
		flood(beforeRequest)
		check(t, probe.SetDeadline(time.Now().Add(time.Minute)))
		fmt.Fprintf(probe, "GET %s HTTP/1.1\r\nHost: weir\r\n\r\n", []string{"/healthz", "/readyz", "/metrics"}[i%3])
		asking.Go(func() {
			if response, err := http.ReadResponse(bufio.NewReader(probe), nil); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
				answered.Add(1)
			}
		})
		flood(between - beforeRequest)
	}
	if asking.Wait(); answered.Load() != probes {
		t.Errorf("%d of %d probes were answered", answered.Load(), probes)
	}
	t.Logf("%.0f connections a second", float64(count)/time.Since(began).Seconds())
}
