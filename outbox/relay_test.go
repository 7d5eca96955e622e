//go:build extras

package outbox_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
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
			r.Body = io.NopCloser(strings.NewReader(string(body)))
			before(r, func() { forward(httptest.NewRecorder()) })
		}
		forward(w)
	}))
	m.t.Cleanup(server.Close)
	return server.URL
}

func (m *merchant) shipped(kind proxy.Kind) string { return m.shippedTo(m.URL(0), kind) }

func (m *merchant) shippedTo(upstream string, kind proxy.Kind) string {
	p, err := proxy.Start(m.t.Context(), proxy.Options{Kind: kind, Dir: m.t.TempDir(), Upstreams: []string{strings.TrimPrefix(upstream, "http://")}, Threads: 1})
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
	wantRefusal(t, outbox.AlreadySent)(s.Cancel("sale"))
	m.regainMajority()
	s.await("sale", outbox.Committed)
	wantRefusal(t, outbox.AlreadySent)(s.Cancel("sale"))
}

func TestAFirstCopyThatIsHeldUpCommitsNoCancelledTransfer(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 3})
	var (
		done atomic.Bool
		held = make(chan *http.Request, 1)
	)
	s := m.open(m.relay(func(r *http.Request, _ func()) {
		if done.Swap(true) {
			return
		}
		first := r.Clone(t.Context())
		first.RequestURI, first.URL.Scheme, first.URL.Host = "", "http", m.HTTPAddrs()[0]
		held <- first
		if err := m.loseMajority(); err != nil {
			t.Error(err)
		}
	}))
	s.putRefused("sale")
	_, _ = s.Cancel("sale") // its end counts
	m.regainMajority()
	s.drain()
	response, err := http.DefaultClient.Do(<-held)
	must(t, err)
	must(t, response.Body.Close())
	m.wantPayloads(1, "sale")
	s.await("sale", outbox.Committed)
}

// wantPayloads checks the log from a position on.
func (m *merchant) wantPayloads(from uint64, want ...string) {
	m.t.Helper()
	page, err := m.reader().Read(m.t.Context(), client.Query{From: from})
	var got []string
	for _, r := range page.Records {
		got = append(got, string(r.Payload))
	}
	if err != nil || !slices.Equal(got, want) {
		m.t.Errorf("the log holds %q, %v; want %q", got, err, want)
	}
}

func TestATransferThatIsPutInAnOutageIsCancelledAtOnceBehindAnyProxy(t *testing.T) {
	t.Parallel()
	silent := func(*http.Request, func()) {}
	for name, endpoint := range map[string]func(*merchant) string{
		"no proxy": func(m *merchant) string { return m.URL(0) },
		"one that says so": func(m *merchant) string {
			return m.relay(func(r *http.Request, _ func()) { r.Header.Set(api.HeaderProxy, api.ProxyOnce) })
		},
		"nginx":                       func(m *merchant) string { return m.shipped(proxy.Nginx) },
		"HAProxy":                     func(m *merchant) string { return m.shipped(proxy.HAProxy) },
		"a silent one before nginx":   func(m *merchant) string { return m.relayTo(m.shipped(proxy.Nginx), silent) },
		"a silent one before HAProxy": func(m *merchant) string { return m.relayTo(m.shipped(proxy.HAProxy), silent) },
		"a silent one":                func(m *merchant) string { return m.relay(silent) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMerchant(t, cluster.Options{Validators: 3})
			s := m.open(endpoint(m))
			s.commit("first")
			must(t, m.loseMajority())
			time.Sleep(time.Second) // after which the commit no longer speaks for a leader
			s.putRefused("sale")
			_, err := s.Cancel("sale")
			must(t, err)
			s.await("sale", outbox.Cancelled)
		})
	}
}

func TestAShippedProxyVouchesForNoOtherOnEitherSide(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 1})
	silent := func(*http.Request, func()) {}
	for _, kind := range []proxy.Kind{proxy.Nginx, proxy.HAProxy} {
		alone := m.shipped(kind)
		ways := map[string]string{"": alone, "in front": m.relayTo(alone, silent), "behind": m.shippedTo(m.relay(silent), kind)}
		if kind == proxy.HAProxy { // nginx cannot see this one
			ways["behind, which changes no byte"] = m.shippedTo(m.forward(m.HTTPAddrs()[0]), kind)
		}
		for other, endpoint := range ways {
			c, err := client.New(client.Config{Endpoints: []string{endpoint}})
			must(t, err)
			stranger := fakelog.Key
			stranger.Gateway = "nobody"
			gateway, err := c.Gateway(stranger)
			must(t, err)
			entry := &client.Entry{Payload: []byte("pay")}
			if err := gateway.Write(t.Context(), entry); !client.HasReason(err, api.UnknownGateway) || entry.Relayed != (other != "") {
				t.Errorf("through %s and another %q, Relayed is %t after %v", kind, other, entry.Relayed, err)
			}
			if c.Relayed() != entry.Relayed {
				t.Errorf("through %s and another %q, the client's Relayed is %t", kind, other, c.Relayed())
			}
			must(t, c.Close())
		}
	}
}

