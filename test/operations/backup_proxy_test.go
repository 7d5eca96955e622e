//go:build extras

package operations

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// Each validator's tombstone is its own, and one of so many random IDs takes more than one request.
func TestABackupThroughARoundRobinEnds(t *testing.T) {
	t.Parallel()
	const writes = 60_000
	s := &site{Cluster: clustertest.Start(t, cluster.Options{Validators: 2, Lab: true, SegmentBytes: 256 << 10}), t: t, key: seededKey("shop", 1)}
	s.must(s.AddGateways(t.Context(), []api.NewGateway{{Name: s.key.Gateway, PublicKey: s.key.PublicKey()}}))
	g := s.gateway(s.key)
	for range 20 {
		entries := make([]*client.Entry, writes/20)
		for i := range entries {
			entries[i] = &client.Entry{ID: uuid.New(), Payload: []byte("paid"), NeverSent: true}
		}
		s.must(g.Write(s.context(), entries...))
	}
	s.weir("trim", "--through", "60000", "--yes")
	var targets []*url.URL
	for i, address := range s.URLs() {
		s.await(i, "the trim", func(status api.Status) bool { return status.Storage.LogBytes < 1<<20 })
		target, err := url.Parse(address)
		s.must(err)
		targets = append(targets, target)
	}
	var requests atomic.Uint64
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(targets[requests.Add(1)%2]) }})
	defer proxy.Close()

	dir := filepath.Join(t.TempDir(), "backup")
	s.weir("backup", dir, "--endpoint", proxy.URL)
	s.weir("verify", dir)
}
