//go:build extras

package dev

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

// session is one Run, up to its end.
type session struct {
	t     *testing.T
	lines *bufio.Scanner
	stop  func() error
}

func begin(t *testing.T, o cluster.Options) *session {
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	result := make(chan error, 1)
	go func() {
		err := Run(ctx, o, true, writer)
		writer.CloseWithError(err)
		result <- err
	}()
	t.Cleanup(func() { _, _ = io.Copy(io.Discard, reader) })
	return &session{t, bufio.NewScanner(reader), func() error {
		cancel()
		_, _ = io.Copy(io.Discard, reader)
		return <-result
	}}
}

// until returns the output up to a line that holds text.
func (s *session) until(text string) (output string) {
	s.t.Helper()
	for s.lines.Scan() {
		if output += s.lines.Text() + "\n"; strings.Contains(s.lines.Text(), text) {
			return output
		}
	}
	s.t.Fatalf("no %q in:\n%s\n%v", text, output, s.lines.Err())
	return ""
}

func TestWritesSurviveAKillAndASecondRun(t *testing.T) {
	o := cluster.Options{Binary: clustertest.Binary(t), Dir: t.TempDir(), Validators: 3, GRPC: true}
	weir := func(args ...string) string {
		t.Helper()
		cmd := exec.Command(o.Binary, append(args, "--profile", filepath.Join(o.Dir, "profile.yaml"))...)
		cmd.Env = append(os.Environ(), "HOME="+t.TempDir())
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("weir %v: %v\n%s", args, err, output)
		}
		return string(output)
	}

	first := begin(t, o)
	var pids []int
	for _, match := range regexp.MustCompile(`pid (\d+)`).FindAllStringSubmatch(first.until("Ctrl-C"), -1) {
		pid, _ := strconv.Atoi(match[1])
		pids = append(pids, pid)
	}
	if err := syscall.Kill(pids[2], syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	first.until("v3 has exited")
	weir("write", "hello")
	if err := first.stop(); err != nil {
		t.Fatal(err)
	}
	for _, pid := range pids {
		if err := syscall.Kill(pid, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("process %d is still there", pid)
		}
	}

	second := begin(t, o)
	second.until("Ctrl-C")
	weir("write", "--grpc", "again")
	if output := weir("read"); !strings.Contains(output, "hello") || !strings.Contains(output, "again") {
		t.Errorf("read: %s", output)
	}
	weir("validator", "remove", "v3")
	for deadline := time.Now().Add(time.Minute); strings.Contains(weir("validator", "list"), "v3") && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	if err := second.stop(); err != nil {
		t.Fatal(err)
	}

	third := begin(t, o)
	third.until("Ctrl-C")
	weir("write", "without v3")
	if err := third.stop(); err != nil {
		t.Fatal(err)
	}

	o.Validators = 5
	if err := Run(t.Context(), o, false, io.Discard); err == nil || !strings.Contains(err.Error(), "holds a cluster of 3 validators, not 5") {
		t.Errorf("another size: %v", err)
	}
}

func TestBusyPortIsNamedAndNothingIsWritten(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	o := cluster.Options{Binary: "weir", Dir: filepath.Join(t.TempDir(), "new"), Validators: 1, HTTPPort: listener.Addr().(*net.TCPAddr).Port}
	if err := Run(t.Context(), o, false, io.Discard); err == nil || !strings.Contains(err.Error(), strconv.Itoa(o.HTTPPort)) {
		t.Errorf("got %v", err)
	}
	if _, err := os.Stat(o.Dir); err == nil {
		t.Error("the folder was made")
	}
}
