//go:build extras

package proxy

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

// installed lists those of the kinds that this machine has.
func installed(t testing.TB, kinds ...Kind) (found []Kind) {
	for _, kind := range kinds {
		if _, err := exec.LookPath(string(kind)); err == nil || kind == Builtin {
			found = append(found, kind)
		} else {
			t.Logf("%s is not installed, so its configuration goes untested", kind)
		}
	}
	return found
}

// eachKind holds the shipped configurations to the same rules as the builtin proxy.
func eachKind(t *testing.T, test func(*testing.T, Kind)) {
	for _, kind := range installed(t, Builtin, Nginx, HAProxy) {
		t.Run(string(kind), func(t *testing.T) { test(t, kind) })
	}
}

func start(t testing.TB, o Options) *Process {
	o.Binary, o.Dir = clustertest.Binary(t), t.TempDir()
	p, err := Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if p.Close(); p.Err() != nil {
			t.Error(p.Err())
		}
	})
	return p
}

// fake is an upstream that counts what it gets, health checks apart.
type fake struct {
	address         string
	requests, conns atomic.Int64
	close           func()
}

func newFake(t *testing.T, handle http.HandlerFunc) *fake {
	f := new(fake)
	var seen sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathReady || r.URL.Path == api.PathHealth {
			return
		}
		f.requests.Add(1)
		if _, known := seen.LoadOrStore(r.RemoteAddr, true); !known {
			f.conns.Add(1)
		}
		handle(w, r)
	}))
	t.Cleanup(server.Close)
	f.address, f.close = server.Listener.Addr().String(), server.Close
	return f
}

func echo(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	w.Header().Set("Content-Length", fmt.Sprint(len(body)))
	_, _ = w.Write(body)
}

// post returns status 0 if the connection failed.
func post(address, body string) (status int, answer string, header http.Header) {
	response, err := http.Post("http://"+address+api.PathWrite, "text/plain", strings.NewReader(body))
	if err != nil {
		return 0, err.Error(), nil
	}
	defer response.Body.Close()
	raw, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(raw), response.Header
}

func expectEcho(t *testing.T, address, body string) {
	t.Helper()
	if status, answer, _ := post(address, body); status != http.StatusOK || answer != body {
		t.Errorf("sent %.40q, got %d %.80q", body, status, answer)
	}
}

// pastADeadUpstream wants ten writes echoed by each kind of proxy, which begin starts with the options given.
//
// HAProxy is set to end the requests on their way to an upstream as it marks that one down. That happens
// once, so one write may get a 502 or no answer. A write that it failed to send elsewhere would get a 503.
// It is also run without that setting, and must then lose none.
func pastADeadUpstream(t *testing.T, begin func(*testing.T, Options) *Process) {
	check := func(t *testing.T, o Options, mayEndOne bool) {
		p := begin(t, o)
		for echoes := 0; echoes < 10; {
			switch status, answer, _ := post(p.Addr(), "write"); {
			case status == http.StatusOK && answer == "write":
				echoes++
			case (status == 0 || status == http.StatusBadGateway) && mayEndOne:
				mayEndOne = false
			default:
				t.Fatalf("after %d echoes, a write got %d %.80q", echoes, status, answer)
			}
		}
	}
	eachKind(t, func(t *testing.T, kind Kind) {
		if check(t, Options{Kind: kind}, kind == HAProxy); kind == HAProxy {
			check(t, Options{Kind: kind, edits: []edit{{` on-marked-down shutdown-sessions`, ""}}}, false)
		}
	})
}

func TestRequestsTakeTurnsOnPooledConnections(t *testing.T) {
	eachKind(t, func(t *testing.T, kind Kind) {
		a, b := newFake(t, echo), newFake(t, echo)
		p := start(t, Options{Kind: kind, Upstreams: []string{a.address, b.address}, Threads: 1})
		for i := range 99 {
			expectEcho(t, p.Addr(), fmt.Sprint("write ", i))
		}
		expectEcho(t, p.Addr(), strings.Repeat("x", api.MaxRequestBytes))
		for _, f := range []*fake{a, b} {
			if f.requests.Load() != 50 || f.conns.Load() > 2+maxDials {
				t.Errorf("an upstream got %d requests on %d connections", f.requests.Load(), f.conns.Load())
			}
		}
	})
}

