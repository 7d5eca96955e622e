//go:build extras

package cli_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

func (u *user) must(errs ...error) {
	u.t.Helper()
	if err := errors.Join(errs...); err != nil {
		u.t.Fatal(err)
	}
}

func TestAReaderIsStoppedByARecoveryOrRewinds(t *testing.T) {
	u, ctx := newOperator(t, cluster.Options{Validators: 1, GRPC: true}), t.Context()
	u.expect(0, strings.Repeat("kept\n", 5), "write", "--new-job")
	u.must(u.cluster.Stop(ctx, 0))
	saved, err := u.cluster.CopyDisk(0)
	u.must(err, u.cluster.Restart(0), u.cluster.WaitReady(ctx))
	u.expect(0, strings.Repeat("lost\n", 13), "write", "--new-job")
	follow := func(args ...string) (lines *bufio.Scanner, wait func() int) {
		cmd := u.command(append([]string{"tail", "--last", "1", "--raw"}, args...)...)
		stdout, _ := cmd.StdoutPipe()
		u.start(cmd)
		lines = bufio.NewScanner(stdout)
		lines.Scan()
		return lines, func() int {
			_ = cmd.Wait()
			return cmd.ProcessState.ExitCode()
		}
	}
	_, stopped := follow()
	rewinding, _ := follow("--rewind")

	u.must(u.cluster.RestoreDisk(saved, false))
	u.ok(u.cluster.KeepingRights("recover", "--config", u.cluster.ConfigPath(0), "--yes")...)
	u.must(u.cluster.Restart(0), u.cluster.WaitReady(ctx))
	u.expect(0, repeating(20), "write", "--new-job", "--ordered")
	if code := stopped(); code != cli.ExitRecovered || !rewinding.Scan() || rewinding.Text() != "transfer 0" {
		t.Fatalf("one running tail ended with code %d, and the other went on with %q", code, rewinding.Text())
	}

	var last struct{ Epoch uint64 }
	u.must(json.Unmarshal([]byte(u.ok("read", "--last", "1", "--json")), &last))
	now, resume := fmt.Sprint(last.Epoch), api.Cursor{Log: u.cluster.LogID(), Epoch: last.Epoch, Position: 5}.String()
	goOn := "--cursor " + resume
	for _, command := range [][]string{{"read"}, {"tail"}, {"tail", "--grpc"}} {
		one := func(args ...string) []string { return append(append(command, "--limit", "1"), args...) }
		u.fails(cli.ExitRecovered, goOn, one("--from", "19")...)
		u.fails(cli.ExitRecovered, goOn, one("--from", "7", "--epoch", "1")...)
		u.fails(cli.ExitUsage, "needs a --cursor", one("--from", "19", "--rewind")...)
		u.fails(cli.ExitRecovered, "is now in epoch "+now, one("--from", "19", "--epoch", now+"0")...)
		u.fails(cli.ExitRecovered, goOn, one("--from", "19", "--epoch", "1", "--rewind", "--gateway", "shop")...)
		u.fails(cli.ExitUsage, "--cursor", one("--cursor", "")...)
		u.prints("6\t20", one("--cursor", resume)...)
		u.prints("6\t20", one("--from", "6", "--epoch", "1")...)
		u.fails(cli.ExitRejected, "epoch: is needed", one("--from", "6")...)
		u.prints("6\t20", one("--from", "19", "--epoch", "1", "--rewind")...)
		u.prints("19\t20", one("--from", "19", "--epoch", now)...)
	}
}

func TestALookupNamesAMistypedGatewayAndATrimmedPayload(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1, Lab: true, SegmentBytes: 64 << 10})
	u.ok("retention", "--remember-ids", "forever")
	u.ok("write", "--id", someID, "pay")
	u.fails(cli.ExitRejected, "unknown_gateway", "read", "--gateway", "shpo", "--id", someID)

	u.expect(0, strings.Repeat(strings.Repeat("x", 8<<10)+"\n", 40), "write", "--new-job", "--ordered")
	u.ok("trim", "--through", "40", "--yes")
	u.eventually("(trimmed)", "read", "--id", someID)
	line := u.ok("read", "--id", someID, "--json")
	wantText(t, line, `"trimmed":true`)
	_, stderr := u.expect(cli.ExitUsage, line, "write", "--format", "jsonl")
	wantText(t, stderr, "was trimmed")
	if kept := u.ok("read", "--last", "1", "--json"); strings.Contains(kept, "trimmed") || strings.Contains(kept, "backed_up") {
		t.Errorf("a record that is held prints as %.300s", kept[max(0, len(kept)-300):])
	}
	if stdout, stderr := u.expect(cli.ExitNotFound, "", "read", "--id", someID, "--raw"); stdout != "" || !strings.Contains(stderr, "committed at position 1") {
		t.Errorf("it printed %q and %q", stdout, stderr)
	}
}

func TestAFoundedProfileTalksOnlyToItsLog(t *testing.T) {
	u, other := newOperator(t, cluster.Options{Validators: 1}), newOperator(t, cluster.Options{Validators: 1})
	unnamed, err := os.ReadFile(u.cluster.ProfilePath())
	u.must(err)
	unnamed = []byte(strings.Replace(string(unnamed), "log_id: "+u.cluster.LogID().String(), "", 1))
	u.must(os.WriteFile(u.cluster.ProfilePath(), unnamed, 0o600))
	for _, args := range [][]string{{"write", "pay"}, {"sign", "pay"}, {"read"}, {"tail"}, {"gateway", "list"}, {"token", "add", "x"}, {"outbox", "--init", "--dir", "box"}} {
		u.fails(cli.ExitUsage, "--log-id", args...)
	}
	u.prints(u.cluster.LogID().String(), "status")
	u.ok("found")
	profile, err := os.ReadFile(u.cluster.ProfilePath())
	u.must(err)
	wantText(t, string(profile), "log_id: "+u.cluster.LogID().String())
	wantText(t, string(profile), "# Read by")

	key, err := os.ReadFile(filepath.Join(u.dir, "shop.key"))
	u.must(err)
	other.ok("gateway", "rotate", "shop", "--key", other.save("same.key", string(key)))
	stranger := []string{"--endpoint", other.cluster.URL(0)}
	for _, args := range [][]string{{"write", "--key-version", "2", "pay"}, {"read"}, {"token", "add", "x"}} {
		u.fails(cli.ExitTryLater, "every endpoint serves another log", append(args, stranger...)...)
	}
	for range 5 {
		u.ok(append([]string{"write", "pay", "--endpoint", u.cluster.URL(0)}, stranger...)...)
	}
	u.wantLogToHold(strings.Repeat("pay\n", 5))
	other.wantLogToHold("")
}
