//go:build extras

package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

// checkTail follows the log from after a cursor through the history's end.
func (s *site) checkTail(c *client.Client, query client.Query, h history) {
	s.t.Helper()
	next := max(query.From, query.Cursor.Position+1)
	for page, err := range c.Follow(s.context(), query) {
		s.must(err)
		for _, r := range page.Records {
			if want := h[next-1]; r.Position != next || r.ID != want.ID || string(r.Payload) != string(want.Payload) || r.Gateway != s.key.Gateway {
				s.t.Fatalf("for position %d, got %+v", next, r)
			}
			next++
		}
		if next > uint64(len(h)) {
			return
		}
	}
}

func TestReadsGoOnBelowTheTrimPointAndAcrossARestore(t *testing.T) {
	t.Parallel()
	s, vault := start(t, cluster.Options{Validators: 1, GRPC: true}), filepath.Join(t.TempDir(), "vault")
	s.must(os.Mkdir(vault, 0o700))
	identity, recipient := s.newArchiveKey()
	s.weir("archive", "set", "file://"+vault, "--recipient", recipient)
	h := s.extend(nil, 300, client.NewID)
	early := s.awaitArchived().Manifest
	h = s.extend(h, 300, client.NewID)
	s.awaitArchived()
	s.trim(500, 0)
	s.refused("no archive_identity", "read", "--from", "1")

	s.must(s.Stop(s.context(), 0))
	s.SetArchiveIdentity(identity)
	s.must(s.Restart(0))
	s.awaitVoters(0)
	overGRPC := s.config()
	transports, err := grpctransport.DialPlain(s.GRPCAddrs(), s.Token())
	s.must(err)
	overGRPC.Transports = transports
	clients := []*client.Client{s.client(), s.connect(overGRPC)}
	check := func() {
		t.Helper()
		for _, c := range clients {
			s.checkTail(c, client.Query{From: 1}, h)
			s.checkTail(c, client.Query{Cursor: api.Cursor{Log: s.LogID(), Epoch: 1, Position: 7}, Filter: api.Filter{Gateway: "shop"}}, h)
			if found, err := c.Lookup(s.context(), "shop", h[310].ID); err != nil || found.Position != 311 || string(found.Payload) != string(h[310].Payload) {
				t.Fatalf("the lookup of a forgotten ID gave %+v, %v", found, err)
			}
		}
		for flags, want := range map[string]int{"--from 1": len(h), "--since 2001-01-01": len(h), "--last 400": 400, "--last 9999": len(h), "--until 2001-01-01": 0} {
			if got := strings.Count(s.weir(strings.Fields("read "+flags)...), "\n"); got != want {
				t.Fatalf("weir read %s gave %d records, not %d", flags, got, want)
			}
		}
	}
	check()

	undone := h[310]
	s.restore("file://"+vault, s.ledger, "--identity", identity, "--manifest", early)
	h = s.extend(h[:300:300], 400, client.NewID)
	s.awaitArchived()
	s.trim(600, 0)
	check()
	_, err = s.client().Lookup(s.context(), "shop", undone.ID)
	s.failsWith(api.NotFound, err)
	if _, code := s.run("read", "--cursor", fmt.Sprint(api.Cursor{Log: s.LogID(), Epoch: 1, Position: 301})); code != cli.ExitRecovered {
		t.Fatalf("a cursor among the undone records gave the exit code %d", code)
	}

	// A bucket that is away is no trim, and stops no live reader.
	s.must(s.Stop(s.context(), 0))
	s.must(os.Rename(vault, vault+"-away"))
	s.must(s.Restart(0))
	s.awaitVoters(0)
	s.refused("cannot read that part of the archive", "read", "--from", "1", "--timeout", "1s")
	s.weir("read", "--last", "5")
}
