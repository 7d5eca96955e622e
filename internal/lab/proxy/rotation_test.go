//go:build extras

package proxy

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestAnUnansweredWriteIsNeverResentUnmarked(t *testing.T) {
	eachKind(t, func(t *testing.T, kind Kind) {
		var mu sync.Mutex
		headers := map[string][]string{}
		die := func(_ http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			mu.Lock()
			defer mu.Unlock()
			headers[string(body)] = append(headers[string(body)], r.Header.Get(api.HeaderProxy))
			panic(http.ErrAbortHandler)
		}
		p := start(t, Options{Kind: kind, Upstreams: []string{newFake(t, die).address, newFake(t, die).address}, Threads: 1})
		// By the later ones, nginx has given up on both upstreams.
		for _, body := range []string{"first", "second", strings.Repeat("large", 30_000)} {
			// HAProxy may pass a closed connection on as just that.
			if status, _, _ := post(p.Addr(), body); status != http.StatusBadGateway && (kind != HAProxy || status != 0) {
				t.Errorf("a dead upstream came back as %d", status)
			}
			mu.Lock()
			copies := headers[body]
			mu.Unlock()
			notResent := func(header string) bool { return header != api.ProxyResent }
			if len(copies) == 0 || !notResent(copies[0]) || slices.ContainsFunc(copies[1:], notResent) || len(copies) > 3 {
				t.Errorf("the copies of %.10q were marked %q", body, copies)
			}
		}
	})
}

func TestTheMarkOfAProxyInFrontIsKept(t *testing.T) {
	eachKind(t, func(t *testing.T, kind Kind) {
		upstream := newFake(t, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			fmt.Fprint(w, r.Header.Values(api.HeaderProxy))
		})
		p := start(t, Options{Kind: kind, Upstreams: []string{upstream.address}, Threads: 1})
		for path, body := range map[string]string{api.PathWrite: "small", api.PathWrites: strings.Repeat("large", 30_000), api.PathAdmin: "command"} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+p.Addr()+path, strings.NewReader(body))
			if err != nil {
				t.Fatal(err)
			}
			request.Header.Set(api.HeaderProxy, api.ProxyResent)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			headers, _ := io.ReadAll(response.Body)
			if response.Body.Close(); string(headers) != "[resent]" {
				t.Errorf("%s arrived with the headers %s", path, headers)
			}
		}
	})
}

func TestACutOffOrPausedUpstreamLeavesTheRotation(t *testing.T) {
	faults := map[string]http.HandlerFunc{
		"cut off": func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"outcome":"refused","reason":"no_leader","scope":"validator"}`)
		},
		"paused": func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		},
	}
	for name, fail := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachKind(t, func(t *testing.T, kind Kind) {
				if kind == Builtin && name == "paused" {
					t.Skip("the builtin proxy keeps no time")
				}
				var broken atomic.Bool
				var written atomic.Int64
				faulty := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if broken.Load() {
						fail(w, r)
					} else if r.URL.Path == api.PathWrite {
						written.Add(1)
						echo(w, r)
					}
				}))
				t.Cleanup(faulty.Close)
				p := start(t, Options{Kind: kind, Upstreams: []string{faulty.Listener.Addr().String(), newFake(t, echo).address}, Threads: 1})
				broken.Store(true)
				servicetest.Eventually(t, "writes avoid the faulty upstream", func() bool {
					for range 20 {
						if status, _, _ := post(p.Addr(), "write"); status != http.StatusOK {
							if kind == Nginx {
								t.Errorf("nginx passed on a %d", status)
							}
							return false
						}
					}
					return true
				})
				broken.Store(false)
				servicetest.Eventually(t, "it comes back", func() bool {
					expectEcho(t, p.Addr(), "write")
					return written.Load() > 0
				})
			})
		})
	}
}
