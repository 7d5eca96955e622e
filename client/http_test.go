package client_test

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// serve returns an endpoint that knows its log, and leaves the rest to handle.
func serve(t *testing.T, handle http.HandlerFunc) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.PathInfo {
			handle(w, r)
		} else if err := json.NewEncoder(w).Encode(api.Info{LogID: testLog, Epoch: 1, Signatures: api.Ed25519}); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(server.Close)
	return server
}

func reply(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func TestOnlyAValidatorsWordMakesARefusal(t *testing.T) {
	for name, test := range map[string]struct {
		handle  http.HandlerFunc
		outcome api.Outcome
		reason  api.Reason
	}{
		"a proxy's 502":         {reply(502, "<html>Bad Gateway</html>"), api.Unknown, client.NoAnswer},
		"a proxy's 503":         {reply(503, "no server"), api.Unknown, client.NoAnswer},
		"a proxy's 504":         {reply(504, `{"message": "timeout"}`), api.Unknown, client.NoAnswer},
		"a proxy's 413":         {reply(413, ""), api.Unknown, client.ProxyLimit},
		"a redirect":            {reply(307, ""), api.Unknown, client.NoAnswer},
		"another service's 404": {reply(404, "no such page"), api.Unknown, client.NoAnswer},
		"a closed connection":   {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, api.Unknown, client.NoAnswer},
		"half an answer":        {reply(200, `{"results": [{"outcome": "ref`), api.Unknown, client.NoAnswer},
		"too few results":       {reply(200, `{"results": []}`), api.Unknown, client.NoAnswer},
		"an outcome from later": {reply(200, `{"results": [{"outcome": "parked"}]}`), api.Unknown, ""},
		"a validator's 429":     {reply(429, `{"outcome": "refused", "reason": "over_capacity", "retry_after_ms": 5}`), api.Refused, api.OverCapacity},
		"a validator's 504":     {reply(504, `{"outcome": "unknown", "reason": "timed_out"}`), api.Unknown, api.TimedOut},
	} {
		t.Run(name, func(t *testing.T) {
			_, gateway := connect(t, client.Config{Endpoints: []string{serve(t, test.handle).URL}})
			entry := entries(1)[0]
			if err := gateway.TryWrite(t.Context(), entry); !client.HasReason(err, test.reason) {
				t.Fatalf("the error is %v", err)
			}
			wantResult(t, entry, test.outcome, test.reason)
		})
	}
}

func TestAWriteThatReachesNobodyIsRefused(t *testing.T) {
	// A certificate that nobody vouches for stops a request before it is sent.
	untrusted := httptest.NewUnstartedServer(http.NotFoundHandler())
	untrusted.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	untrusted.StartTLS()
	defer untrusted.Close()
	_, gateway := connect(t, client.Config{Endpoints: []string{untrusted.URL}})
	entry := entries(1)[0]
	if err := gateway.TryWrite(t.Context(), entry); !errors.Is(err, client.ErrUnreachable) {
		t.Fatalf("the error is %v", err)
	}
	wantResult(t, entry, api.Refused, client.Unreachable)

	working := serve(t, reply(200, `{"results": [{"outcome": "committed", "position": 4}]}`))
	for range 10 { // each client starts at a random endpoint
		_, gateway = connect(t, client.Config{Endpoints: []string{untrusted.URL, working.URL}})
		if err := gateway.TryWrite(t.Context(), entries(1)...); err != nil {
			t.Fatal(err)
		}
	}
}

func TestACommandThatAValidatorDoesNotKnowAsksForItsUpgrade(t *testing.T) {
	old := serve(t, reply(400, `{"reason": "malformed", "message": "the body's JSON does not fit this route: unknown field \"set_bundles\""}`))
	c, _ := connect(t, client.Config{Endpoints: []string{old.URL}})
	_, err := c.Admin(t.Context(), api.Command{SetBundles: &api.SetBundles{Name: "shop", Allowed: true}})
	if !client.HasReason(err, api.Malformed) || !strings.Contains(err.Error(), "upgrade every validator") {
		t.Errorf("the error is %v", err)
	}
}

func TestAHandshakeThatHangsSentNothingAndIsGivenUp(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0") // as a paused validator, it completes only TCP's
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	c, _ := connect(t, client.Config{Endpoints: []string{"https://" + frozen.Addr().String()}, Timeout: 200 * time.Millisecond})
	if _, err := c.Admin(t.Context(), api.Command{}); !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("the error is %v", err)
	}
	conn, err := frozen.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err = conn.SetReadDeadline(time.Now().Add(time.Minute)); err == nil {
		_, err = io.ReadAll(conn)
	}
	if err != nil {
		t.Errorf("the client kept the connection: %v", err)
	}
}

func TestReadsMoveOnFromAValidatorThatCannotServeThem(t *testing.T) {
	endpoints := []string{
		serve(t, reply(503, `{"reason": "repairing"}`)).URL,
		serve(t, reply(200, `{"records": [{"position": 2}, {"position": 4}], "next": 5, "last": 4}`)).URL,
		serve(t, reply(200, `{"records": [{"position": 2}, {"position": 3}], "next": 4, "last": 4}`)).URL,
	}
	for range 10 {
		c, _ := connect(t, client.Config{Endpoints: endpoints})
		if page, err := c.Read(t.Context(), client.Query{From: 2}); err != nil || page.Next != 4 {
			t.Fatalf("got %+v and %v", page, err)
		}
	}
}

func TestTheTokenGoesOnlyWhereItIsNeeded(t *testing.T) {
	seen := make(chan string, 2)
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		seen <- r.Header.Get("Authorization")
		reply(401, `{"reason": "unauthorized"}`)(w, r)
	})
	c, gateway := connect(t, client.Config{Endpoints: []string{server.URL}, Token: "secret"})
	if _, err := c.Status(t.Context()); !client.HasReason(err, api.Unauthorized) || <-seen != "Bearer secret" {
		t.Errorf("the status request lacked the token, or ended in %v", err)
	}
	if err := gateway.TryWrite(t.Context(), entries(1)...); err == nil || <-seen != "" {
		t.Errorf("the write carried the token, or ended in %v", err)
	}
}

func TestTheClientLinksNoServerCode(t *testing.T) {
	const module = "github.com/weirlog/weir/"
	allowed := regexp.MustCompile(`^(` + module + `(api|client|client/pace|internal/endpoint(/.*)?|internal/base/(hint|pause|protofields)|internal/network/writepb)|github.com/google/uuid|github.com/segmentio/.*|golang.org/x/sys/cpu|golang.org/x/text/(transform|unicode/norm))$`)
	dependencies := func(pkg string) []string {
		out, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", pkg).Output()
		if err != nil || len(out) == 0 {
			t.Fatalf("go list %s: %v", pkg, err)
		}
		return strings.Fields(string(out))
	}
	for _, pkg := range dependencies(".") {
		if !allowed.MatchString(pkg) {
			t.Errorf("package client depends on %s", pkg)
		}
	}
	for _, pkg := range dependencies("./grpctransport") {
		readsBatches := pkg == module+"internal/storage/record" || pkg == module+"internal/storage/packedtail"
		if strings.HasPrefix(pkg, module+"internal/") && !allowed.MatchString(pkg) && !readsBatches || strings.Contains(pkg, "raft") {
			t.Errorf("package grpctransport depends on %s", pkg)
		}
	}
}
