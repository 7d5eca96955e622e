package outboxhttp

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

// pipes is a listener in memory, so that a test can run in simulated time.
type pipes struct {
	net.Listener
	conns chan net.Conn
	done  <-chan struct{}
}

func (p pipes) Close() error { return nil }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.done:
		return nil, net.ErrClosed
	}
}

// served runs Serve during an outage. Each call of send opens a connection, and writes to it.
func served(t *testing.T, use func(t *testing.T, send func(text string) net.Conn)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log := fakelog.New()
		log.SetDown(true)
		box, err := outbox.Open(outbox.Config{Dir: newFolder(t), Cluster: log.Cluster(), Key: fakelog.Key, Log: slog.New(slog.DiscardHandler)})
		must(t, err)
		defer box.Close()
		ctx, stop := context.WithCancel(t.Context())
		listener, ended := pipes{conns: make(chan net.Conn), done: ctx.Done()}, make(chan error)
		go func() { ended <- Serve(ctx, listener, box, token) }()
		var open []net.Conn
		defer func() {
			for _, conn := range open {
				conn.Close()
			}
			stop()
			if err := <-ended; !errors.Is(err, net.ErrClosed) {
				must(t, err)
			}
		}()
		use(t, func(text string) net.Conn {
			near, far := net.Pipe()
			listener.conns <- far
			open = append(open, near)
			go func() { _, _ = io.WriteString(near, text) }()
			return near
		})
	})
}

func request(line string, announced, sent int) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: outbox\r\nAuthorization: Bearer %s\r\nWeir-Created: 2099-01-01T00:00:00Z\r\nContent-Length: %d\r\n\r\n%s",
		line, token, announced, strings.Repeat("x", sent))
}

func wantStatus(t *testing.T, conn net.Conn, want int) {
	t.Helper()
	began := time.Now()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	must(t, response.Body.Close())
	if response.StatusCode != want || want == http.StatusServiceUnavailable && time.Since(began) > 0 {
		t.Fatalf("the status is %d after %s, want %d", response.StatusCode, time.Since(began), want)
	}
}

func TestCallersPastTheLimitAreToldAtOnceAndProbesAreAnswered(t *testing.T) {
	served(t, func(t *testing.T, send func(string) net.Conn) {
		room, err := limits.ShareDescriptors()
		must(t, err)
		for range min(maxCallers, room.Clients) {
			send("")
		}
		wantStatus(t, send(request("PUT /v1/outbox/a", 1, 1)), http.StatusServiceUnavailable)
		wantStatus(t, send(request("GET /healthz", 0, 0)), http.StatusOK)
		time.Sleep(11 * time.Second) // by when those that said nothing have lost their places
		wantStatus(t, send(request("PUT /v1/outbox/a", 1, 1)), http.StatusAccepted)
	})
}

func TestSlowBodiesHoldBoundedMemoryAndStarveNoSmallTransfer(t *testing.T) {
	served(t, func(t *testing.T, send func(string) net.Conn) {
		const large = api.MaxPayloadBytes
		for range maxBufferedBytes / (large - 1 - limits.Allowance) {
			send(request("PUT /v1/outbox/slow", large, large-1))
		}
		synctest.Wait()
		wantStatus(t, send(request("PUT /v1/outbox/large", large, large)), http.StatusServiceUnavailable)
		wantStatus(t, send(request("PUT /v1/outbox/small", 1000, 1000)), http.StatusAccepted)
		time.Sleep(limits.ReceiveTimeout + time.Second)
		wantStatus(t, send(request("PUT /v1/outbox/large", large, large)), http.StatusAccepted)
	})
}

func TestACallerThatDoesNotReadLosesItsPlaceAndOneThatWaitsDoesNot(t *testing.T) {
	served(t, func(t *testing.T, send func(string) net.Conn) {
		deaf, began := send(request("GET /openapi.yaml", 0, 0)), time.Now()
		wantStatus(t, send(request("PUT /v1/outbox/a?wait=60s", 1, 1)), http.StatusAccepted)
		if n, err := deaf.Read(make([]byte, 1)); err == nil || time.Since(began) != MaxWait {
			t.Errorf("after %s, the other caller read %d bytes", time.Since(began), n)
		}
	})
}
