//go:build extras

package cli_test

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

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

// wantLogToHold checks that the log has exactly the lines of text, in any order.
func (u *user) wantLogToHold(text string) {
	u.t.Helper()
	surplus := map[string]int{}
	for _, record := range u.records() {
		surplus[string(record.Payload)+"\n"]++
	}
	for line := range strings.Lines(text) {
		surplus[line]--
	}
	maps.DeleteFunc(surplus, func(_ string, n int) bool { return n == 0 })
	for line, n := range surplus {
		u.t.Fatalf("%d payloads are there a wrong number of times, such as %q (%+d)", len(surplus), line, n)
	}
}

// interrupt signals a write after its first result. The command cannot have
// finished by then: either its input is still open, or its results fill the pipe.
func (u *user) interrupt(signal os.Signal, input string, args ...string) (code int) {
	u.t.Helper()
	cmd := u.command(append([]string{"write", "--json"}, args...)...)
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

func TestAnInterruptedFileIsFinishedByRunningItAgain(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	text := repeating(12_000)
	file := u.save("transfers.txt", text)
	u.interrupt(syscall.SIGKILL, "", "--file", file)
	if code := u.interrupt(syscall.SIGINT, "", "--file", file); code != cli.ExitInterrupted {
		t.Errorf("Ctrl-C gave exit code %d", code)
	}

	u.fails(cli.ExitUsage, "line 1 may have been written by a run", "write", "--file", u.save("edited.txt", "transfer 0\ninserted\n"+text))

	u.fails(cli.ExitUsage, "line 1 may have been written by a run", "write", "--file", u.save("another.txt", text))

	stdout, stderr := u.expect(0, "", "write", "--file", "./"+file)
	wantText(t, stderr, "resuming")
	wantText(t, stdout, "committed 12,000 writes between positions 1 and 12000; ")
	u.wantLogToHold(text)

	u.prints("between positions 12001 and 24000\n", "write", "--file", file)
	u.wantLogToHold(text + text)
}

func TestAnInterruptedPipeIsFinishedByRunningItAgain(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	text := repeating(1000)
	u.interrupt(syscall.SIGKILL, repeating(600))
	u.expect(0, text, "write")
	u.wantLogToHold(text)

	u.interrupt(syscall.SIGKILL, "header\nold\n")
	_, stderr := u.expect(cli.ExitUsage, "header\nnew\n", "write")
	u.expect(0, "header\nnew\n", answer(t, stderr, "--apart-from")...)
	u.wantLogToHold(text + "header\nold\nheader\nnew\n")
}

// answer returns the flags that a question offers, by the first of them.
func answer(t *testing.T, question, flag string) []string {
	t.Helper()
	found := regexp.MustCompile(flag + ` \S+`).FindString(question)
	if found == "" {
		t.Fatalf("no %s in:\n%s", flag, question)
	}
	return append([]string{"write"}, strings.Fields(found)...)
}

func export(day string, lines int) string {
	return "date,amount\n" + strings.ReplaceAll(repeating(lines), "transfer", day)
}

func TestOtherExportsBetweenAnInterruptionAndItsRerun(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	monday, tuesday, wednesday, empty := export("monday", 1000), export("tuesday", 1000), export("wednesday", 10), export("", 0)
	u.interrupt(syscall.SIGKILL, export("monday", 400))
	before := len(u.records())
	for _, other := range []string{tuesday, empty} {
		_, question := u.expect(cli.ExitUsage, other, "write")
		if slices.ContainsFunc(u.records()[before:], func(r api.Record) bool { return !strings.HasPrefix(string(r.Payload), "monday") }) {
			t.Fatal("it wrote before it asked")
		}
		u.expect(0, other, answer(t, question, "--apart-from")...)
		before = len(u.records())
	}
	u.prints("nothing to write", "write")

	// A command that is set apart is as safe to repeat as any.
	_, question := u.expect(cli.ExitUsage, wednesday, "write")
	apart := answer(t, question, "--apart-from")
	u.interrupt(syscall.SIGKILL, wednesday, apart[1:]...)
	u.expect(0, wednesday, apart...)

	u.expect(0, monday, "write")
	u.wantLogToHold(monday + tuesday + wednesday + empty)
}

func TestTheSameTextLongAfterAnInterruptionIsAskedAbout(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	u.interrupt(syscall.SIGKILL, "pay\nrent\n")
	notes, _ := filepath.Glob(filepath.Join(u.dir, ".local/state/weir/*/*"))
	if len(notes) != 1 || os.Chtimes(notes[0], time.Time{}, time.Now().AddDate(0, 0, -21)) != nil {
		t.Fatalf("the notes are %q", notes)
	}
	_, question := u.expect(cli.ExitUsage, "pay\nrent\n", "write")
	u.expect(0, "pay\nrent\n", answer(t, question, "--apart-from")...)

	// Part of the input does not end the run, and its order does not matter.
	resume := answer(t, question, "--resume")
	_, stderr := u.expect(cli.ExitUsage, "pay\n", resume...)
	wantText(t, stderr, "lines are missing")
	u.expect(0, "new\nrent\npay\n", resume...)
	u.expect(cli.ExitUsage, "new\nrent\npay\n", resume...)
	u.wantLogToHold("pay\nrent\npay\nrent\nnew\n")

	u.interrupt(syscall.SIGKILL, "header\nold\n")
	_, question = u.expect(cli.ExitUsage, "header\n", "write")
	u.prints("forgot run", "write", "--forget", answer(t, question, "--resume")[2])
	u.expect(0, "header\n", "write")
}

func TestARunThatTheLastReleaseLeftUnfinishedIsNotDoubled(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	sum := sha256.Sum256(api.AppendSigned(nil, u.cluster.LogID(), "shop", api.ID{}, []byte("pay")))
	u.save(fmt.Sprintf("%x-%s.json", sum[:16], someID), `{"version": 1}`)
	u.with("WEIR_STATE_DIR=.").fails(cli.ExitUsage, "--id "+someID+"\n", "write", "pay")
	u.wantLogToHold("")
}

func TestAWriteWithItsOwnIDIsNeverCalledRefused(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	u.ok("write", "--id", someID, "pay")
	for _, down := range [][]int{{0, 1}, {2}} {
		if err := u.cluster.Kill(down...); err != nil {
			t.Fatal(err)
		}
		if _, stderr := u.expect(cli.ExitUnknown, "", "write", "--id", someID, "--wait", "0", "pay"); strings.Contains(stderr, ": refused") {
			t.Error(stderr)
		}
	}
	u.expect(cli.ExitTryLater, "", "write", "--wait", "0", "new")
}

func TestARunStillGoingIsNeitherResumedNorDoubled(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	cmd := u.command("write", "--json")
	stdin, _ := cmd.StdinPipe()
	stdout, _ := cmd.StdoutPipe()
	u.start(cmd)
	fmt.Fprintln(stdin, "hello")
	first, _ := bufio.NewReader(stdout).ReadString('\n')
	wantText(t, first, `"position":1`)
	u.prints("committed at position 2", "write", "other")
	_, question := u.expect(cli.ExitUsage, "hello\n", "write")
	wantText(t, question, "is still going")
	u.prints("committed at position 3", append(answer(t, question, "--apart-from"), "hello")...)
}

func TestOfRunsThatBeginTogetherOnlyOneWrites(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	const runs = 4
	var (
		pipes []io.Writer
		wrote = make(chan bool, runs)
	)
	for range runs {
		cmd := u.command("write", "--json")
		stdin, _ := cmd.StdinPipe()
		stdout, _ := cmd.StdoutPipe()
		u.start(cmd)
		pipes = append(pipes, stdin)
		go func() { wrote <- bufio.NewScanner(stdout).Scan() }()
	}
	u.ok("write", "meanwhile")
	fmt.Fprintln(io.MultiWriter(pipes...), "pay")
	for range runs {
		<-wrote
	}
	u.wantLogToHold("meanwhile\npay\n")
}

func TestALineThatAPipeCutShortIsLeftForTheRerun(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	_, stderr := u.expect(cli.ExitUsage, "pay cafe\npay sh", "write")
	wantText(t, stderr, "line 2: the pipe ended in the middle")
	u.wantLogToHold("pay cafe\n")
	u.ok("write", "--file", u.save("whole.txt", "pay cafe\npay shop"))
	u.expect(0, "hello", "write", "--format", "whole")
	u.wantLogToHold("pay cafe\npay shop\nhello\n")
}

func TestAWriteOutlastsItsLeaderAndASmallBound(t *testing.T) {
	for _, flags := range [][]string{nil, {"--grpc"}} {
		u := newOperator(t, cluster.Options{GRPC: true, Bound: api.Bound{MaxBacklog: 900}})
		text := repeating(6000)
		cmd := u.command(append([]string{"write", "--json", "--file", u.save("transfers.txt", text)}, flags...)...)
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
	u.prints("nothing to write", "write")
	u.expect(0, "\ufeffone\r\n\r\ntwo\r\nthree\r\n", "write", "--ordered")
	u.expect(0, "a\x1b[2J\nb\xff", "write", "--format", "whole")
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
	u.expect(0, strings.Repeat("x\n", 6), "write", "--id", someID[:34]+"10", "--ordered")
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
	u.fails(cli.ExitUsage, "line 2: over 262144 bytes", "write", "--file", u.save("big.txt", "fine\n"+strings.Repeat("x", api.MaxPayloadBytes+1)))
	u.fails(cli.ExitUsage, "line 1: want", "write", "--format", "jsonl", "--file", u.save("no-id.jsonl", `{"text": "x"}`))
	u.wantLogToHold("mine\n")

	// None of those left a run behind for this one to resume.
	if _, stderr := u.expect(0, "", "write", "hello"); strings.Contains(stderr, "resuming") {
		t.Error(stderr)
	}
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
