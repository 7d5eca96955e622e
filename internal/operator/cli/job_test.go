//go:build extras

package cli_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

var (
	payroll  = []string{"write", "--job", "payroll", "--created", "2026-01-31T18:00:00Z"}
	jobFlags = regexp.MustCompile(`--job \S+ --created \S+\n`)
)

// repeatOf returns the command that repeats a job, by what that printed. If it printed no name, the job is new.
func repeatOf(stderr string) []string {
	return append([]string{"write", "--new-job"}, strings.Fields(jobFlags.FindString(stderr))...)
}

// elsewhere returns a user who shares nothing with this one but the cluster and the key.
func (u *user) elsewhere() *user {
	other := newUser(u.t)
	other.cluster = u.cluster
	return other.with("WEIR_PROFILE=" + u.cluster.ProfilePath()).with("WEIR_KEY=" + filepath.Join(u.dir, "shop.key")).with("TZ=Asia/Tokyo")
}

func TestAJobThatIsKilledAnywhereIsFinishedFromAnotherHost(t *testing.T) {
	u, random := newOperator(t, cluster.Options{}), rand.New(rand.NewPCG(1, 1))
	text := repeating(2000)
	began := time.Now()
	u.expect(0, text, "write", "--new-job")
	whole := time.Since(began)

	const jobs = 10 // of the same text, which are not repeats of one another
	for range jobs {
		command := repeatOf("")
		for range 3 {
			host, stderr := u.elsewhere(), new(bytes.Buffer)
			cmd := host.command(command...)
			if random.IntN(2) == 0 {
				cmd = host.command(append(command, "--file", host.save("transfers.txt", text))...)
			}
			cmd.Stdin, cmd.Stderr = strings.NewReader(text), stderr
			host.start(cmd)
			time.Sleep(time.Duration(random.Float64() * 1.2 * float64(whole))) // which may be past its end
			_, _ = cmd.Process.Kill(), cmd.Wait()
			if !slices.Contains(command, "--job") {
				command = repeatOf(stderr.String())
			}
		}
		host := u.elsewhere()
		host.expect(0, text, command...)
		if left, _ := os.ReadDir(host.dir); len(left) > 0 {
			t.Fatalf("the command left %v behind", left)
		}
	}
	u.wantLogToHold(strings.Repeat(text, 1+jobs))
}

func TestAJobIsHarmlessToRepeatHoweverItEnded(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	text := repeating(12_000)
	_, stderr := u.expect(0, repeating(10), "write", "--new-job") // as when the pipe's writer dies between two lines
	repeat := repeatOf(stderr)
	u.interrupt(syscall.SIGKILL, repeating(600), repeat[1:]...)
	if code := u.interrupt(syscall.SIGINT, repeating(900), repeat[1:]...); code != cli.ExitInterrupted {
		t.Errorf("Ctrl-C gave exit code %d", code)
	}
	u.expect(0, text, repeat...)
	u.prints("12,000 of them had been committed already", append(repeat, "--file", u.save("transfers.txt", text))...)
	u.wantLogToHold(text)
}