// forward returns an address whose connections are copied to another.
func (m *merchant) forward(address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(m.t, err)
	m.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", address)
			if err != nil {
				near.Close()
				continue
			}
			go func() { _, _ = io.Copy(far, near); far.Close() }()
			go func() { _, _ = io.Copy(near, far); near.Close() }()
		}
	}()
	return listener.Addr().String()
}

func TestAFailureThatCameThroughAProxyOfGRPCMayHideACommit(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 1, GRPC: true})
	for address, proxied := range map[string]bool{m.GRPCAddrs()[0]: false, m.forward(m.GRPCAddrs()[0]): true} {
		transports, err := grpctransport.DialPlain([]string{address}, "")
		must(t, err)
		c, err := client.New(client.Config{Transports: transports})
		must(t, err)
		stranger := fakelog.Key
		stranger.Gateway = "nobody"
		gateway, err := c.Gateway(stranger)
		must(t, err)
		for call, write := range map[string]func(context.Context, ...*client.Entry) error{"Write": gateway.Write, "WriteOrdered": gateway.WriteOrdered} {
			for range 2 { // a stream has only one header
				entry := &client.Entry{Payload: []byte("pay")}
				if err := write(t.Context(), entry); !client.HasReason(err, api.UnknownGateway) || entry.MayHaveCommitted() != proxied {
					t.Errorf("%s, proxied: %t. MayHaveCommitted is %t after %v", call, proxied, entry.MayHaveCommitted(), err)
				}
			}
		}
		if c.Relayed() != proxied {
			t.Errorf("proxied: %t. The client's Relayed is %t", proxied, c.Relayed())
		}
		must(t, c.Close())
	}
}

func TestWeirWriteAsksForNothingThatAValidatorWhichIsBehindCannotTell(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 1})
	target, err := url.Parse(m.URL(0))
	must(t, err)
	behind := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathOwnLookup {
			t.Error("it asked where the log ends, though no proxy can hide a resend")
		}
		r.Header.Set(api.HeaderProxy, api.ProxyOnce)
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer behind.Close()
	m.writer()(0, "sale", "--endpoint", behind.URL)
	m.wantPayloads(1, "sale")
}

// writer returns a way to run `weir write`, with notes of its own, and to check its exit code.
func (m *merchant) writer() func(want int, args ...string) {
	state := "XDG_STATE_HOME=" + m.t.TempDir()
	return func(want int, args ...string) {
		m.t.Helper()
		cmd := m.weir(append([]string{"write"}, args...)...)
		cmd.Env = append(cmd.Env, state)
		output, err := cmd.CombinedOutput()
		if err != nil && !errors.As(err, new(*exec.ExitError)) || cmd.ProcessState.ExitCode() != want {
			m.t.Fatalf("weir write %q ended with %v, want %d: %s", args, err, want, output)
		}
	}
}

func TestAHiddenResendDoublesNoLineOfWeirWrite(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 3})
	write := m.writer()
	write(4, "sale", "--wait", "0", "--endpoint", m.resending())
	write(3, "other", "--wait", "0", "--endpoint", m.URL(0))
	write(3, "other", "--wait", "0", "--endpoint", m.relay(func(*http.Request, func()) {}))
	m.regainMajority()
	write(0, "sale")
	m.wantPayloads(1, "sale")
}

func TestARelayedRejectionLeavesWeirWriteItsNote(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 1})
	write, held := m.writer(), make(chan *http.Request, 1)
	write(5, "sale", "--gateway", "later", "--endpoint", m.relay(func(r *http.Request, _ func()) { held <- r.Clone(t.Context()) }))
	must(t, m.AddGateways(t.Context(), []api.NewGateway{{Name: "later", PublicKey: fakelog.Key.PublicKey()}}))
	first := <-held
	first.RequestURI, first.URL.Scheme, first.URL.Host = "", "http", m.HTTPAddrs()[0]
	response, err := http.DefaultClient.Do(first)
	must(t, err)
	must(t, response.Body.Close())
	m.wantPayloads(1, "sale")
	write(0, "sale", "--gateway", "later")
	m.wantPayloads(1, "sale")
}

