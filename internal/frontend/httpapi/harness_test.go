package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/frontend/submit"
)

const (
	readToken  = servicetest.ReadToken
	adminToken = servicetest.AdminToken
)

// testServer is a Server on a real socket, over a fake service. Every answer that
// passes through its methods is checked against the OpenAPI file, and when the
// test ends the whole budget must have been given back.
type testServer struct {
	cores watchedCores
	t     testing.TB
	*Server
	fake   *servicetest.Fake
	addr   string
	url    string
	client *http.Client
	log    lockedBuffer
}

type lockedBuffer struct {
	sync.Mutex
	bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.Buffer.Write(p)
}

func open(t testing.TB, l config.Limits) *testServer { return openWith(t, l, nil) }

// openWith serves TLS, unless secure is nil. Its one certificate must be its own authority.
func openWith(t testing.TB, l config.Limits, secure *tls.Config) *testServer {
	d := &testServer{t: t, fake: servicetest.New()}
	budget := limits.New(config.Limits{
		Connections: cmp.Or(l.Connections, 1000), BufferedBytes: cmp.Or(l.BufferedBytes, 64<<20), Readers: cmp.Or(l.Readers, 1000),
	})
	d.Server = New(d.fake, Options{
		Budget: budget, Metrics: metrics.New(d.fake), TLS: secure, Cores: &d.cores,
		Page: fstest.MapFS{"index.html": {Data: []byte("<p>page")}, "app.js": {Data: []byte("export {}")}},
		Log:  slog.New(slog.NewTextHandler(&d.log, &slog.HandlerOptions{Level: slog.LevelDebug})),
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	d.addr = listener.Addr().String()
	d.url = "http://" + d.addr
	roots := x509.NewCertPool()
	if secure != nil {
		d.url = "https://" + d.addr
		roots.AddCert(secure.Certificates[0].Leaf)
	}
	d.client = &http.Client{
		Transport:     &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	served := make(chan error)
	go func() { served <- d.Serve(listener) }()
	t.Cleanup(func() {
		d.client.CloseIdleConnections()
		check(t, d.Shutdown(context.Background()))
		check(t, <-served)
		servicetest.CheckReturned(t, budget)
	})
	return d
}

func (s *Server) serveFrom(svc service.Service) *Server {
	s.svc, s.target = svc, submit.ToValidator(svc)
	return s
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func marshal(t testing.TB, value any) string {
	t.Helper()
	text, err := json.Marshal(value)
	check(t, err)
	return string(text)
}

type answer struct {
	status int
	header http.Header
	body   []byte
}

func decode[T any](t testing.TB, body []byte) (value T) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&value); err != nil {
		t.Fatalf("%v in %.200q", err, body)
	}
	return value
}

// begin sends a request, and leaves its answer unread.
func (d *testServer) begin(method, path, token string, body io.Reader) *http.Response {
	d.t.Helper()
	request, err := http.NewRequest(method, d.url+path, body)
	check(d.t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // as curl -d does
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := d.client.Do(request)
	check(d.t, err)
	return response
}

func (d *testServer) do(method, path, token string, body io.Reader) answer {
	d.t.Helper()
	response := d.begin(method, path, token, body)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(d.t, err)
	a := answer{response.StatusCode, response.Header, text}
	checkAgainstSpec(d.t, response.Request, a)
	return a
}

func (d *testServer) get(path, token string) answer {
	d.t.Helper()
	return d.do(http.MethodGet, path, token, nil)
}

func (d *testServer) post(path, token, body string) answer {
	d.t.Helper()
	return d.do(http.MethodPost, path, token, strings.NewReader(body))
}

// dial sends raw text on a connection of its own.
func (d *testServer) dial(text string) net.Conn {
	d.t.Helper()
	c, err := net.Dial("tcp", d.addr)
	check(d.t, err)
	d.t.Cleanup(func() { c.Close() })
	_, err = io.WriteString(c, text)
	check(d.t, err)
	return c
}

func readAnswer(t testing.TB, c net.Conn) answer {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(c), nil)
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(t, err)
	return answer{response.StatusCode, response.Header, body}
}

// rawWrite is the text of a request for one write. Each header ends its own line.
func rawWrite(body string, headers ...string) string {
	return fmt.Sprintf("POST /v1/write HTTP/1.1\r\nHost: weir\r\n%sContent-Length: %d\r\n\r\n%s", strings.Join(headers, ""), len(body), body)
}

// watchedCores keeps the longest waits of which it was told, and counts answers.
type watchedCores struct{ yields, behind, unaccepted, answers, unheard atomic.Int64 }

func (w *watchedCores) Accepted(wait time.Duration) {
	w.unaccepted.Store(max(w.unaccepted.Load(), int64(wait)))
}

func (w *watchedCores) Answered(answers, unheard int) {
	w.unheard.Add(int64(unheard))
	w.answers.Add(int64(answers))
}

func (w *watchedCores) Yield() { w.yields.Add(1) }
func (w *watchedCores) Behind(wait time.Duration) {
	w.behind.Store(max(w.behind.Load(), int64(wait)))
}
