//go:build extras

package outbox_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

func TestTheCommandGuardsItsFolderAndItsAddress(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 1})
	socket := filepath.Join(t.TempDir(), "s")
	m.listen = "unix:" + socket
	m.start()
	m.listen = "localhost"
	m.http.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }}
	m.status()

	fresh := filepath.Join(t.TempDir(), "fresh")
	m.run("outbox", "init", "--dir", fresh)
	m.run("outbox", "init", "--dir", filepath.Dir(m.keyFile))
	for why, flags := range map[string][]string{
		"another outbox is using this folder": {"--dir", m.dir, "--listen", "127.0.0.1:0"},
		"address already in use":              {"--dir", fresh, "--listen", "unix:" + socket},
		"--allow-remote":                      {"--dir", fresh, "--listen", ":0"},
		"takes HOST:PORT":                     {"--dir", fresh, "--listen", "8400"},
		"--dir":                               {"--listen", "127.0.0.1:0"},
		"weir outbox init":                    {"--dir", t.TempDir(), "--listen", "127.0.0.1:0"},
		"an outbox here already":              {"init", "--dir", filepath.Dir(m.keyFile)},
		"above zero":                          {"--dir", fresh, "--listen", "127.0.0.1:0", "--keep", "0"},
	} {
		if output, err := m.weir(append([]string{"outbox"}, flags...)...).CombinedOutput(); err == nil || !strings.Contains(string(output), why) {
			t.Errorf("%q ended with %v: %s\nwant %q", flags, err, output, why)
		}
	}
	for _, path := range []string{fresh, filepath.Join(fresh, "store"), filepath.Join(fresh, "token")} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("other users have access to %s: %v", path, err)
		}
	}

	m.kill() // which leaves the socket's file behind
	m.launch(m.weir("outbox", "--dir", m.dir, "--listen", "unix:"+socket))
	if m.status(); m.call(http.MethodPut, "/v1/outbox/a?wait=60s", "pay", nil) != http.StatusOK {
		t.Error("the transfer did not commit")
	}
	must(t, m.running.Process.Signal(syscall.SIGTERM))
	must(t, m.running.Wait())
	m.running = nil
}

func TestIdleCallersLeaveTheOutboxItsFiles(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 1})
	weir := m.weir("outbox", "--dir", m.dir, "--listen", m.listen)
	limited := exec.Command("sh", append([]string{"-c", `ulimit -n 200 && exec "$@"`, "sh"}, weir.Args...)...)
	limited.Env = weir.Env
	m.launch(limited)
	m.status() // whose connection stays open for the transfers
	for range 220 {
		idle, err := net.Dial("tcp", m.listen)
		must(t, err)
		defer idle.Close()
	}
	// These fill several journals, each of which needs new files.
	payload := strings.Repeat("x", api.MaxPayloadBytes)
	for i := range 128 {
		if status := m.call(http.MethodPut, fmt.Sprint("/v1/outbox/", i), payload, nil); status != http.StatusAccepted {
			t.Fatalf("transfer %d got status %d", i, status)
		}
	}
	waitFor(t, "an empty outbox", func() bool { return m.status().Waiting == 0 })
}

func TestAnOldCopyAndAnEmptyFolderNeitherPayAgainNorRevive(t *testing.T) {
	t.Parallel()
	for _, grpc := range []string{"--grpc=false", "--grpc"} {
		t.Run(grpc, func(t *testing.T) {
			t.Parallel()
			m, old := newMerchant(t, cluster.Options{Validators: 1, GRPC: true}), t.TempDir()
			want := func(status int, method, reference string) {
				t.Helper()
				m.status()
				if got := m.call(method, "/v1/outbox/"+reference, "pay", nil); got != status {
					t.Fatalf("%s %s got %d, want %d; the status is %+v", method, reference, got, status, m.status())
				}
			}
			m.start("--endpoint", m.URL(0)+"/nowhere")
			want(http.StatusAccepted, http.MethodPut, "cancelled")
			must(t, os.CopyFS(old, os.DirFS(m.dir)))
			want(http.StatusAccepted, http.MethodDelete, "cancelled?wait=0s")
			token := filepath.Join(m.dir, "token")
			for _, m.dir = range []string{m.dir, old, t.TempDir()} {
				m.kill()
				m.start(grpc, "--init", "--token-file", token)
				want(http.StatusConflict, http.MethodPut, "cancelled?wait=60s")
				want(http.StatusOK, http.MethodDelete, "cancelled")
				want(http.StatusOK, http.MethodPut, "paid?wait=60s")
				want(http.StatusConflict, http.MethodDelete, "paid")
			}
			if last := m.lastPosition(); last != 2 {
				t.Errorf("the log ends at %d", last)
			}
		})
	}
}

