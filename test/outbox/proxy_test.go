//go:build extras && linux

package outbox

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// mischief is what the proxy does wrong.
type mischief struct {
	status    int  // answers half of the requests so, and forwards most of those all the same
	stall     bool // holds requests or answers until the outbox has given up
	bare      bool // drops the Weir-* headers, both ways
	bodyLimit int
	// resends sends some writes twice without saying so, and may hold the first copy up.
	resends bool
}

type proxy struct {
	t          *testing.T
	address    string
	validators []string
	server     *http.Server
	transport  http.Transport
	mischief   atomic.Pointer[mischief]
	mute       atomic.Bool // passes on no answer
}

func (p *proxy) listen() {
	listener, err := net.Listen("tcp", p.address)
	must(p.t, err)
	p.mischief.CompareAndSwap(nil, &mischief{})
	server := &http.Server{Handler: p}
	p.server = server
	go func() { _ = server.Serve(listener) }() // it ends with close
}

func (p *proxy) close() {
	p.server.Close()
	p.transport.CloseIdleConnections()
}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m := *p.mischief.Load()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	lie := m.status != 0 && rand.N(2) == 0
	if m.bodyLimit > 0 && len(body) > m.bodyLimit {
		http.Error(w, "<h1>Too large</h1>", http.StatusRequestEntityTooLarge)
		return
	} else if lie && rand.N(4) == 0 {
		http.Error(w, "<h1>Not forwarded</h1>", m.status)
		return
	}
	dally := func() {
		if m.stall && rand.N(3) == 0 {
			time.Sleep(rand.N(4 * time.Second))
		}
	}
	filter := func(h http.Header) http.Header {
		maps.DeleteFunc(h, func(name string, _ []string) bool { return m.bare && strings.HasPrefix(name, "Weir-") })
		return h
	}
	dally()
	out := r.Clone(p.t.Context()) // a request goes on though its sender has left
	out.Header = filter(out.Header)
	if m.resends && r.URL.Path == api.PathWrites && rand.N(2) == 0 {
		if first := func() { _, _ = p.forward(out, body) }; rand.N(2) == 0 {
			first()
		} else {
			time.AfterFunc(rand.N(4*time.Second), first)
		}
	}
	answer, err := p.forward(out, body)
	dally()
	switch {
	case err != nil || p.mute.Load():
		http.Error(w, "<h1>Bad gateway</h1>", http.StatusBadGateway)
	case lie:
		http.Error(w, "<h1>Forwarded</h1>", m.status)
	default:
		maps.Copy(w.Header(), filter(answer.header))
		w.WriteHeader(answer.status)
		_, _ = w.Write(answer.body) // the outbox may have left
	}
}

type reply struct {
	status int
	header http.Header
	body   []byte
}

func (p *proxy) forward(r *http.Request, body []byte) (reply, error) {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	out := r.Clone(ctx)
	out.URL.Scheme, out.URL.Host, out.RequestURI = "http", p.validators[rand.N(len(p.validators))], ""
	out.Body, out.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	answer, err := p.transport.RoundTrip(out)
	if err != nil {
		return reply{}, err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	return reply{answer.StatusCode, answer.Header, text}, err
}
