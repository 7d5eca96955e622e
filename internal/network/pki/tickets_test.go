package pki

import (
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"
)

// firstSession keeps only the session of a full handshake, as nginx does, and counts the tickets that would end it.
type firstSession struct {
	session      *tls.ClientSessionState
	replacements int
}

func (c *firstSession) Get(string) (*tls.ClientSessionState, bool) {
	return c.session, c.session != nil
}

func (c *firstSession) Put(_ string, session *tls.ClientSessionState) {
	if c.session == nil {
		c.session = session
	} else if ticket, _, _ := session.ResumptionState(); len(ticket) > 0 {
		c.replacements++
	}
}

func TestAProxyCanResumeOneSessionAgainAndAgain(t *testing.T) {
	dir, pair := t.TempDir(), must(must(NewAuthority()).IssueServer("v1", []string{"localhost"}, time.Hour))
	server := must(ServerConfig(put(t, filepath.Join(dir, "cert"), pair.Cert), put(t, filepath.Join(dir, "key"), pair.Key)))
	for version, replacements := range map[uint16]int{tls.VersionTLS12: 0, tls.VersionTLS13: 3} {
		cache, server := new(firstSession), server.Clone() // as gRPC does
		for i := range 4 {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				_, _ = tls.Server(far, server).Write([]byte("hello"))
			}()
			conn := tls.Client(near, &tls.Config{InsecureSkipVerify: true, MaxVersion: version, ClientSessionCache: cache})
			if text, _ := io.ReadAll(conn); string(text) != "hello" || conn.ConnectionState().DidResume != (i > 0) {
				t.Fatalf("%s, connection %d: read %q, resumed: %v", tls.VersionName(version), i, text, conn.ConnectionState().DidResume)
			}
		}
		if cache.replacements != replacements {
			t.Errorf("%s: %d tickets replaced the first, want %d", tls.VersionName(version), cache.replacements, replacements)
		}
	}
}
