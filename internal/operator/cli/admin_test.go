//go:build extras

package cli_test

import (
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/operator/cli"
)

func TestMistakesNeedNoClusterToBeExplained(t *testing.T) {
	u := newUser(t)
	for want, args := range map[string][]string{
		"weir dev":              {"read"},
		"unknown command":       {"gateway", "remove", "shop"},
		"weir read --help":      {"read", "--frm", "1"},
		"did you mean --from?":  {"read", "--form", "1"},
		"did you mean --json?":  {"status", "-json"},
		"$WEIR_TOKEN":           {"read", "--token", "secret"},
		"has add, list, remove": {"token", "ls"},
		"NAME HOST:PEER_PORT":   {"validator", "add", "v4"},
		"found 1 argument":      {"serve", "weir.yaml"},
		"--config must name":    {"vouch"},
		"wants a whole number":  {"read", "--from", "-1"},
		"put -- before":         {"write", "-12.50"},
		"goes after --key":      {"gateway", "add", "shop", "shop.key"},
		"want a port from 1":    {"validator", "add", "v4", "v4.example:74030"},
		"1 to 32 validators":    {"dev", "--validators", "0"},
		"not a URL":             {"status", "--endpoint", "v1:7401"},
		"such as 128MiB":        {"bound", "--max-backlog-bytes", "1,5GiB"},
		"such as 90m":           {"retention", "--max-age", "a month"},
		"Give --yes":            {"trim", "--through", "5"},
		"only a lab":            {"found", "--signatures", "synthetic"},
		"32 bytes":              {"gateway", "add", "shop", "AAAA"},
		"letters, digits":       {"gateway", "keygen", "../shop"},
		"not a UUID":            {"write", "--id", "17", "hello"},
		"weir gateway keygen":   {"sign", "hello"},
		"read, backup or admin": {"token", "add", "x", "--role", "root"},
		`open a\x1b[2J: no su`:  {"write", "--file", "a\x1b[2J"},
	} {
		u.fails(cli.ExitUsage, want, args...)
	}
	u.ok("gateway", "keygen", "shop")
	u.fails(cli.ExitUsage, "never overwritten", "gateway", "keygen", "shop")
	u.prints(`{"gateway":"shop","id":"`+someID+`","payload":"aGk=",`, "sign", "--key", "shop.key", "--log-id", someID, "--id", someID, "hi")
	u.prints("complete", "completion", "bash")
	u.prints(`"platform"`, "version", "--json")
}

// freePorts reserves three ports in a row, and returns the first.
func freePorts(t *testing.T) int {
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	first, err := reserved.ReserveRow(3)
	if err != nil {
		t.Fatal(err)
	}
	return first
}

func TestFoundingASecuredCluster(t *testing.T) {
	u := newUser(t).with("WEIR_PROFILE=weir-cluster/profile.yaml")
	names, members := []string{"oak", "ash", "elm"}, []string{"init"}
	for _, name := range names {
		members = append(members, name+"="+net.JoinHostPort(ports.Host, fmt.Sprint(freePorts(t))))
	}
	u.ok(members...)
	u.fails(cli.ExitTryLater, "Check that the cluster is running", "status")
	serve := func(name string) { u.start(u.command("serve", "--config", "weir-cluster/"+name+"/weir.yaml")) }
	serve("oak")
	serve("ash")
	u.eventually("NOT FOUNDED", "status")
	u.fails(cli.ExitTryLater, "weir found", "bound")
	u.fails(cli.ExitTryLater, "stopped waiting", "found", "--wait", "1s")

	serve("elm")
	u.with("WEIR_TOKEN=wrong").fails(cli.ExitDenied, "does not know this token", "found")
	founded := u.ok("found", "--max-backlog", "5000")
	u.prints(founded, "found", "--max-backlog", "5000")
	u.prints("at most 5,000 writes", "bound")

	u.ok("gateway", "add", "shop", strings.TrimSpace(u.ok("gateway", "keygen", "shop")))
	u.prints("position 1", "write", "--key", "shop.key", "over HTTPS")
	u.prints("position 2", "write", "--key", "shop.key", "--grpc", "over gRPC with TLS")
}

