package client_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// wiretap is a listener that keeps what arrives, as the network would see it.
type wiretap struct {
	net.Listener
	mu   sync.Mutex
	seen bytes.Buffer
}

type tappedConn struct {
	net.Conn
	tap *wiretap
}

func (w *wiretap) Accept() (net.Conn, error) {
	conn, err := w.Listener.Accept()
	return tappedConn{conn, w}, err
}

func (w *wiretap) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen.Write(p)
}

func (w *wiretap) text() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen.String()
}

func (c tappedConn) Read(p []byte) (int, error) { return io.TeeReader(c.Conn, c.tap).Read(p) }

func TestAMistypedSchemeSendsNoTokenInPlainText(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){
		"a port that takes TLS":       (*httptest.Server).StartTLS,
		"a port that redirects to it": (*httptest.Server).Start,
	} {
		server := httptest.NewUnstartedServer(http.RedirectHandler("https://weir.example", http.StatusMovedPermanently))
		tap := &wiretap{Listener: server.Listener}
		server.Listener = tap
		start(server)
		defer server.Close()
		c, err := client.New(client.Config{LogID: testLog, Endpoints: []string{"http://" + tap.Addr().String()}, Token: "secret", Timeout: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		_, statusErr := c.Status(t.Context())
		_, adminErr := c.Admin(t.Context(), api.Command{RevokeGateway: &api.Named{Name: "shop"}})
		if seen := tap.text(); statusErr == nil || adminErr == nil || !strings.Contains(seen, "HTTP/1.1") || strings.Contains(seen, "secret") {
			t.Errorf("%s: got %v and %v, and the network carried:\n%.400s", name, statusErr, adminErr, seen)
		}
	}
}
