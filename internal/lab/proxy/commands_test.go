//go:build extras

package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// ask makes a request with no more patience than a client has. The caller's test closes the answer.
func ask(t *testing.T, p *Process, path, body string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(client.DefaultTimeout, cancel).Stop()
	method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
	request, err := http.NewRequestWithContext(ctx, method, "http://"+p.Addr()+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	if response.StatusCode != http.StatusOK {
		t.Fatalf("%s got %s", path, response.Status)
	}
}

// HAProxy has its health checks for this.
func TestNginxMovesOnFromAPausedUpstreamWithNoSmallWriteToLearnFrom(t *testing.T) {
	for _, kind := range installed(t, Nginx) {
		for path, body := range map[string]string{
			api.PathInfo: "", api.PathRecords: "", api.PathWrites: strings.Repeat("large", 30_000), api.PathAdmin: "command", api.PathFetch: "piece",
		} {
			var met atomic.Bool
			paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				met.Store(true)
				_, _ = io.Copy(io.Discard, r.Body)
				<-r.Context().Done()
			}))
			t.Cleanup(paused.Close)
			p := start(t, Options{Kind: kind, Upstreams: []string{paused.Listener.Addr().String(), newFake(t, echo).address}, Threads: 1})
			met.Store(false) // by the start's own requests
			for range 4 {
				ask(t, p, path, body)
			}
			if !met.Load() {
				t.Errorf("no request for %s met the paused upstream", path)
			}
		}
	}
}

func TestACommandArrivesWholeEvenIfNoUpstreamIsHealthy(t *testing.T) {
	for _, kind := range installed(t, Nginx) {
		for _, health := range []int{http.StatusOK, http.StatusServiceUnavailable} {
			upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == api.PathHealth {
					w.WriteHeader(health)
					return
				}
				body, _ := io.ReadAll(r.Body)
				fmt.Fprintln(w, r.Method, r.URL, r.Header.Values("Weir-Proxy"), len(body))
			}))
			t.Cleanup(upstream.Close)
			p := start(t, Options{Kind: kind, Upstreams: []string{upstream.Listener.Addr().String()}, Threads: 1})
			response, err := http.Post("http://"+p.Addr()+api.PathAdmin+"?ticket=a%2Bb", "text/plain", strings.NewReader(strings.Repeat("x", 1<<20)))
			if err != nil {
				t.Fatal(err)
			}
			got, _ := io.ReadAll(response.Body)
			if response.Body.Close(); string(got) != "POST /v1/admin?ticket=a%2Bb [] 1048576\n" {
				t.Errorf("with a health of %d, the command arrived as %q", health, got)
			}
		}
	}
}

// A second copy would wait for a commit of its own, by when the client has given up.
func TestASlowCommandIsSentOnce(t *testing.T) {
	t.Parallel()
	for _, kind := range installed(t, Nginx) {
		slow := newFake(t, func(http.ResponseWriter, *http.Request) { time.Sleep(7 * time.Second) })
		p := start(t, Options{Kind: kind, Upstreams: []string{slow.address}, Threads: 1})
		response, err := http.Post("http://"+p.Addr()+api.PathAdmin, "text/plain", strings.NewReader("command"))
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK || slow.requests.Load() != 1 {
			t.Errorf("it got %s, and was sent %d times", response.Status, slow.requests.Load())
		}
	}
}

func TestHAProxyEndsWhatWaitsForAPausedUpstream(t *testing.T) {
	for _, kind := range installed(t, HAProxy) {
		for _, path := range []string{api.PathWrite, api.PathRecords} {
			t.Run(path, func(t *testing.T) {
				t.Parallel()
				var paused atomic.Bool
				upstream := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					if paused.Load() || r.URL.Path == path {
						paused.Store(true)
						<-r.Context().Done()
					}
				}))
				t.Cleanup(upstream.Close)
				p := start(t, Options{Kind: kind, Upstreams: []string{upstream.Listener.Addr().String()}, Threads: 1})
				// HAProxy's own timeout is twice as long.
				response, err := (&http.Client{Timeout: 30 * time.Second}).Get("http://" + p.Addr() + path)
				if err == nil {
					response.Body.Close()
				} else if os.IsTimeout(err) {
					t.Error("the request went on waiting")
				}
			})
		}
	}
}

// A check's handshake waits about a second behind those that a rush begins with.
func TestHAProxyBearsWithChecksThatAreLateForASecond(t *testing.T) {
	for _, kind := range installed(t, HAProxy) {
		var answered atomic.Int64
		var rush sync.RWMutex
		upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.PathWrite {
				rush.Lock()
				time.Sleep(1100 * time.Millisecond)
				rush.Unlock()
			}
			rush.RLock()
			defer rush.RUnlock()
			answered.Add(1)
			echo(w, r)
		}))
		t.Cleanup(upstream.Close)
		p := start(t, Options{Kind: kind, Upstreams: []string{upstream.Listener.Addr().String()}, Threads: 1})
		servicetest.Eventually(t, "the upstream has passed its first checks", func() bool { return answered.Load() > 12 })
		expectEcho(t, p.Addr(), "write")
	}
}

func TestTailsLeaveRoomForOtherRequests(t *testing.T) {
	for _, kind := range installed(t, Nginx, HAProxy) {
		t.Run(string(kind), func(t *testing.T) {
			upstream := newFake(t, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == api.PathTail {
					w.(http.Flusher).Flush()
					<-r.Context().Done()
				}
			})
			p := start(t, Options{Kind: kind, Upstreams: []string{upstream.address}, Threads: 1})
			for range 520 { // over the pool for one validator
				ask(t, p, api.PathTail, "")
			}
			for _, path := range []string{api.PathInfo, api.PathStatus, api.PathRecords, api.PathReady} {
				ask(t, p, path, "")
			}
		})
	}
}

func TestHAProxyRefusesWithAHintOnceItsPoolIsFull(t *testing.T) {
	const pool = 512
	for _, kind := range installed(t, HAProxy) {
		release := make(chan struct{})
		upstream := newFake(t, func(w http.ResponseWriter, r *http.Request) {
			<-release
			echo(w, r)
		})
		p := start(t, Options{Kind: kind, Upstreams: []string{upstream.address}, Threads: 1})
		var held sync.WaitGroup
		for range pool {
			held.Go(func() { expectEcho(t, p.Addr(), "held") })
		}
		servicetest.Eventually(t, "the pool is full", func() bool { return upstream.requests.Load() == pool })
		for header, want := range map[string]api.Outcome{"": api.Refused, "resent": api.Unknown} {
			request, _ := http.NewRequest(http.MethodPost, "http://"+p.Addr()+api.PathWrites, strings.NewReader("one more"))
			request.Header.Set(api.HeaderProxy, header)
			var got api.Result
			response, err := http.DefaultClient.Do(request)
			if err == nil {
				err = errors.Join(json.NewDecoder(response.Body).Decode(&got), response.Body.Close())
			}
			if err != nil || got.Outcome != want || got.RetryAfterMS == 0 || response.StatusCode != got.Reason.HTTPStatus() {
				t.Errorf("with the header %q, a write got %+v, %v", header, got, err)
			}
		}
		close(release)
		held.Wait()
		if expectEcho(t, p.Addr(), "later"); upstream.requests.Load() != pool+1 {
			t.Errorf("the upstream got %d writes", upstream.requests.Load())
		}
	}
}
