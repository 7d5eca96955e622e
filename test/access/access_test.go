//go:build extras

// Package access shows, on real processes with default settings, what a
// caller without credentials can and cannot do.
package access

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

const (
	gateway     = "shop-17"
	readToken   = "a-reader's-secret-token"
	wrongToken  = "a-mistyped-secret-token"
	secretBytes = "a transfer that strangers must not see"
)

var signer = api.NewSigner(api.Ed25519, [api.KeyBytes]byte{1})

// subject is a cluster with one gateway, one reader's token and one record.
type subject struct {
	*cluster.Cluster
	grpc weirpb.WeirClient
	// other is a second cluster, with its own log, token and certificates.
	other *cluster.Cluster
}

func TestAccess(t *testing.T) {
	s := subject{
		Cluster: clustertest.Start(t, cluster.Options{GRPC: true, LogLevel: "debug"}),
		other:   clustertest.Start(t, cluster.Options{}),
	}
	conn, err := grpc.NewClient(s.GRPCAddrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer conn.Close()
	s.grpc = weirpb.NewWeirClient(conn)

	key, hash := signer.PublicKey(), sha256.Sum256([]byte(readToken))
	_, err = s.Admin(t.Context(), api.Command{AddToken: &api.AddToken{Name: "reader", Role: api.RoleRead, SHA256: hash[:]}})
	check(t, err)
	check(t, s.AddGateways(t.Context(), []api.NewGateway{{Name: gateway, PublicKey: key[:]}}))
	if result := s.write(t, marshal(t, signed(signer, s.LogID(), 1, []byte(secretBytes)))); result.Position != 1 {
		t.Fatalf("a good write got %+v", result)
	}

	t.Run("strangers", s.strangers)
	t.Run("readers", s.readers)
	t.Run("peers", s.peers)
	t.Run("bad writes", s.badWrites)
	t.Run("nothing changed", s.nothingChanged)
	t.Run("logs", s.logs)
}

var (
	readRoutes = []string{
		"GET " + api.PathRecords, "GET " + api.PathTail, "GET " + api.PathStatus,
		"GET " + api.PathLookup + "?gateway=" + gateway + "&id=" + api.ID{1}.String(),
	}
	adminRoutes = []string{
		"POST " + api.PathAdmin, "GET " + api.PathGateways, "POST " + api.PathFetch, "POST " + api.PathLab,
		"GET /debug/pprof/", "GET /debug/pprof/heap", "GET /debug/pprof/profile?seconds=1",
	}
	revoke = `{"revoke_gateway":{"name":"` + gateway + `"}}`
)

func (s subject) strangers(t *testing.T) {
	for _, token := range []string{"", wrongToken, s.other.Token()} {
		for _, route := range append(readRoutes, adminRoutes...) {
			if code, body := s.ask(t, route, token, revoke); code != http.StatusUnauthorized {
				t.Errorf("%s: got %d %s", route, code, body)
			}
		}
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
		_, readErr := s.grpc.Read(ctx, &weirpb.ReadRequest{})
		_, lookupErr := s.grpc.Lookup(ctx, &weirpb.LookupRequest{Gateway: gateway, Id: make([]byte, 16)})
		tail, err := s.grpc.Tail(ctx, &weirpb.TailRequest{})
		check(t, err)
		_, tailErr := tail.Recv()
		for _, err := range []error{readErr, lookupErr, tailErr} {
			if status.Code(err) != codes.Unauthenticated {
				t.Errorf("over gRPC got %v", err)
			}
		}
	}
	for _, path := range []string{api.PathInfo, api.PathHealth, api.PathMetrics, "/ui/"} {
		code, body := s.ask(t, "GET "+path, "", "")
		if code != http.StatusOK || bytes.Contains(body, []byte(gateway)) || bytes.Contains(body, []byte(s.Token())) {
			t.Errorf("%s: got %d %s", path, code, body)
		}
	}
}

func (s subject) readers(t *testing.T) {
	for _, route := range adminRoutes {
		if code, body := s.ask(t, route, readToken, revoke); code != http.StatusForbidden {
			t.Errorf("%s: got %d %s", route, code, body)
		}
	}
	if code, body := s.ask(t, "POST "+api.PathLab, s.Token(), `{"disk_full":true}`); code != http.StatusNotFound {
		t.Errorf("outside a lab, even an admin should find no fault hook, but got %d %s", code, body)
	}
	if code, body := s.ask(t, "GET /debug/pprof/profile?seconds=1", s.Token(), ""); code != http.StatusOK || len(body) == 0 {
		t.Errorf("an admin's profile got %d %s", code, body)
	}
}

func (s subject) peers(t *testing.T) {
	own, err := config.Load(s.ConfigPath(0))
	check(t, err)
	foreign, err := config.Load(s.other.ConfigPath(1)) // it has the name of one of our validators
	check(t, err)
	namesake, err := tls.LoadX509KeyPair(foreign.PeerTLS.Cert, foreign.PeerTLS.Key)
	check(t, err)

	for name, certificate := range map[string]*tls.Certificate{"no certificate": {}, "another cluster's": &namesake} {
		conn, err := tls.Dial("tcp", own.Listen.Peer, &tls.Config{
			InsecureSkipVerify:   true, // it is the server's check that is under test
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
		})
		if err == nil {
			// In TLS 1.3 a client learns that it was turned away when it first reads.
			check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
			_, err = conn.Read(make([]byte, 1))
			conn.Close()
		}
		if text := fmt.Sprint(err); !strings.Contains(text, "remote error") || !strings.Contains(text, "certificate") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func (s subject) badWrites(t *testing.T) {
	good := func(change func(*api.Write)) api.Write {
		w := signed(signer, s.LogID(), 2, []byte("transfer"))
		change(&w)
		return w
	}
	for name, c := range map[string]struct {
		write  api.Write
		reason api.Reason
		field  string
	}{
		"for another log":    {signed(signer, s.other.LogID(), 2, []byte("transfer")), api.BadSignature, "signature"},
		"with another key":   {signed(api.NewSigner(api.Ed25519, [32]byte{2}), s.LogID(), 2, nil), api.BadSignature, "signature"},
		"synthetic":          {signed(api.NewSigner(api.Synthetic, signer.PublicKey()), s.LogID(), 2, nil), api.BadSignature, "signature"},
		"changed payload":    {good(func(w *api.Write) { w.Payload = []byte("Transfer") }), api.BadSignature, "signature"},
		"changed ID":         {good(func(w *api.Write) { w.ID[15]++ }), api.BadSignature, "signature"},
		"unsigned":           {good(func(w *api.Write) { w.Signature = []byte{} }), api.BadSignature, "signature"},
		"unknown gateway":    {good(func(w *api.Write) { w.Gateway = "nobody" }), api.UnknownGateway, "gateway"},
		"ill-named gateway":  {good(func(w *api.Write) { w.Gateway = "shop 17\n" }), api.Malformed, "gateway"},
		"unknown key":        {good(func(w *api.Write) { w.KeyVersion = 9 }), api.UnknownKey, "key_version"},
		"zero ID":            {signed(signer, s.LogID(), 0, nil), api.Malformed, "id"},
		"oversized":          {signed(signer, s.LogID(), 2, make([]byte, api.MaxPayloadBytes+1)), api.TooLarge, "payload"},
		"another write's ID": {signed(signer, s.LogID(), 1, []byte("transfer")), api.Conflict, "id"},
	} {
		overGRPC := settle(t, func() api.Result {
			response, err := s.grpc.Write(t.Context(), weirpb.FromWrites(0, []api.Write{c.write}))
			check(t, err)
			return response.APIResults()[0]
		})
		for _, got := range []api.Result{s.write(t, marshal(t, c.write)), overGRPC} {
			if got.Outcome != api.Invalid || got.Reason != c.reason || got.Field != c.field || got.Message == "" {
				t.Errorf("%s: got %+v, want %s in %s", name, got, c.reason, c.field)
			}
		}
	}

	text := marshal(t, good(func(*api.Write) {}))
	for body, want := range map[string]api.Reason{
		text[:len(text)-1]: api.Malformed,
		strings.Replace(text, "{", `{"amount":5,`, 1):   api.Malformed,
		text + strings.Repeat(" ", api.MaxRequestBytes): api.TooLarge,
	} {
		if got := s.write(t, body); got.Outcome != api.Invalid || got.Reason != want || got.Message == "" {
			t.Errorf("%.60s: got %+v", body, got)
		}
	}
}

func (s subject) nothingChanged(t *testing.T) {
	// The gateway is not revoked, and no bad write took its ID or a position.
	if result := s.write(t, marshal(t, signed(signer, s.LogID(), 2, []byte("second")))); result.Position != 2 {
		t.Fatalf("a good write got %+v", result)
	}
	_, body := s.ask(t, "GET "+api.PathRecords+"?min_position=2", readToken, "")
	var page api.Page
	check(t, json.Unmarshal(body, &page))
	if page.Last != 2 || string(page.Records[0].Payload) != secretBytes {
		t.Errorf("the log is %s", body)
	}
}

func (s subject) logs(t *testing.T) {
	check(t, s.Shutdown(t.Context()))
	for i := range s.Size() {
		log, err := os.ReadFile(s.LogPath(i))
		if err != nil || len(log) == 0 {
			t.Fatalf("no log: %v", err)
		}
		for _, secret := range []string{s.Token(), s.other.Token(), readToken, wrongToken, secretBytes} {
			if bytes.Contains(log, []byte(secret)) {
				t.Errorf("%s logged %q", s.Name(i), secret)
			}
		}
	}
}

func signed(by api.Signer, log api.LogID, id byte, payload []byte) api.Write {
	w := api.Write{Gateway: gateway, ID: api.ID{id}, Payload: payload}
	signature := by.Sign(api.AppendSigned(nil, log, w.Gateway, w.ID, w.Payload))
	w.Signature = signature[:]
	return w
}

// ask sends a route, such as "GET /healthz", to the first validator.
func (s subject) ask(t *testing.T, route, token, body string) (code int, answer []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(ctx, method, s.URL(0)+path, strings.NewReader(body))
	check(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	check(t, err)
	return response.StatusCode, answer
}

func (s subject) write(t *testing.T, body string) api.Result {
	t.Helper()
	return settle(t, func() (result api.Result) {
		_, answer := s.ask(t, "POST "+api.PathWrite, "", body)
		check(t, json.Unmarshal(answer, &result))
		return result
	})
}

// settle retries as a gateway does, until the outcome is final.
func settle(t *testing.T, attempt func() api.Result) api.Result {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; {
		result := attempt()
		if result.Outcome == api.Committed || result.Outcome == api.Invalid {
			return result
		}
		if time.Now().After(deadline) {
			t.Fatalf("the write is still %+v", result)
		}
		time.Sleep(time.Duration(result.RetryAfterMS) * time.Millisecond)
	}
}

func marshal(t *testing.T, value any) string {
	t.Helper()
	text, err := json.Marshal(value)
	check(t, err)
	return string(text)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
