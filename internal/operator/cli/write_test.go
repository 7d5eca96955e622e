//go:build extras

package cli_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

const someID = "019a3f5e-7c20-7000-8000-000000000001"

// repeating returns n lines, each of which stands there twice.
func repeating(n int) string {
	var text strings.Builder
	for i := range n {
		fmt.Fprintln(&text, "transfer", i/2)
	}
	return text.String()
}

// wantLogToHold checks that the log has exactly the lines of text, in order.
func (u *user) wantLogToHold(text string) {
	u.t.Helper()
	if got := u.ok("read", "--raw"); got != text {
		u.t.Fatalf("the log's %d records are not the %d lines, in order", strings.Count(got, "\n"), strings.Count(text, "\n"))
	}
}

// interrupt signals a write after its first result. The command cannot have
// finished by then: either its input is still open, or its results fill the pipe.
func (u *user) interrupt(signal os.Signal, input string, args ...string) (code int) {
	u.t.Helper()
	cmd := u.command(append([]string{"write", "--new-job", "--json"}, args...)...)
	stdin, _ := cmd.StdinPipe()
	stdout, _ := cmd.StdoutPipe()
	u.start(cmd)
	go func() { _, _ = io.WriteString(stdin, input) }()
	first, _ := bufio.NewReader(stdout).ReadString('\n')
	wantText(u.t, first, `"committed"`)
	if err := cmd.Process.Signal(signal); err != nil {
		u.t.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, stdout)
	_ = cmd.Wait()
	return cmd.ProcessState.ExitCode()
}

func TestALineThatAPipeCutShortIsLeftForTheRerun(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	_, stderr := u.expect(cli.ExitUsage, "pay cafe\npay sh", payroll...)
	wantText(t, stderr, "line 2: the pipe ended in the middle")
	u.wantLogToHold("pay cafe\n")
	u.ok(append(payroll, "--file", u.save("whole.txt", "pay cafe\npay shop"))...)
	u.ok("write", "--new-job", "--format", "whole", "--file", u.save("hello.txt", "hello"))
	u.wantLogToHold("pay cafe\npay shop\nhello\n")
}

func TestOnePayloadIsNotTakenFromAPipe(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	for _, command := range [][]string{{"write", "--new-job", "--format", "whole"}, {"sign"}} {
		stdout, stderr := u.expect(cli.ExitUsage, "pay 12", command...)
		if wantText(t, stderr, "half of the payload"); stdout != "" {
			t.Errorf("%v printed %s", command, stdout)
		}
	}
	u.wantLogToHold("")
}

func TestNoLineOfAJobIsDatedInTheNextMonthUnasked(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	job := []string{"write", "--job", "payroll", "--created", "2026-01-31T23:59:59.999+05:45"}
	file := append(slices.Clone(job), "--file", u.save("payroll.txt", repeating(4097)))
	u.fails(cli.ExitUsage, "--may-spill", file...)
	u.wantLogToHold("")
	u.expect(cli.ExitUsage, repeating(4097), job...)
	u.wantLogToHold(repeating(4096))
	u.ok(append(file, "--may-spill")...)
	u.wantLogToHold(repeating(4097))
}

func TestAWriteOutlastsItsLeaderAndASmallBound(t *testing.T) {
	for _, flags := range [][]string{nil, {"--grpc"}} {
		u := newOperator(t, cluster.Options{GRPC: true, Bound: api.Bound{MaxBacklog: 900}})
		text := repeating(6000)
		cmd := u.command(append([]string{"write", "--new-job", "--json", "--file", u.save("transfers.txt", text)}, flags...)...)
		stdout, _ := cmd.StdoutPipe()
		cmd.Stderr = t.Output()
		u.start(cmd)
		results := bufio.NewScanner(stdout)
		results.Scan()
		leader, err := u.cluster.Leader(t.Context())
		if err == nil {
			err = u.cluster.Kill(leader)
		}
		if err != nil {
			t.Fatal(err)
		}
		for line := 2; results.Scan(); line++ {
			wantText(t, results.Text(), fmt.Sprintf(`{"line":%d,`, line))
		}
		if err := cmd.Wait(); err != nil {
			t.Fatal(err)
		}
		u.wantLogToHold(text)
	}
}

