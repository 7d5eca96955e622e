//go:build extras

package proxy

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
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
		for path, body := range map[string]string{api.PathInfo: "", api.PathWrites: strings.Repeat("large", 30_000)} {
			paused := newFake(t, func(_ http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				<-r.Context().Done()
			})
			p := start(t, Options{Kind: kind, Upstreams: []string{paused.address, newFake(t, echo).address}, Threads: 1})
			for range 4 {
				ask(t, p, path, body)
			}
			if paused.requests.Load() == 0 {
				t.Errorf("no request for %s met the paused upstream", path)
			}
		}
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