func TestManyInFlightGetTheirOwnAnswers(t *testing.T) {
	eachKind(t, func(t *testing.T, kind Kind) {
		const inFlight = 100
		var arrived, clients sync.WaitGroup
		arrived.Add(inFlight)
		f := newFake(t, func(w http.ResponseWriter, r *http.Request) {
			arrived.Done()
			arrived.Wait()
			echo(w, r)
		})
		p := start(t, Options{Kind: kind, Upstreams: []string{f.address}})
		for i := range inFlight {
			clients.Go(func() { expectEcho(t, p.Addr(), fmt.Sprint("write ", i)) })
		}
		clients.Wait()
	})
}

func TestRefusedConnectionGoesToTheNextUpstream(t *testing.T) {
	pastADeadUpstream(t, func(t *testing.T, o Options) *Process {
		var reserved ports.Set
		t.Cleanup(reserved.Release)
		dead, err := reserved.Reserve(0)
		if err != nil {
			t.Fatal(err)
		}
		o.Upstreams = []string{ports.Address(dead), newFake(t, echo).address}
		return start(t, o)
	})
}

func TestNoRefusalIsResentAndNoUpstreamIsShunnedForOne(t *testing.T) {
	eachKind(t, func(t *testing.T, kind Kind) {
		refuse := func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Retry-After", "3")
			if body, _ := io.ReadAll(r.Body); string(body) == "full" || r.Header.Get(api.HeaderProxy) == api.ProxyReroutes {
				w.WriteHeader(http.StatusTooManyRequests)
			} else {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			fmt.Fprint(w, "refused")
		}
		a, b := newFake(t, refuse), newFake(t, refuse)
		p := start(t, Options{Kind: kind, Upstreams: []string{a.address, b.address}, Threads: 1})
		for _, cause := range []string{"full", "full", "election", "election", "full", "election"} {
			if status, answer, header := post(p.Addr(), cause); answer != "refused" || header.Get("Retry-After") != "3" {
				t.Errorf("a refusal came back as %d %q %v", status, answer, header)
			}
		}
		if a.requests.Load() != 3 || b.requests.Load() != 3 {
			t.Errorf("the upstreams got %d and %d requests, of 6", a.requests.Load(), b.requests.Load())
		}
	})
}

func TestRefusalsGetThroughWhenNoUpstreamIsReady(t *testing.T) {
	eachKind(t, func(t *testing.T, kind Kind) {
		const refusal = `{"outcome":"refused","reason":"no_leader"}`
		var failedChecks atomic.Int64
		leaderless := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.PathReady {
				failedChecks.Add(1)
			}
			if r.URL.Path != api.PathHealth {
				w.WriteHeader(http.StatusServiceUnavailable)
				fmt.Fprint(w, refusal)
			}
		}))
		defer leaderless.Close()
		p := start(t, Options{Kind: kind, Upstreams: []string{leaderless.Listener.Addr().String()}})
		if kind == HAProxy { // the others make no checks
			servicetest.Eventually(t, "the upstream is marked down", func() bool { return failedChecks.Load() > 3 })
		}
		if status, answer, _ := post(p.Addr(), "write"); answer != refusal {
			t.Errorf("got %d %q", status, answer)
		}
	})
}

func TestPooledConnectionsThatAnUpstreamClosedAreNotUsed(t *testing.T) {
	pastADeadUpstream(t, func(t *testing.T, o Options) *Process {
		stops, stays := newFake(t, echo), newFake(t, echo)
		o.Upstreams, o.Threads = []string{stops.address, stays.address}, 1
		p := start(t, o)
		for range 4 {
			expectEcho(t, p.Addr(), "before")
		}
		stops.close()
		// A request may race with the news, but then the whole pool is known to be dead.
		time.Sleep(200 * time.Millisecond)
		return p
	})
}

