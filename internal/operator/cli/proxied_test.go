//go:build extras

package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

func TestAProxyWithNoValidatorBehindItMeansTryLater(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer proxy.Close()
	u := newUser(t).with("WEIR_KEY=shop.key").with("WEIR_TOKEN=secret")
	u.ok("gateway", "keygen", "shop")
	way := []string{"--endpoint", proxy.URL, "--timeout", "500ms", "--log-id", someID}
	u.expect(cli.ExitTryLater, "", append(way, "read")...)
	u.expect(cli.ExitTryLater, "", append(way, "write", "--wait", "1s", "pay")...)
	u.expect(cli.ExitUnknown, "", append(way, "write", "--wait", "1s", "pay", "--id", someID)...)
}

// A follower that is behind takes writes at once, and is slow to answer anything else.
func TestAWriteThroughAProxyWaitsForNoOtherAnswer(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	target, err := url.Parse(u.cluster.URL(0))
	if err != nil {
		t.Fatal(err)
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.PathInfo && r.URL.Path != api.PathWrites {
			t.Error("the command asked for", r.URL.Path)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	u.ok("write", "first") // which shows that the validator takes writes
	u.ok("write", "pay", "--endpoint", proxy.URL, "--wait", "0")
	u.ok("write", "refund", "--endpoint", proxy.URL, "--wait", "0", "--id", someID)
}

func TestWriteWaitsOutAFirstQuestionThatGoesToAPausedValidator(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	target, err := url.Parse(u.cluster.URL(0))
	if err != nil {
		t.Fatal(err)
	}
	var toHold atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if toHold.Add(-1) >= 0 {
			<-r.Context().Done()
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	way := []string{"write", "pay", "--endpoint", proxy.URL, "--timeout", "1s"}

	toHold.Store(2)
	u.ok(way...)
	toHold.Store(100)
	u.expect(cli.ExitTryLater, "", append(way, "--wait", "1500ms")...)
	// The limit for one validator is longer than any test, so only --wait can end this.
	u.expect(cli.ExitTryLater, "", "write", "pay", "--endpoint", proxy.URL, "--timeout", "1h", "--wait", "200ms")
	if records := u.records(); len(records) != 1 {
		t.Fatalf("the log holds %d records", len(records))
	}
}
