//go:build extras

package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

func TestASharedKeyIsFoundWithoutListingTheGateways(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	target, err := url.Parse(u.cluster.URL(0))
	u.must(err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathGateways {
			t.Errorf("the command asked for %s", r.URL)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()

	key := strings.TrimSpace(u.ok("gateway", "keygen", "kiosk"))
	u.ok("gateway", "import", u.save("one.csv", "name,public_key\nkiosk,"+key+"\n"), "--endpoint", proxy.URL)
	u.fails(cli.ExitUsage, "also a key of kiosk", "gateway", "add", "stall", key, "--endpoint", proxy.URL)
	u.fails(cli.ExitUsage, "also a key of kiosk", "gateway", "rotate", "shop", key, "--endpoint", proxy.URL)
}
