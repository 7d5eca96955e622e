package cli_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
