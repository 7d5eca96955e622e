//go:build extras

package outbox_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/proxy"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

// relay is a proxy to the first validator. It calls before with each batch, which that may send on by itself.
func (m *merchant) relay(before func(r *http.Request, forward func())) string {
	return m.relayTo(m.URL(0), before)
}

func (m *merchant) relayTo(upstream string, before func(r *http.Request, forward func())) string {
	target, err := url.Parse(upstream)
	must(m.t, err)
	reverse := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // a request that is cut short is malformed
		forward := func(w http.ResponseWriter) {
			r.Body = io.NopCloser(strings.NewReader(string(body)))
			reverse.ServeHTTP(w, r)
		}
		if r.URL.Path == api.PathWrites {
			before(r, func() { forward(httptest.NewRecorder()) })
		}
		forward(w)
	}))
	m.t.Cleanup(server.Close)
	return server.URL
}

func (m *merchant) shipped(kind proxy.Kind) string {
	p, err := proxy.Start(m.t.Context(), proxy.Options{Kind: kind, Dir: m.t.TempDir(), Upstreams: m.HTTPAddrs()[:1], Threads: 1})
	must(m.t, err)
	m.t.Cleanup(p.Close)
	return "http://" + p.Addr()
}

// loseMajority returns once the first validator refuses writes.
func (m *merchant) loseMajority() error {
	err := m.Kill(1, 2)
	waitFor(m.t, "a validator that refuses", func() bool {
		status, err := m.Status(m.t.Context(), 0)
		return err == nil && !status.Ready
	})
	return err
}

func (m *merchant) regainMajority() {
	must(m.t, errors.Join(m.Restart(1, 2), m.WaitReady(m.t.Context())))
}

// resending lets the first batch commit, and passes on the refusal that its repeat gets.
func (m *merchant) resending() string {
	var done atomic.Bool
	return m.relay(func(_ *http.Request, forward func()) {
		if !done.Swap(true) {
			forward()
			if err := m.loseMajority(); err != nil {
				m.t.Error(err)
			}
		}
	})
}

func (m *merchant) open(endpoint string) *shop {
	s := &shop{t: m.t.(*testing.T), cfg: outbox.Config{Dir: m.dir, Key: fakelog.Key, Cluster: client.Config{Endpoints: []string{endpoint}}}}
	s.open()
	m.t.Cleanup(func() { _ = s.Close() })
	s.awaitCheck()
	return s
}

func (s *shop) putRefused(reference string) {
	s.put(reference)
	waitFor(s.t, "a refusal", func() bool { return s.Status().Attempts.Refused > 0 })
}

func TestAHiddenResendCancelsNoTransferThatHasCommitted(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 3})
	s := m.open(m.resending())
	s.putRefused("sale")
	wantRefusal(t, outbox.Unconfirmed)(s.Cancel("sale"))
	m.regainMajority()
	s.await("sale", outbox.Committed)
	wantRefusal(t, outbox.AlreadySent)(s.Cancel("sale"))
}

func TestARefusedTransferIsCancelledAtOnceUnlessAProxySaysNothingOfResends(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		endpoint func(*merchant) string
		held     bool
	}{
		"no proxy": {endpoint: func(m *merchant) string { return m.URL(0) }},
		"one that says so": {endpoint: func(m *merchant) string {
			return m.relay(func(r *http.Request, _ func()) { r.Header.Set(api.HeaderProxy, api.ProxyOnce) })
		}},
		"nginx":                       {endpoint: func(m *merchant) string { return m.shipped(proxy.Nginx) }},
		"HAProxy":                     {endpoint: func(m *merchant) string { return m.shipped(proxy.HAProxy) }},
		"a silent one before nginx":   {func(m *merchant) string { return m.relayTo(m.shipped(proxy.Nginx), func(*http.Request, func()) {}) }, true},
		"a silent one before HAProxy": {func(m *merchant) string { return m.relayTo(m.shipped(proxy.HAProxy), func(*http.Request, func()) {}) }, true},
		"a silent one":                {func(m *merchant) string { return m.relay(func(*http.Request, func()) {}) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMerchant(t, cluster.Options{Validators: 3})
			s := m.open(c.endpoint(m))
			must(t, m.loseMajority())
			s.putRefused("sale")
			if _, err := s.Cancel("sale"); c.held {
				wantRefusal(t, outbox.Unconfirmed)(outbox.Transfer{}, err)
				m.regainMajority()
			} else {
				must(t, err)
			}
			s.await("sale", outbox.Cancelled)
		})
	}
}

func TestAHiddenResendDoublesNoLineOfWeirWrite(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 3})
	state := "XDG_STATE_HOME=" + t.TempDir()
	write := func(want int, args ...string) {
		t.Helper()
		cmd := m.weir(append([]string{"write"}, args...)...)
		cmd.Env = append(cmd.Env, state)
		output, err := cmd.CombinedOutput()
		if err != nil && !errors.As(err, new(*exec.ExitError)) || cmd.ProcessState.ExitCode() != want {
			t.Fatalf("weir write %q ended with %v, want %d: %s", args, err, want, output)
		}
	}
	write(4, "sale", "--wait", "0", "--endpoint", m.resending())
	write(3, "other", "--wait", "0", "--endpoint", m.URL(0))
	m.regainMajority()
	write(0, "sale")
	if page, err := m.reader().Read(t.Context(), client.Query{From: 1}); err != nil || len(page.Records) != 1 {
		t.Errorf("the log holds %+v, %v", page.Records, err)
	}
}

func TestARelayedRefusalLeavesNoNewIDIfTheLogCannotTell(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 3})
	s := m.open(m.resending())
	s.putRefused("sale")
	sale, err := s.Get("sale")
	must(t, err)
	release := s.Hold()
	must(t, s.Close())
	release()
	m.regainMajority()
	m.run("write", "other", "--id", client.NewID().String())
	m.run("trim", "--through", "2", "--yes")
	for _, endpoint := range m.URLs() { // each forgets in its own time
		reader, err := client.New(client.Config{Endpoints: []string{endpoint}, Token: m.Token()})
		must(t, err)
		waitFor(t, "the log to forget", func() bool {
			_, err := reader.Lookup(t.Context(), fakelog.Key.Gateway, sale.ID)
			return client.HasReason(err, api.TooOld)
		})
		must(t, reader.Close())
	}
	s.open()
	waitFor(t, "a verdict", func() bool {
		must(t, os.RemoveAll(filepath.Join(m.dir, "store", "OUTDATED"))) // the folder is the newest
		return s.Status().Waiting == 0
	})
	s.await("sale", outbox.TooOld)
}
