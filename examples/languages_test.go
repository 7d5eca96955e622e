//go:build extras

package examples_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/outbox/outboxhttp"
)

func TestOtherLanguagesWriteThroughTheOutbox(t *testing.T) {
	const reference, payload = "INV/2027 #7+é?", `{"from": "zoë", "to": "shop", "cents": 1250}`
	for _, example := range []struct{ program, source, committed string }{
		{"python3", "python/pay.py", "committed at position 1\n"},
		{"java", "java/Pay.java", fmt.Sprintf(`committed: {"reference":%q`, reference)},
	} {
		t.Run(example.program, func(t *testing.T) {
			s := newSite(t, cluster.Options{Validators: 1})
			var reserved ports.Set
			defer reserved.Release()
			port, err := reserved.Reserve(0)
			must(t, err)
			tokenFile := filepath.Join(s.dir, "token")
			_, err = outboxhttp.LoadToken(tokenFile)
			must(t, err)
			pay := func(payload string) *exec.Cmd {
				cmd := exec.CommandContext(t.Context(), example.program, example.source, "http://"+ports.Address(port), tokenFile, reference, created, payload)
				cmd.Env = append(cmd.Environ(), "LC_ALL=C.UTF-8")
				return cmd
			}

			// The first run begins while the outbox is down.
			var printed strings.Builder
			first := pay(payload)
			first.Stdout = &printed
			complaints, err := first.StderrPipe()
			must(t, err)
			must(t, first.Start())
			if line, err := bufio.NewReader(complaints).ReadString('\n'); !strings.HasPrefix(line, "will try again") {
				t.Fatalf("it said %q, %v", line, err)
			}
			must(t, exec.Command(clustertest.Binary(t), "outbox", "init", "--dir", s.dir).Run())
			s.running = exec.Command(clustertest.Binary(t), "outbox", "--dir", s.dir, "--listen", ports.Address(port),
				"--profile", s.cluster.ProfilePath(), "--key", filepath.Join(s.dir, "gateway.key"))
			s.running.Stderr = t.Output()
			must(t, s.running.Start())
			_, _ = io.Copy(io.Discard, complaints)
			must(t, first.Wait())

			again, err := pay(payload).Output()
			if err != nil || string(again) != printed.String() || !strings.HasPrefix(printed.String(), example.committed) {
				t.Errorf("it printed %q, and then %q, %v", &printed, again, err)
			}
			if output, err := pay("another").CombinedOutput(); err == nil || !strings.Contains(string(output), "conflict") {
				t.Errorf("another payload ended with %v: %s", err, output)
			}
			// With no locale, as under cron, it must fail or send the same bytes, which are then no conflict.
			bare := pay(payload)
			bare.Env = append(bare.Env, "LC_ALL=C")
			if output, err := bare.CombinedOutput(); err != nil && !strings.Contains(string(output), "LC_ALL") {
				t.Errorf("with no locale it ended with %v: %s", err, output)
			}
			page, err := s.client.Read(t.Context(), client.Query{})
			if must(t, err); page.Last != 1 || string(page.Records[0].Payload) != payload {
				t.Errorf("the log holds %+v", page)
			}
		})
	}
}

func TestOtherLanguagesOutlastANewToken(t *testing.T) {
	for program, source := range map[string]string{"python3": "python/pay.py", "java": "java/Pay.java"} {
		t.Run(program, func(t *testing.T) {
			tokenFile := filepath.Join(t.TempDir(), "token")
			must(t, os.WriteFile(tokenFile, []byte("old"), 0o600))
			var asked atomic.Int64
			box := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case asked.Add(1) == 1:
					http.Error(w, `{"state": "waiting"}`, http.StatusAccepted)
				case r.Header.Get("Authorization") == "Bearer new":
					fmt.Fprint(w, `{"state": "committed", "position": 1}`)
				default:
					http.Error(w, fmt.Sprint(os.WriteFile(tokenFile, []byte("new"), 0o600)), http.StatusUnauthorized)
				}
			}))
			defer box.Close()
			output, err := exec.CommandContext(t.Context(), program, source, box.URL, tokenFile, "sale", created, "pay").CombinedOutput()
			if err != nil || asked.Load() != 3 {
				t.Errorf("after %d requests it ended with %v: %s", asked.Load(), err, output)
			}
		})
	}
}

func TestOtherLanguagesRepeatUntilAFinalAnswer(t *testing.T) {
	for program, source := range map[string]string{"python3": "python/pay.py", "java": "java/Pay.java"} {
		t.Run(program, func(t *testing.T) {
			var asked atomic.Int64
			balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				switch asked.Add(1) {
				case 1:
					http.Error(w, "<html>Bad Gateway</html>", http.StatusBadGateway)
				case 2:
					http.Error(w, `{"state": "cancelling"}`, http.StatusAccepted)
				default:
					fmt.Fprint(w, `{"state": "committed", "position": 1}`)
				}
			}))
			defer balancer.Close()
			tokenFile := filepath.Join(t.TempDir(), "token")
			_, err := outboxhttp.LoadToken(tokenFile)
			must(t, err)
			output, err := exec.CommandContext(t.Context(), program, source, balancer.URL, tokenFile, "sale", created, "pay").CombinedOutput()
			if err != nil || asked.Load() != 3 {
				t.Errorf("after %d requests it ended with %v: %s", asked.Load(), err, output)
			}
		})
	}
}
