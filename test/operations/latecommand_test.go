package operations

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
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

// post sends a command with no ticket, as curl would.
func (s *site) post(ctx context.Context, endpoint, command string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint+api.PathAdmin, strings.NewReader(command))
	s.must(err)
	request.Header.Set("Authorization", "Bearer "+s.Token())
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	return nil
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
	proxied := s.connect(client.Config{Endpoints: []string{proxy.URL}, Token: s.Token()})
	hash := sha256.Sum256([]byte("secret"))
	admin(proxied, api.Command{AddToken: &api.AddToken{Name: "x", Role: api.RoleAdmin, SHA256: hash[:]}})
	admin(proxied, bound(1000))
	s.must(s.post(s.context(), proxy.URL, `{"set_retention": {"max_seconds": 1800}}`))
	admin(s.client(), api.Command{RemoveToken: &api.Named{Name: "x"}})
	admin(s.client(), bound(2000))
	s.must(s.post(s.context(), s.URL(1), `{"set_retention": {"max_seconds": 77760000}}`))
	proxy.deliverCopies()
	if status := s.currentStatus(0); status.Tokens["x"] != "" || status.Bound.MaxBacklog != 2000 || status.Retention.MaxSeconds != 77760000 {
		t.Errorf("after the late copies: %v, %+v, %+v", status.Tokens, status.Bound, status.Retention)
	}

	// A caller with no ticket gives up on a paused follower, which then reads its request.
	leader, err := s.Leader(s.context())
	s.must(err)
	follower := (leader + 1) % s.Size()
	s.must(s.Pause(follower))
	impatient, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if s.post(impatient, s.URL(follower), `{"set_bound": {"max_backlog": 3000}}`) == nil {
		t.Fatal("a paused validator answered")
	}
	s.must(s.post(s.context(), s.URL(leader), `{"set_bound": {"max_backlog": 4000}}`))
	s.must(s.Resume(s.context(), follower))
	time.Sleep(500 * time.Millisecond) // nothing shows that the request has been dropped
	if got := s.currentStatus(follower).Bound.MaxBacklog; got != 4000 {
		t.Errorf("the bound is %d", got)
	}

	// Every validator logs who did what, once.
	log, err := os.ReadFile(s.LogPath(follower))
	s.must(err)
	if got := bytes.Count(log, []byte(`command=add_token by=founder result="token x may admin"`)); got != 1 || bytes.Contains(log, []byte(s.Token())) {
		t.Errorf("the new token is logged %d times in\n%s", got, log)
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
