//go:build extras

package proxy

import (
	"io/fs"
	"net/http"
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