// The validator's disk did not mount, or its peers have yet to reach it.
func TestNoSecondLogIsFoundedWhileTheProfileNamesOne(t *testing.T) {
	u := newUser(t).with("WEIR_PROFILE=weir-cluster/profile.yaml")
	u.ok("init", "oak="+ports.Address(freePorts(t)))
	u.must(config.PinProfile(filepath.Join(u.dir, "weir-cluster", "profile.yaml"), api.LogID{1}))
	u.start(u.command("serve", "--config", "weir-cluster/oak/weir.yaml"))
	u.fails(cli.ExitUsage, "no validator holds it", "found")
	u.eventually("NOT FOUNDED", "status")
}

func TestAGatewaysKeysThroughItsLife(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	u.ok("gateway", "keygen", "shop", "--out", "next.key")
	u.prints("version 2", "gateway", "rotate", "shop", "--key", "next.key", "--keep-old")
	u.ok("gateway", "weight", "shop", "2.5")
	u.prints("1-2       2.5      shop", "gateway", "list", "shop")
	u.ok("write", "with the old key")
	u.ok("write", "--key", "next.key", "with the new key")

	u.ok("gateway", "retire", "shop")
	u.fails(cli.ExitRejected, "retired_key", "write", "too late")
	u.ok("gateway", "revoke", "shop")
	u.fails(cli.ExitRejected, "retired_key", "write", "--key", "next.key", "too late")
	u.prints("revoked", "gateway", "list")
	u.fails(cli.ExitNotFound, "no gateway", "gateway", "list", "nobody")
	u.wantLogToHold("with the old key\nwith the new key\n")
}

func TestImportIsCheckedWholeAndCanBeRepeated(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	const rows = api.MaxNewGateways + 2000
	var text strings.Builder
	fmt.Fprintln(&text, "name,public_key")
	row := func(name string, n int) string {
		key := client.Key{Secret: [api.KeyBytes]byte{byte(n), byte(n >> 8)}}
		return name + "," + base64.StdEncoding.EncodeToString(key.PublicKey()) + "\n"
	}
	for i := range rows {
		text.WriteString(row(fmt.Sprint("g", i), i))
	}
	wantGateways := func(want int) {
		t.Helper()
		if got := strings.Count(u.ok("gateway", "list", "--json"), "\n"); got != want {
			t.Fatalf("%d gateways are listed, want %d", got, want)
		}
	}
	u.fails(cli.ExitUsage, "line 12002: the public key", "gateway", "import", u.save("bad.csv", text.String()+"last,oops\n"))
	u.fails(cli.ExitRejected, "line 12002: shop is registered with another key", "gateway", "import", u.save("clash.csv", text.String()+row("shop", 0)))
	u.fails(cli.ExitUsage, "line 12002: malformed: public_key", "gateway", "import", u.save("zero.csv", text.String()+"last,"+strings.Repeat("0", 64)))
	wantGateways(1)
	u.prints("registered 12,000 gateways\n", "gateway", "import", u.save("good.csv", text.String()))
	u.prints("registered 0 gateways; 12,000 had been", "gateway", "import", "good.csv")
	wantGateways(rows + 1)

	short := "name,public_key\n" + row("g7", 7) + row("late", rows)
	u.fails(cli.ExitRejected, "line 4: g9 is registered with another key", "gateway", "import", u.save("short.csv", short+row("g9", 1)))
	u.prints("registered 1 gateway; 1 had been", "gateway", "import", u.save("short.csv", short))
}