func TestAnOutboxWhoseLogIsNotReadGoesOnSending(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 1})
	unread, stderr, err := os.Pipe()
	must(t, err)
	defer unread.Close()
	defer stderr.Close()
	must(t, stderr.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := stderr.Write(make([]byte, 1<<22)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the pipe did not fill: ", err)
	}
	m.running = m.weir("outbox", "--dir", m.dir, "--listen", m.listen)
	m.running.Stderr = stderr
	must(t, m.running.Start())
	if m.status(); m.call(http.MethodPut, "/v1/outbox/a?wait=60s", "pay", nil) != http.StatusOK {
		t.Error("the transfer did not commit")
	}
	must(t, m.running.Process.Signal(syscall.SIGTERM))
	must(t, m.running.Wait())
	m.running = nil
}

func TestATypoInTheGatewaysNameStrandsNothing(t *testing.T) {
	t.Parallel()
	for _, typo := range []string{"shpo", "neighbour"} {
		t.Run(typo, func(t *testing.T) {
			t.Parallel()
			m := newMerchant(t, cluster.Options{Validators: 1})
			must(t, m.AddGateways(t.Context(), []api.NewGateway{{Name: "neighbour", PublicKey: client.GenerateKey().PublicKey()}}))
			m.start("--gateway", typo)
			m.status()
			for i := range 20 {
				m.call(http.MethodPut, fmt.Sprint("/v1/outbox/", i), "pay", nil)
			}
			waitFor(t, "the problem", func() bool { return len(m.status().Problems) > 0 })
			must(t, m.running.Process.Signal(syscall.SIGTERM))
			must(t, m.running.Wait())
			m.start()
			waitFor(t, "the commits", func() bool { return m.status().Committed == 20 })
		})
	}
}

func TestTheStatusCountsWhatWaitsInEachOutboxOfAGateway(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"HTTP": nil, "gRPC": {"--grpc"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMerchant(t, cluster.Options{Validators: 3, GRPC: true})
			wantWaiting := func(want int64) {
				for i := range 3 {
					reader, err := client.New(client.Config{LogID: m.LogID(), Endpoints: []string{m.URL(i)}, Token: m.Token()})
					must(t, err)
					waitFor(t, fmt.Sprint(want, " waiting"), func() bool {
						got, err := reader.Outbox(t.Context(), fakelog.Key.Gateway)
						return err == nil && got.Waiting == want
					})
					must(t, reader.Close())
				}
			}
			// The first has a notice, and sends nothing that could carry a report.
			notice := filepath.Join(m.dir, "store", "FORGOTTEN")
			must(t, os.WriteFile(notice, []byte("Both copies of a chunk are damaged.\n"), 0o600))
			m.start(append(flags, "--check-every", "1h")...)
			wantWaiting(1)

			time.Sleep(time.Second) // after which the first has no more to report
			dir := t.TempDir()
			must(t, outbox.Create(dir))
			second, err := outbox.Open(outbox.Config{Dir: dir, Key: fakelog.Key, Cluster: client.Config{LogID: m.LogID(), Endpoints: m.URLs()}})
			must(t, err)
			defer second.Close()
			_, err = second.Put(named("a"), []byte("pay"))
			must(t, err)
			waitFor(t, "the commit", func() bool { return second.Status().Committed == 1 })
			for range 10 {
				time.Sleep(100 * time.Millisecond)
				wantWaiting(1)
			}
			must(t, os.Remove(notice))
			wantWaiting(0)
		})
	}
}
