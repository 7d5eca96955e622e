//go:build extras

package operations

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/outbox"
)

// forbidding returns the URL of a proxy that passes writes on, and then answers 403.
func (s *site) forbidding() string {
	target, err := url.Parse(s.URL(0))
	s.must(err)
	pass := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.PathWrites {
			pass.ServeHTTP(w, r)
			return
		}
		pass.ServeHTTP(httptest.NewRecorder(), r)
		http.Error(w, "blocked by policy", http.StatusForbidden)
	}))
	s.t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestAProxysRefusalNeitherCancelsNorDoublesAWrite(t *testing.T) {
	s := start(t, cluster.Options{Validators: 1})
	proxy := s.forbidding()
	box, err := outbox.Open(outbox.Config{Dir: s.newOutbox(), Cluster: client.Config{LogID: s.LogID(), Endpoints: []string{proxy}}, Key: s.key})
	s.must(err)
	_, err = box.Put(transferNamed("sale"), []byte("pay"))
	s.must(err)
	for deadline := time.Now().Add(patience); box.Status().Attempts.LastSetback.Outcome == "" && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	if transfer, err := box.Cancel(transferNamed("sale")); err != nil || transfer.State != outbox.Cancelling {
		t.Errorf("cancelling a transfer that is in the log gave %+v, %v", transfer, err)
	}
	s.must(box.Close())

	key := filepath.Join(t.TempDir(), "key")
	s.must(client.SaveKey(key, s.key))
	job := client.NewID().String()
	if output, code := s.run("write", "refund", "--job", job, "--key", key, "--wait", "0", "--endpoint", proxy); code != cli.ExitUnknown {
		t.Errorf("behind the proxy, the command ended with %d:\n%s", code, output)
	}
	s.weir("write", "refund", "--job", job, "--key", key)
	if last := s.status(0).LastPosition; last != 2 {
		t.Errorf("two writes have made %d records", last)
	}
}