func TestTokens(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	u.ok("write", "hello")
	reader := u.with("WEIR_TOKEN=" + u.ok("token", "add", "settlement"))
	reader.prints("hello", "read")
	reader.fails(cli.ExitDenied, "admin role", "gateway", "revoke", "shop")
	u.eventually("settlement  read", "token", "list")
	u.ok("token", "remove", "settlement")
	reader.eventually("unauthorized", "read")
}

func TestSettingsAndTrim(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	u.ok("bound", "--max-backlog-bytes", "64MiB")
	u.eventually("at most 1,000,000 writes and 64 MiB", "bound")
	u.prints("every record is kept", "retention")
	u.ok("retention", "--max-age", "30d")
	u.prints("beyond 2.0 TiB or 30d", "retention", "--max-bytes", "2TiB")

	u.ok("write", "--id", someID, "one")
	u.ok("write", "two")
	u.ok("write", "three") // in a batch of its own, since a trim takes whole batches
	u.prints("position 3", "trim", "--through", "2", "--yes")
	u.fails(cli.ExitNotFound, "--from 3", "read", "--from", "1")
	u.prints("three\n", "read", "--last", "10", "--raw")
	u.prints("already at position 1", "write", "--id", someID, "one")
}

func TestStatusFollowsTheValidators(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	u.prints("taking writes", "status")
	u.ok("leader", "move", "v2")
	u.prints(`"leader":"v2"`, "status", "--json")

	spare := ports.Address(freePorts(t))
	u.ok("validator", "add", "spare", spare, "--replica")
	u.eventually(spare+"  unreachable", "validator", "list")
	u.ok("validator", "remove", "spare")

	if err := u.cluster.Kill(0, 1); err != nil {
		t.Fatal(err)
	}
	u.eventually("NOT TAKING WRITES", "status")
	u.expect(cli.ExitTryLater, "", "status")
	u.fails(cli.ExitUnknown, "no_leader", "write", "--wait", "0", "hello")
	u.fails(cli.ExitUnknown, "nothing committed for 1s", "write", "--wait", "1s", "hello")
}

func TestACommandThatCannotCommitSaysSoAndEndsInDoubt(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	if err := u.cluster.Pause(0); err != nil {
		t.Fatal(err)
	}
	_, stderr := u.expect(cli.ExitUnknown, "", "trim", "--through", "1", "--yes", "--timeout", "7s")
	wantText(t, stderr, "waiting for the cluster to commit")
	wantText(t, stderr, "may still take effect")

	if err := u.cluster.Kill(0); err != nil {
		t.Fatal(err)
	}
	u.fails(cli.ExitTryLater, "cannot connect", "trim", "--through", "1", "--yes")
}

func TestStatusFailsWhileNoMajorityHasSpace(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1, Lab: true})
	if err := u.cluster.DiskFull(t.Context(), 0, true); err != nil {
		t.Fatal(err)
	}
	u.eventually("no majority has disk space", "status")
	u.expect(cli.ExitTryLater, "", "status")
}

func TestAStoppingLeaderWaitsForItsSuccessor(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{})
	leader, err := c.Leader(t.Context())
	if err == nil {
		err = c.Stop(t.Context(), leader)
	}
	log, readErr := os.ReadFile(c.LogPath(leader))
	if err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	_, after, _ := strings.Cut(string(log), "it is shutting down")
	wantText(t, after, "new leader")
}

func TestTheWrongPortOrSchemeIsNamed(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1, GRPC: true})
	u.fails(cli.ExitFailure, "not its gRPC or peer port", "status", "--timeout", "1s", "--endpoint", "http://"+u.cluster.GRPCAddrs()[0])
	u.fails(cli.ExitTryLater, "starts with http://", "status", "--endpoint", "https://"+u.cluster.HTTPAddrs()[0])
}

func TestTheLastZeroRecordsAreNone(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	u.ok("write", "hello")
	if records := u.records("--last", "0"); len(records) > 0 {
		t.Errorf("got %+v", records)
	}
}