func TestARelayedRefusalLeavesNoNewIDIfTheLogCannotTell(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 3})
	s := m.open(m.resending())
	s.putRefused("sale")
	release := s.Hold()
	must(t, s.Close())
	release()
	m.regainMajority()
	m.run("write", "other", "--id", client.NewID().String())
	m.forgetAll()
	s.open()
	waitFor(t, "a verdict", func() bool {
		must(t, os.RemoveAll(filepath.Join(m.dir, "store", "OUTDATED"))) // the folder is the newest
		return s.Status().Waiting == 0
	})
	s.await("sale", outbox.TooOld)
}

// forgetAll trims the whole log, and returns once each validator has forgotten the last record's ID.
func (m *merchant) forgetAll() {
	page, err := m.reader().Read(m.t.Context(), client.Query{})
	must(m.t, err)
	last := page.Records[len(page.Records)-1]
	m.run("trim", "--through", fmt.Sprint(last.Position), "--yes")
	for _, endpoint := range m.URLs() { // each forgets in its own time
		reader, err := client.New(client.Config{Endpoints: []string{endpoint}, Token: m.Token()})
		must(m.t, err)
		waitFor(m.t, "the log to forget", func() bool {
			_, err := reader.Lookup(m.t.Context(), fakelog.Key.Gateway, last.ID)
			return client.HasReason(err, api.TooOld)
		})
		must(m.t, reader.Close())
	}
}

// barAllSoFar has the log forget another writer's ID. Its repeat makes the limit final, where a filter might still know lower IDs to be new.
func (m *merchant) barAllSoFar() {
	id := client.NewID().String()
	m.run("write", "other", "--id", id)
	m.forgetAll()
	m.writer()(4, "other", "--id", id)
}

func (s *shop) wantRenewed(references []string) {
	s.t.Helper()
	for _, reference := range references {
		if id := s.await(reference, outbox.Committed).ID; id.Version() != 4 {
			s.t.Fatalf("%s has kept its ID, %s", reference, id)
		}
	}
}

// trimming lets the first batch commit, and passes on what its repeat gets once the log has forgotten it.
func (m *merchant) trimming() string {
	var done atomic.Bool
	return m.relay(func(_ *http.Request, forward func()) {
		if !done.Swap(true) {
			forward()
			m.forgetAll()
		}
	})
}

func TestALineThatIsTrimmedBetweenAProxysCopiesGetsNoNewID(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 1})
	m.writer()(4, "sale", "--timeout", "2m", "--endpoint", m.trimming())
	m.wantPayloads(2)
}

// The cancellation ends the pass, and the later transfer's own ID hides the first.
func TestRelayedTransfersGetNoNewIDsUnderATrimmedIDOfTheirOwn(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 3})
	s := m.open(m.resending())
	release := s.Hold()
	s.put("sale", "second")
	s.restartWith(release)
	waitFor(t, "a refusal", func() bool { return s.Status().Attempts.Refused > 0 })
	release = s.Hold()
	_, _ = s.Cancel("second") // its end counts
	m.regainMajority()
	m.forgetAll()
	release()
	s.drain()
	m.wantPayloads(3)
	s.await("sale", outbox.TooOld)
}

func TestOldIDsAreRenewedManyAtATime(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 1})
	var requests atomic.Int64
	s := m.open(m.relay(func(*http.Request, func()) { requests.Add(1) }))
	s.commit("first")
	release := s.Hold()
	references := make([]string, 640)
	for i := range references {
		references[i] = fmt.Sprint("sale-", i)
	}
	s.put(references...)
	m.barAllSoFar()
	s.restartWith(release)
	s.drain()
	s.wantRenewed(references)
	if m.wantPayloads(3, references...); requests.Load() > 160 {
		t.Errorf("it took %d requests", requests.Load())
	}
}

// restartWith ends a hold only once nothing can leave, so that all which waits goes in one request.
func (s *shop) restartWith(release func()) {
	must(s.t, s.Close())
	release()
	s.open()
}

func TestWhatWasTooOldBeforeItLeftGetsANewIDBehindASilentProxy(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, cluster.Options{Validators: 3})
	s := m.open(m.relay(func(*http.Request, func()) {}))
	must(t, m.loseMajority())
	references := make([]string, 300) // more than one request has
	for i := range references {
		references[i] = fmt.Sprint("sale-", i)
	}
	s.putRefused(references[0])
	s.put(references[1:]...)
	s.Hold()
	m.regainMajority()
	m.barAllSoFar()
	s.restart()
	waitFor(t, "an empty outbox", func() bool {
		must(t, os.RemoveAll(filepath.Join(m.dir, "store", "OUTDATED"))) // the folder is the newest
		return s.Status().Waiting == 0
	})
	s.wantRenewed(references)
	m.wantPayloads(2, references...)
}