func TestRunsOfOneJobAtOnceWriteEachLineOnce(t *testing.T) {
	u, text := newOperator(t, cluster.Options{}), repeating(3000)
	const runs = 4
	ended := make(chan error, runs)
	for range runs {
		cmd := u.elsewhere().command(payroll...)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(text), io.Discard, t.Output()
		go func() { ended <- cmd.Run() }()
	}
	for range runs {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
	u.wantLogToHold(text)
}

func TestAChangedInputStopsAtItsFirstConflict(t *testing.T) {
	u := newOperator(t, cluster.Options{GRPC: true})
	u.expect(0, repeating(1000), payroll...)
	for _, flags := range [][]string{nil, {"--grpc"}} {
		_, stderr := u.expect(cli.ExitRejected, repeating(999)+"inserted\n"+repeating(5000), slices.Concat(payroll, flags)...)
		wantText(t, stderr, "line 1000: ")
	}
	u.wantLogToHold(repeating(1000))
}

func TestFlagsThatCouldDoubleOrEmptyAJobAreRefused(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	for _, args := range [][]string{
		{"--job", "payroll", "pay"}, {"--created", "2026-01-31", "pay"}, {"--job", "payroll", "--created", "now", "pay"},
		{"--job", someID, "--created", "2026-01-31", "pay"}, {"--job", someID, "--id", someID, "pay"}, {"--job", someID, "--format", "jsonl"},
		{"--new-job", "--format", "whole"}, {""}, {"--void"}, {"--void", "--id", someID, "pay"},
		{"--job", "payroll", "--created", "2026-01-31T18:00:00.0009996Z", "pay"},
		{"--job", "", "pay"}, {"--job", "", "--created", "", "pay"}, {"--id", "", "pay"}, {"--job", someID, "--file", ""},
	} {
		u.expect(cli.ExitUsage, "", append([]string{"write"}, args...)...)
	}
	u.wantLogToHold("")
}

func TestANameThatOnlyLooksTheSameIsNoSecondJob(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	job := []string{"write", "pay", "--created", "2026-01-31T18:00:00Z", "--job"}
	u.ok(append(job, "l\u00f6hne")...)
	u.fails(cli.ExitUsage, "--exact-name", append(job, "lo\u0308hne")...)
	u.fails(cli.ExitUsage, "--exact-name", append(job, "919108F7-52D1-4320-9BAC-F847DB4148A8")...)
	u.fails(cli.ExitUsage, "--exact-name", append(job, "l\u00f6hne\ufe0f")...)
	u.wantLogToHold("pay\n")
	u.prints("committed at position 2", append(job, "lo\u0308hne", "--exact-name")...)
}

func TestAFileOrAPipeWithNoJobIsRefused(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	file := u.save("payroll.txt", "pay\n")
	for _, args := range [][]string{nil, {"--file", "-"}, {"--file", file}, {"--format", "whole"}, {"--format", "whole", "--file", file}} {
		_, stderr := u.expect(cli.ExitUsage, "pay\n", append([]string{"write"}, args...)...)
		wantText(t, stderr, "--job NAME --created TIME")
	}
	u.wantLogToHold("")
}

func TestARunThatAnEarlierReleaseLeftUnfinishedIsNotWrittenAgain(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	u.expect(0, repeating(10), "write", "--id", someID)
	notes := filepath.Join(".local", "state", "weir", u.cluster.LogID().String()+"-shop")
	if err := os.MkdirAll(filepath.Join(u.dir, notes), 0o700); err != nil {
		t.Fatal(err)
	}
	note := filepath.Join(u.dir, u.save(filepath.Join(notes, someID+".run"), ""))
	for _, command := range [][]string{{"write", "--new-job"}, payroll} {
		_, stderr := u.expect(cli.ExitUsage, repeating(20), command...)
		wantText(t, stderr, "--id "+someID)
		wantText(t, stderr, note)
	}
	u.expect(0, repeating(20), "write", "--id", someID)
	if err := os.Remove(note); err != nil {
		t.Fatal(err)
	}
	u.ok("write", "next")
	u.wantLogToHold(repeating(20) + "next\n")
}

func TestOnlyANewJobThatSentNothingIsToldToTryLater(t *testing.T) {
	u := newOperator(t, cluster.Options{})
	kill := func(validators ...int) {
		if err := u.cluster.Kill(validators...); err != nil {
			t.Fatal(err)
		}
	}
	kill(0, 1)
	_, stderr := u.expect(cli.ExitUnknown, "", "write", "--wait", "0", "new")
	if len(jobFlags.FindAllString(stderr, -1)) != 2 {
		t.Errorf("the error does not say how to repeat the job:\n%s", stderr)
	}
	kill(2)
	u.expect(cli.ExitUnknown, "", "write", "--id", someID, "--wait", "0", "pay")
	u.expect(cli.ExitUnknown, "pay\n", append(payroll, "--wait", "0")...)
	u.expect(cli.ExitTryLater, "", "write", "--wait", "0", "new")
}

func TestATransferIsFoundByItsReferenceAndGivenUpByAVoid(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	const created = "2026-01-31T19:00:00.25+01:00"
	idOf := func(reference string) string {
		id, err := client.DeriveID(reference, time.Date(2026, 1, 31, 18, 0, 0, 250e6, time.UTC))
		if err != nil {
			t.Fatal(err)
		}
		return id.String()
	}
	u.ok("write", "--id", idOf("order-1"), "pay")
	u.fails(cli.ExitRejected, string(api.Conflict), "write", "--void", "--id", idOf("order-1"))
	u.ok("write", "--void", "--id", idOf("order-2"))
	u.fails(cli.ExitRejected, string(api.Conflict), "write", "--id", idOf("order-2"), "pay")
	u.expect(0, u.ok("read", "--json"), "write", "--format", "jsonl")
	u.expect(0, u.ok("sign", "--void", "--id", idOf("order-2")), "write", "--format", "jsonl")
	u.ok("backup", "copy")

	for _, source := range [][]string{{"--gateway", "shop"}, {"--key", "shop.key"}, {"--gateway", "shop", "--backup", "copy"}} {
		for position, reference := range []string{"order-1", "order-2"} {
			found := u.records(append(source, "--reference", reference, "--created", created)...)
			if len(found) != 1 || found[0].Position != uint64(position+1) || found[0].Void != (reference == "order-2") {
				t.Errorf("%v finds %s as %+v", source, reference, found)
			}
		}
		u.expect(cli.ExitNotFound, "", slices.Concat([]string{"read", "--reference", "order-1", "--created", "2026-01-31T18:00:00Z"}, source)...)
	}
	u.expect(cli.ExitUsage, "", "read", "--gateway", "shop", "--reference", "order-1")
	u.expect(cli.ExitUsage, "", "read", "--gateway", "shop", "--created", created)
}

func TestAJobThatLaterWritesAndATrimOvertakeIsStillFinished(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	_, stderr := u.expect(0, "first\n", "write", "--new-job")
	u.ok("write", "later")
	u.ok("trim", "--through", "2", "--yes")
	u.eventually("trimmed", "read", "--from", "1")
	u.expect(0, "first\n"+repeating(300), repeatOf(stderr)...)
	u.wantLogToHold(repeating(300))
}

func TestAJobWhoseKeyWasRetiredIsFinishedUnderTheNext(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	u.expect(0, repeating(10), payroll...)
	u.ok("gateway", "keygen", "shop", "--out", "next.key")
	u.ok("gateway", "rotate", "shop", "--key", "next.key", "--yes")
	_, stderr := u.expect(cli.ExitRejected, repeating(20), payroll...)
	wantText(t, stderr, string(api.RetiredKey))
	u.with("WEIR_KEY=next.key").expect(0, repeating(20), payroll...)
	u.wantLogToHold(repeating(20))
}

func TestAJobBeyondTheHorizonStopsInDoubt(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1, Lab: true})
	u.expect(0, "first\n", payroll...)
	u.ok("retention", "--remember-ids", "0", "--yes")
	first := u.records()[0].ID.String()
	u.ok("trim", "--through", "1", "--yes")
	u.eventually(string(api.TooOld), "read", "--gateway", "shop", "--id", first)
	_, stderr := u.expect(cli.ExitUnknown, "first\nsecond\n", payroll...)
	wantText(t, stderr, string(api.TooOld))
	u.fails(cli.ExitUnknown, string(api.TooOld), "write", "--void", "--id", first)
	u.wantLogToHold("")
}

func TestALineThatIsTooLargeForAProxyStopsItsJobInDoubt(t *testing.T) {
	u := newOperator(t, cluster.Options{Validators: 1})
	validator, err := url.Parse(u.cluster.URL(0))
	if err != nil {
		t.Fatal(err)
	}
	const limit = 4096
	forward := httputil.NewSingleHostReverseProxy(validator)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > limit {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	text := repeating(50) + strings.Repeat("x", limit) + "\nlast\n"
	_, stderr := u.expect(cli.ExitUnknown, text, append(payroll, "--endpoint", proxy.URL, "--wait", "1h")...)
	wantText(t, stderr, string(client.ProxyLimit))
	u.wantLogToHold(repeating(50))
	u.expect(0, text, payroll...)
	u.wantLogToHold(text)
}
