//go:build extras

package operations

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// echoingProxy passes requests on, and keeps a copy of each to deliver later.
type echoingProxy struct {
	*httptest.Server
	mu     sync.Mutex
	copies []func()
}

func (s *site) echoingProxy(node int) *echoingProxy {
	target, err := url.Parse(s.URL(node))
	s.must(err)
	p, pass := &echoingProxy{}, httputil.NewSingleHostReverseProxy(target)
	p.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		send := func(w http.ResponseWriter) {
			again := r.Clone(s.t.Context())
			again.Body = io.NopCloser(bytes.NewReader(body))
			pass.ServeHTTP(w, again)
		}
		p.mu.Lock()
		p.copies = append(p.copies, func() { send(httptest.NewRecorder()) })
		p.mu.Unlock()
		send(w)
	}))
	s.t.Cleanup(p.Close)
	return p
}

func (p *echoingProxy) deliverCopies() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, deliver := range p.copies {
		deliver()
	}
}

// postWithNoTicket sends a command as curl would.
func (s *site) postWithNoTicket(url, token, command string) error {
	validator := endpoint.Endpoint{URL: url, Token: token, Transport: &http.Transport{DisableKeepAlives: true}}
	_, err := validator.Call(s.context(), api.PathAdmin, json.RawMessage(command), new(api.CommandResult))
	return err
}

// currentStatus returns the status of a validator that has applied every command so far.
func (s *site) currentStatus(node int) api.Status {
	s.t.Helper()
	c := s.client(node)
	_, err := c.FindGateway(s.context(), s.key.Gateway)
	s.must(err)
	status, err := c.Status(s.context())
	s.must(err)
	return status
}

func TestALateCommandChangesNothing(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	admin := func(c *client.Client, command api.Command) {
		t.Helper()
		_, err := c.Admin(s.context(), command)
		s.must(err)
	}
	bound := func(writes int64) api.Command { return api.Command{SetBound: &api.Bound{MaxBacklog: writes}} }

	// A proxy delivers a second copy of every request, after later commands.
	proxy := s.echoingProxy(0)
	proxied := s.connect(client.Config{LogID: s.LogID(), Endpoints: []string{proxy.URL}, Token: s.Token()})
	hash := sha256.Sum256([]byte("secret"))
	admin(proxied, api.Command{AddToken: &api.AddToken{Name: "x", Role: api.RoleAdmin, SHA256: hash[:]}})
	admin(proxied, bound(1000))
	admin(s.client(), api.Command{RemoveToken: &api.Named{Name: "x"}})
	admin(s.client(), bound(2000))
	err := s.postWithNoTicket(proxy.URL, s.Token(), `{"add_validator": {"name": "v9", "address": "127.0.0.1:1", "replica": true}}`)
	if api.TicketIn(err) == "" {
		t.Errorf("a command with no ticket got %v", err)
	}
	proxy.deliverCopies()
	if status := s.currentStatus(0); status.Tokens["x"] != "" || status.Bound.MaxBacklog != 2000 || len(status.Validators) != s.Size() {
		t.Errorf("after the late copies: %v, %+v, %+v", status.Tokens, status.Bound, status.Validators)
	}

	// Every validator logs who did what, once.
	log, err := os.ReadFile(s.LogPath(0))
	s.must(err)
	if got := bytes.Count(log, []byte(`command=add_token by=founder result="token x may admin"`)); got != 1 || bytes.Contains(log, []byte(s.Token())) {
		t.Errorf("the new token is logged %d times in\n%s", got, log)
	}
	if want := s.key.Gateway + " " + base64.StdEncoding.EncodeToString(s.key.PublicKey()); !bytes.Contains(log, []byte(want)) {
		t.Errorf("the registration of %s is not named in\n%s", want, log)
	}
}

func TestAReplacedTokenCommandsNothingThroughAValidatorThatIsBehind(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	add := func(c *client.Client, name, secret string) error {
		hash := sha256.Sum256([]byte(secret))
		_, err := c.Admin(s.context(), api.Command{AddToken: &api.AddToken{Name: name, Role: api.RoleAdmin, SHA256: hash[:]}})
		return err
	}
	leader := s.leader()
	behind := (leader + 1) % s.Size()
	s.must(add(s.client(behind), "ops", "the old secret"))
	s.postJSON(behind, api.PathLab, `{"sync_micros": 2000000}`) // it applies only what it has stored
	_, err := s.client(leader).Admin(s.context(), api.Command{RemoveToken: &api.Named{Name: "ops"}})
	s.must(err)
	s.must(add(s.client(leader), "ops", "the new secret"))

	former := s.connect(client.Config{LogID: s.LogID(), Endpoints: []string{s.URL(behind)}, Token: "the old secret"})
	if err := add(former, "extra", "another secret"); !client.HasReason(err, api.Unauthorized) {
		t.Errorf("the old secret got %v", err)
	}
	if role := s.currentStatus(leader).Tokens["extra"]; role != "" {
		t.Errorf("the old secret has added a token that may %s", role)
	}
}

func TestUnrelatedCommandsMayRunAtOnce(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	const callers, each = 12, 5
	var running errgroup.Group
	for caller := range callers {
		c := s.client()
		running.Go(func() error {
			for i := range each {
				key := seededKey(fmt.Sprint("shop-", caller, "-", i), 1)
				if _, err := c.Admin(t.Context(), api.Command{AddGateways: []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	s.must(running.Wait())
	if got := s.currentStatus(0).Gateways; got != callers*each+1 {
		t.Errorf("%d gateways are registered", got)
	}
}
