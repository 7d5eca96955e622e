//go:build extras

package outbox_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
	"github.com/weirlog/weir/outbox/outboxhttp"
)

// merchant is a real cluster, and an outbox's folder that one process after another serves.
type merchant struct {
	*cluster.Cluster
	t                           testing.TB
	dir, keyFile, listen, token string
	http                        *http.Client
	running                     *exec.Cmd
}

func newMerchant(t testing.TB, options cluster.Options) *merchant {
	m := &merchant{
		Cluster: clustertest.Start(t, options), t: t, dir: t.TempDir(), keyFile: filepath.Join(t.TempDir(), "shop.key"),
		http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}, Timeout: patience},
	}
	must(t, client.SaveKey(m.keyFile, fakelog.Key))
	must(t, m.AddGateways(t.Context(), []api.NewGateway{{Name: fakelog.Key.Gateway, PublicKey: fakelog.Key.PublicKey()}}))
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	port, err := reserved.Reserve(0)
	must(t, err)
	m.listen = ports.Address(port)
	must(t, outbox.Create(m.dir))
	m.token, err = outboxhttp.LoadToken(filepath.Join(m.dir, "token"))
	must(t, err)
	t.Cleanup(m.kill)
	return m
}

func (m *merchant) weir(args ...string) *exec.Cmd {
	cmd := exec.Command(clustertest.Binary(m.t), args...)
	cmd.Env = append(os.Environ(), "WEIR_PROFILE="+m.ProfilePath(), "WEIR_KEY="+m.keyFile, "WEIR_TOKEN=")
	return cmd
}

func (m *merchant) run(args ...string) {
	m.t.Helper()
	if output, err := m.weir(args...).CombinedOutput(); err != nil {
		m.t.Fatalf("weir %s: %v\n%s", strings.Join(args, " "), err, output)
	}
}

func (m *merchant) start(flags ...string) {
	m.launch(m.weir(append([]string{"outbox", "--dir", m.dir, "--listen", m.listen}, flags...)...))
}

func (m *merchant) launch(cmd *exec.Cmd) {
	cmd.Stderr = m.t.Output()
	must(m.t, cmd.Start())
	m.running = cmd
}

func (m *merchant) kill() {
	clustertest.Kill(m.t, m.running)
	m.running = nil
}

// call returns the status, which is zero if no whole answer came.
func (m *merchant) call(method, path, body string, answer any) int {
	request, _ := http.NewRequestWithContext(m.t.Context(), method, "http://"+m.listen+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+m.token)
	request.Header.Set(outboxhttp.HeaderCreated, created.Format(time.RFC3339Nano))
	response, err := m.http.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || answer != nil && json.Unmarshal(text, answer) != nil {
		return 0
	}
	return response.StatusCode
}

func (m *merchant) status() (status outbox.Status) {
	waitFor(m.t, "the outbox to answer", func() bool { return m.call(http.MethodGet, "/v1/status", "", &status) == http.StatusOK })
	return status
}