func TestFormatsAndReads(t *testing.T) {
	u := newOperator(t, cluster.Options{GRPC: true})
	if got := u.ok("read") + u.ok("read", "--last", "5"); got != "" {
		t.Fatalf("an empty log printed %q", got)
	}
	u.prints("nothing to write", "write", "--new-job")
	u.expect(0, "\ufeffone\r\n\r\ntwo\r\nthree\r\n", "write", "--new-job")
	u.ok("write", "--new-job", "--format", "whole", "--file", u.save("odd.bin", "a\x1b[2J\nb\xff"))
	own := fmt.Sprintf(`{"id": %q, "text": "mine"}`, strings.ToUpper(someID))
	for _, want := range []string{"committed at position 5", "already at position 5"} {
		stdout, _ := u.expect(0, own, "write", "--format", "jsonl")
		wantText(t, stdout, want)
	}

	for _, transport := range [][]string{nil, {"--grpc"}} {
		for want, args := range map[string][]string{
			"one\ntwo\nthree\na\x1b[2J\nb\xff\nmine\n": {"read"},
			"two\nthree\n":            {"read", "--from", "2", "--limit", "2", "--min-position", "5"},
			"a\x1b[2J\nb\xff\nmine\n": {"read", "--last", "2"},
			"mine\n":                  {"read", "--id", someID},
			"one\ntwo\n":              {"tail", "--from", "0", "--limit", "2"},
			"":                        {"read", "--from", "99"},
		} {
			if got := u.ok(slices.Concat(args, transport, []string{"--raw"})...); got != want {
				t.Errorf("weir %v %v printed %q, want %q", args, transport, got, want)
			}
		}
		u.fails(cli.ExitNotFound, "not_found", append([]string{"read", "--gateway", "shop", "--id", someID[:35] + "2"}, transport...)...)
	}
	u.expect(0, strings.Repeat("x\n", 6), "write", "--id", someID[:34]+"10")
	u.prints("10\t", "read", "--from", "010", "--limit", "1")
	u.fails(cli.ExitUsage, "--gateway is given twice", "read", "--gateway", "shop", "--gateway", "cafe")
	u.prints(`a\x1b[2J\nb\xff`+"\n", "read", "--from", "4", "--limit", "1")

	stdout, _ := u.expect(0, u.ok("read", "--json"), "write", "--format", "jsonl")
	wantText(t, stdout, "11 of them had been committed already")
}

func TestBadWritesNameTheCauseAndChangeNothing(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	u.ok("write", "--id", someID, "mine")
	u.ok("gateway", "keygen", "stranger")
	u.fails(cli.ExitRejected, "conflict", "write", "--id", someID, "other")
	u.fails(cli.ExitRejected, "weir gateway add", "write", "--key", "stranger.key", "hello")
	u.fails(cli.ExitRejected, "bad_signature", "write", "--key", "stranger.key", "--gateway", "shop", "hello")
	u.fails(cli.ExitUsage, "line 2: over 262144 bytes", "write", "--new-job", "--file", u.save("big.txt", "fine\n"+strings.Repeat("x", api.MaxPayloadBytes+1)))
	u.fails(cli.ExitUsage, "line 1: want", "write", "--format", "jsonl", "--file", u.save("no-id.jsonl", `{"text": "x"}`))
	u.wantLogToHold("mine\n")
}

func TestATailOutlastsEveryValidator(t *testing.T) {
	for _, flags := range [][]string{nil, {"--grpc"}} {
		u := newOperator(t, cluster.Options{GRPC: true})
		cmd := u.command(append([]string{"tail", "--from", "1", "--raw"}, flags...)...)
		stdout, _ := cmd.StdoutPipe()
		u.start(cmd)
		lines := bufio.NewScanner(stdout)
		for round := range 3 {
			want := fmt.Sprint("round ", round)
			if u.ok("write", want); !lines.Scan() || lines.Text() != want {
				t.Fatalf("the tail printed %q, want %q", lines.Text(), want)
			}
			all := []int{0, 1, 2}
			if err := errors.Join(u.cluster.Kill(all...), u.cluster.Restart(all...), u.cluster.WaitReady(t.Context())); err != nil {
				t.Fatal(err)
			}
		}
		if err := cmd.Process.Signal(os.Interrupt); err != nil || lines.Scan() || cmd.Wait() != nil {
			t.Errorf("after Ctrl-C the tail printed %q, or failed", lines.Text())
		}
	}
}
