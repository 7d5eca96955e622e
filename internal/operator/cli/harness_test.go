//go:build extras

package cli_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

// user runs the real program in a folder of its own.
type user struct {
	t       *testing.T
	dir     string
	env     []string
	cluster *cluster.Cluster
}

func newUser(t *testing.T) *user {
	dir := t.TempDir()
	return &user{t: t, dir: dir, env: []string{"HOME=" + dir, "GORACE=atexit_sleep_ms=0"}}
}

// newOperator is a user with a running cluster and the key of a gateway, "shop".
func newOperator(t *testing.T, options cluster.Options) *user {
	u := newUser(t)
	u.cluster = clustertest.Start(t, options)
	u.env = append(u.env, "WEIR_PROFILE="+u.cluster.ProfilePath(), "WEIR_KEY=shop.key")
	u.ok("gateway", "keygen", "shop")
	u.ok("gateway", "add", "shop", "--key", "shop.key")
	return u
}

// with returns the same user with one more environment variable.
func (u user) with(variable string) *user {
	u.env = append(u.env[:len(u.env):len(u.env)], variable)
	return &u
}

func (u *user) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(u.t.Context(), clustertest.Binary(u.t), args...)
	cmd.Dir, cmd.Env = u.dir, u.env
	return cmd
}

// start runs a command in the background, until the test ends at the latest.
func (u *user) start(cmd *exec.Cmd) {
	u.t.Helper()
	if err := cmd.Start(); err != nil {
		u.t.Fatal(err)
	}
	u.t.Cleanup(func() { _ = cmd.Wait() })
}

// expect runs a command with a pipe for its input, and checks its exit code.
func (u *user) expect(code int, input string, args ...string) (stdout, stderr string) {
	u.t.Helper()
	var out, errs bytes.Buffer
	cmd := u.command(args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &out, &errs
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code {
		u.t.Fatalf("weir %.200q ended with %v, want code %d\n%.2000s%s", args, err, code, &out, &errs)
	}
	return out.String(), errs.String()
}

func (u *user) ok(args ...string) string {
	u.t.Helper()
	stdout, _ := u.expect(0, "", args...)
	return stdout
}

func (u *user) prints(want string, args ...string) {
	u.t.Helper()
	wantText(u.t, u.ok(args...), want)
}

func (u *user) fails(code int, want string, args ...string) {
	u.t.Helper()
	_, stderr := u.expect(code, "", args...)
	wantText(u.t, stderr, want)
}

// eventually waits for what only the validator that took a command knows at once.
func (u *user) eventually(want string, args ...string) {
	u.t.Helper()
	var output []byte
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if output, _ = u.command(args...).CombinedOutput(); bytes.Contains(output, []byte(want)) {
			return
		}
	}
	u.t.Fatalf("weir %q never printed %q; last:\n%s", args, want, output)
}

func (u *user) save(name, text string) string {
	u.t.Helper()
	if err := os.WriteFile(filepath.Join(u.dir, name), []byte(text), 0o600); err != nil {
		u.t.Fatal(err)
	}
	return name
}

func (u *user) records(args ...string) (records []api.Record) {
	u.t.Helper()
	for line := range strings.Lines(u.ok(append([]string{"read", "--json"}, args...)...)) {
		var record api.Record
		if err := json.Unmarshal([]byte(line), &record); err != nil {
			u.t.Fatal(err)
		}
		records = append(records, record)
	}
	return records
}

func wantText(t *testing.T, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Fatalf("want %q in:\n%.2000s", want, got)
	}
}
