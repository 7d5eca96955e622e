//go:build extras

package cli_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

func TestALayoutThatNeedsOneRegionIsQuestioned(t *testing.T) {
	u := newUser(t)
	lopsided := []string{"init", "fra/v1=127.0.0.1", "fra/v2=127.0.0.1", "ams/v3=127.0.0.1"}
	u.fails(cli.ExitUsage, "2 of 3 voters in fra", lopsided...)
	u.ok(append(lopsided, "--yes")...)
	u.prints("--region lon", "init", "--add", "lon/v4=127.0.0.1")
	u.fails(cli.ExitUsage, "a region is", "init", "--add", "new york/v5=127.0.0.1")
}

func TestAListingThatMakesOneRegionNeededIsQuestioned(t *testing.T) {
	u := newOperator(t, cluster.Options{Lab: true, Regions: cluster.RegionsInTurn("fra", "ams", "lon")})
	absent := httptest.NewServer(http.NotFoundHandler())
	defer absent.Close()
	address := absent.Listener.Addr().String()
	u.fails(cli.ExitUsage, "2 of 3 voters in fra", "validator", "add", "v2", address, "--region", "fra")
	u.fails(cli.ExitUsage, "2 of 4 voters in fra", "validator", "add", "v4", address, "--region", "fra")
	u.fails(cli.ExitRejected, "v4", "validator", "set", "v4", "--region", "fra")
	u.ok("validator", "add", "v4", address, "--region", "fra", "--replica")
	u.ok("validator", "add", "v4", address, "--region", "lon")
	u.ok("validator", "set", "v4", "--region", "ams")
	u.fails(cli.ExitUsage, "2 of 4 voters in ams", "validator", "add", "v4", address, "--replica=false")
	u.ok("validator", "add", "v4", address, "--replica=false", "--yes")
}

func TestTheStatusSaysWhichRegionsCanBeSpared(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 5, Lab: true, Regions: cluster.RegionsInTurn("fra", "ams", "lon")})
	u.prints("fra may stop", "validator", "wait", "fra")
	u.eventually("would survive the loss of any one region", "status")
	u.fails(cli.ExitUsage, "2 of 4 voters in fra", "validator", "remove", "v3")
	u.fails(cli.ExitUsage, "3 of 5 voters in ams", "validator", "set", "v4", "--region", "ams")
	u.fails(cli.ExitUsage, "no validator or region", "validator", "wait", "rome")

	u.fails(cli.ExitRejected, "rome", "leader", "prefer", "lon,rome")
	u.ok("leader", "prefer", "lon,ams")
	u.eventually(`"leader":"v3"`, "status", "--json")

	if err := u.cluster.Kill(1); err != nil {
		t.Fatal(err)
	}
	u.eventually("would NOT survive the loss of fra: v2 is down", "status")
	u.fails(cli.ExitTryLater, "v2 is down", "validator", "wait", "fra", "--wait", "5s")
	u.ok("validator", "set", "v4", "--region", "ams", "--yes")
	u.eventually("ams/v4", "validator", "list")
}

func TestNoValidatorMayStopWhileAnotherIsBehind(t *testing.T) {
	u := newOperator(t, cluster.Options{Lab: true})
	c := u.cluster
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	probe := func(validator, want int) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URL(validator)+api.PathSpare, nil)
		must(err)
		answer, err := http.DefaultClient.Do(request)
		must(err)
		if must(answer.Body.Close()); answer.StatusCode != want {
			t.Fatalf("the probe of %s gave %d, want %d", c.Name(validator), answer.StatusCode, want)
		}
	}
	u.prints("v1 leads", "leader", "move", "v1")
	must(c.SetDisk(t.Context(), 2, cluster.Disk{Sync: time.Hour}))
	u.ok("bound", "--max-backlog", "5000")
	u.eventually("its disk is", "validator", "list")
	for i := range c.Size() { // each samples progress on its own timer
		u.eventually("its disk is", "validator", "list", "--endpoint", c.URL(i))
		probe(i, http.StatusServiceUnavailable)
	}
	u.fails(cli.ExitTryLater, "v3 is not current", "validator", "wait", "v2", "--wait", "1s")
	u.ok("validator", "wait", "v3")

	must(c.Kill(2))
	must(c.SetDisk(t.Context(), 2, cluster.Disk{}))
	must(c.Restart(2))
	u.prints("any one validator may stop", "validator", "wait")
	probe(0, http.StatusOK)
}
