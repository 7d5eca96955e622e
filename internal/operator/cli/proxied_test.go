//go:build extras

package cli_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/weirlog/weir/internal/operator/cli"
)

func TestAProxyWithNoValidatorBehindItMeansTryLater(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer proxy.Close()
	u := newUser(t).with("WEIR_KEY=shop.key").with("WEIR_TOKEN=secret")
	u.ok("gateway", "keygen", "shop")
	way := []string{"--endpoint", proxy.URL, "--timeout", "500ms"}
	u.expect(cli.ExitTryLater, "", append(way, "read")...)
	u.expect(cli.ExitTryLater, "", append(way, "write", "pay")...)
	u.expect(cli.ExitUnknown, "", append(way, "write", "pay", "--id", someID)...)
}
