//go:build extras

package operations

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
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

// ticketless is a command as curl would send it.
func (s *site) ticketless(ctx context.Context, endpoint, command string) *http.Request {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint+api.PathAdmin, strings.NewReader(command))
	s.must(err)
	request.Header.Set("Authorization", "Bearer "+s.Token())
	return request
}

// postAndGiveUp returns the connection, on which any late answer can still be read.
func (s *site) postAndGiveUp(paused int, command string) net.Conn {
	request := s.ticketless(s.context(), s.URL(paused), command)
	conn, err := new(net.Dialer).DialContext(s.context(), "tcp", request.URL.Host)
	s.must(err)
	s.t.Cleanup(func() { conn.Close() })
	s.must(request.Write(conn))
	s.must(conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond)))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		s.t.Fatalf("a paused validator answered: %v", err)
	}
	// Close would tell the validator nothing while a program that another test is starting holds a copy of the socket.
	s.must(conn.(*net.TCPConn).CloseWrite())
	deadline, _ := s.context().Deadline()
	s.must(conn.SetReadDeadline(deadline))
	return conn
}

func (s *site) post(ctx context.Context, endpoint, command string) error {
	request := s.ticketless(ctx, endpoint, command)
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
	abandoned := s.postAndGiveUp(follower, `{"set_bound": {"max_backlog": 3000}}`)
	s.must(s.post(s.context(), s.URL(leader), `{"set_bound": {"max_backlog": 4000}}`))
	s.must(s.Resume(s.context(), follower))
	if answer, err := io.ReadAll(abandoned); err != nil || !bytes.Contains(answer, []byte("the command was dropped")) {
		t.Errorf("the abandoned command got %q, %v", answer, err)
	}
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
