//go:build extras

package proxy

import (
	"io/fs"
	"net/http"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/statuspage"
)

func TestShippedProxiesPassTheAPIAndThePageOnly(t *testing.T) {
	want := map[string]int{}
	page, err := fs.Glob(statuspage.Files, "*")
	if err != nil || len(page) == 0 {
		t.Fatal("the status page has no files:", err)
	}
	for _, name := range page {
		want["/ui/"+name] = http.StatusOK
	}
	for _, path := range []string{"/", "/ui", "/ui/", api.PathReady, api.PathHealth, api.PathRecords + "?from=1", api.PathTail, api.PathGateways} {
		want[path] = http.StatusOK
	}
	// A validator takes each of these for one of its private paths.
	for _, path := range []string{api.PathMetrics, "//metrics", "/%6detrics", "/v1/../metrics", "/ui/%2e%2e/metrics", "/debug/pprof/"} {
		want[path] = http.StatusNotFound
	}
	for _, kind := range installed(t, Nginx, HAProxy) {
		p := start(t, Options{Kind: kind, Upstreams: []string{newFake(t, echo).address}})
		for path, status := range want {
			response, err := http.Get("http://" + p.Addr() + path)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if response.StatusCode != status {
				t.Errorf("%s answers %s with %d, want %d", kind, path, response.StatusCode, status)
			}
		}
	}
}

func TestShippedProxiesTakeAWriteWithItsEpochForAWrite(t *testing.T) {
	const target = api.PathWrites + "?" + api.ParamEpoch + "=7"
	for _, kind := range installed(t, Nginx, HAProxy) {
		upstream := newFake(t, func(w http.ResponseWriter, r *http.Request) {
			// Only nginx's route for writes sets this header.
			if r.RequestURI != target || kind == Nginx && r.Header.Get(api.HeaderProxy) != api.ProxyReroutes {
				w.WriteHeader(http.StatusBadRequest)
			}
		})
		p := start(t, Options{Kind: kind, Upstreams: []string{upstream.address}})
		response, err := http.Post("http://"+p.Addr()+target, "application/json", strings.NewReader("{}"))
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("%s answers %d", kind, response.StatusCode)
		}
	}
}

// Over HTTP/2, HAProxy says that a request which it has passed on was never processed, and libraries then resend it.
func TestShippedProxiesSpeakNoHTTP2(t *testing.T) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for _, kind := range installed(t, Nginx, HAProxy) {
		p := start(t, Options{Kind: kind, Upstreams: []string{newFake(t, echo).address}})
		if response, err := (&http.Client{Transport: transport}).Get("http://" + p.Addr() + api.PathHealth); err == nil {
			response.Body.Close()
			t.Errorf("%s answers in %s", kind, response.Proto)
		}
	}
}
