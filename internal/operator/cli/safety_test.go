//go:build extras

package cli_test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

func TestATLSProfilesTokenNeverTravelsInPlainText(t *testing.T) {
	t.Parallel()
	plain := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("%s was asked for in plain text", r.URL)
	}))
	defer plain.Close()
	u := newUser(t)
	secure := strings.Replace(plain.URL, "http", "https", 1)
	u.save("tls.yaml", "token: secret\nendpoints: ["+secure+"]\n")
	u.save("mixed.yaml", "token: secret\nendpoints: ["+secure+", "+plain.URL+"]\n")
	for _, args := range [][]string{
		{"status", "--profile", "tls.yaml", "--endpoint", plain.URL},
		{"read", "--profile", "tls.yaml", "--endpoint", strings.ToUpper(plain.URL)},
		{"token", "list", "--profile", "mixed.yaml"},
		{"bench", "--profile", "mixed.yaml"},
	} {
		u.fails(cli.ExitUsage, "token in plain text", args...)
	}
}

func TestBenchAsksBeforeLoadingAClusterThatIsNoLab(t *testing.T) {
	t.Parallel()
	u := newOperator(t, cluster.Options{Validators: 1})
	u.fails(cli.ExitUsage, "is not a lab", "bench", "--profile", u.cluster.ProfilePath(), "--scale", "0.001")
	if listed := u.ok("gateway", "list", "--json"); strings.Count(listed, "\n") != 1 || len(u.records()) != 0 {
		t.Errorf("the bench left its mark:\n%.500s", listed)
	}
}

func TestAGatewayThatCannotSignIsNotCalledRegistered(t *testing.T) {
	t.Parallel()
	u := newOperator(t, cluster.Options{Validators: 1})
	first := strings.TrimSpace(u.ok("gateway", "keygen", "cafe"))
	u.ok("gateway", "add", "cafe", first)
	list := u.save("list.csv", "name,public_key\ncafe,"+first)

	u.ok("gateway", "revoke", "cafe")
	u.fails(cli.ExitRejected, "cafe is revoked", "gateway", "add", "cafe", first)
	u.fails(cli.ExitRejected, "line 2: cafe is revoked", "gateway", "import", list)
	key, _ := base64.StdEncoding.DecodeString(first)
	if _, err := u.cluster.Admin(t.Context(), api.Command{AddGateways: []api.NewGateway{{Name: "cafe", PublicKey: key}}}); !client.HasReason(err, api.Rejected) {
		t.Errorf("the API answers %v", err)
	}

	u.ok("gateway", "rotate", "cafe", strings.TrimSpace(u.ok("gateway", "keygen", "cafe", "--out", "next.key")))
	u.fails(cli.ExitRejected, "line 2: cafe has retired this key", "gateway", "import", list)
}

func TestOneKeyForTwoGatewaysNeedsAYes(t *testing.T) {
	t.Parallel()
	u := newOperator(t, cluster.Options{Validators: 1})
	cafe, fresh := strings.TrimSpace(u.ok("gateway", "keygen", "cafe")), strings.TrimSpace(u.ok("gateway", "keygen", "fresh"))
	u.ok("gateway", "add", "cafe", cafe)
	const header = "name,public_key\n"
	u.save("taken.csv", header+"bar,"+cafe)
	u.save("twice.csv", header+"inn,"+fresh+"\npub,"+fresh)

	u.fails(cli.ExitUsage, "the key for bar is also a key of cafe", "gateway", "add", "bar", cafe)
	u.fails(cli.ExitUsage, "the key for shop is also a key of cafe", "gateway", "rotate", "shop", cafe)
	u.fails(cli.ExitUsage, "line 2: the key for bar is also a key of cafe", "gateway", "import", "taken.csv")
	u.fails(cli.ExitUsage, "line 3: the key for pub is also a key of inn", "gateway", "import", "twice.csv")
	u.prints("registered 2 gateways", "gateway", "import", "twice.csv", "--yes")
	u.prints("registered 0 gateways", "gateway", "import", "twice.csv") // it was agreed to
}