func TestKilledProxyReturnsAtItsAddress(t *testing.T) {
	eachKind(t, func(t *testing.T, kind Kind) {
		p := start(t, Options{Kind: kind, Upstreams: []string{newFake(t, echo).address}})
		p.Kill()
		if status, _, _ := post(p.Addr(), "write"); status != 0 {
			t.Errorf("a killed proxy answered %d", status)
		}
		if err := p.Restart(t.Context()); err != nil {
			t.Fatal(err)
		}
		expectEcho(t, p.Addr(), "write")
	})
}

func TestTailsStreamOrAreRefusedByName(t *testing.T) {
	eachKind(t, func(t *testing.T, kind Kind) {
		f := newFake(t, func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprintln(w, "record")
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		})
		p := start(t, Options{Kind: kind, Upstreams: []string{f.address}})
		response, err := http.Get("http://" + p.Addr() + api.PathTail + "?from=1")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		want := "record\n"
		if kind == Builtin {
			want = errNoLength.Error() + "\n"
		}
		if line, err := bufio.NewReader(response.Body).ReadString('\n'); line != want {
			t.Errorf("got %q, %v", line, err)
		}
	})
}

// talk sends raw bytes to a builtin proxy.
func talk(t *testing.T, handle http.HandlerFunc, raw string) net.Conn {
	conn, err := net.Dial("tcp", start(t, Options{Upstreams: []string{newFake(t, handle).address}}).Addr())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	if _, err := io.WriteString(conn, raw); err != nil {
		t.Fatal(err)
	}
	return conn
}

func TestPipelinedRequestsAreAnsweredInOrder(t *testing.T) {
	conn := talk(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, r.URL.Path)
	}, "POST /1 HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\ncontent-LENGTH: 2\r\n\r\nhi"+
		"HEAD /2 HTTP/1.1\r\nHost: a\r\n\r\n"+
		"GET /3 HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
	answers := bufio.NewReader(conn)
	for _, want := range [][2]string{{http.MethodPost, "/1"}, {http.MethodHead, ""}, {http.MethodGet, "/3"}} {
		response, err := http.ReadResponse(answers, &http.Request{Method: want[0]})
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusOK || string(body) != want[1] {
			t.Errorf("%s got %d %q", want[0], response.StatusCode, body)
		}
	}
	if _, err := answers.ReadByte(); err != io.EOF {
		t.Errorf("the connection stayed open: %v", err)
	}
}

func TestRequestsThatCannotBeCarriedAreRefused(t *testing.T) {
	for raw, want := range map[string]string{
		"hello\r\n\r\n": "400",
		"POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n": "400",
		"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n":             "411",
		"POST / HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n":              "413",
	} {
		if answer, _ := io.ReadAll(talk(t, echo, raw)); !bytes.HasPrefix(answer, []byte("HTTP/1.1 "+want)) {
			t.Errorf("%q got %q", raw, answer)
		}
	}
}

func TestClientThatLeavesFreesItsUpstreamConnection(t *testing.T) {
	arrived, freed := make(chan struct{}), make(chan struct{})
	conn := talk(t, func(_ http.ResponseWriter, r *http.Request) {
		close(arrived)
		<-r.Context().Done()
		close(freed)
	}, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	<-arrived
	conn.Close()
	select {
	case <-freed:
	case <-time.After(30 * time.Second):
		t.Fatal("the upstream connection stayed open")
	}
}

// FuzzMessages checks that a message is found within the bytes, and the same
// however they were cut up on the way.
func FuzzMessages(f *testing.F) {
	f.Add([]byte("POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\nhiGET / HTTP/1.1\r\n\r\n"), uint(9))
	f.Add([]byte("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\nx"), uint(30))
	f.Fuzz(func(t *testing.T, data []byte, cut uint) {
		if answer, _, err := findAnswer(data, true); err == nil && !bytes.Contains(data, answer) {
			t.Fatalf("found answer %q", answer)
		}
		if h, err := findRequest(data); err == nil {
			if _, err := findRequest(data[:cut%uint(h.end())]); !errors.Is(err, errIncomplete) {
				t.Fatalf("the start of request %q gave %v", data[:h.end()], err)
			}
		}
	})
}
