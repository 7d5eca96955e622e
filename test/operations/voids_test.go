//go:build extras

package operations

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestAVoidHoldsItsIDThroughTrimsRejoinsAndRestores(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{GRPC: true, Retention: api.Retention{RememberIDSeconds: new(int64(api.RememberIDs.Seconds()))}})
	// The write that was paid has an empty payload, so only the mark tells it from a void.
	ids := map[bool]api.ID{true: datedID(0), false: datedID(0)}
	positions := map[bool]uint64{true: 1, false: 2}
	s.must(s.gateway(s.key).WriteOrdered(s.context(), &client.Entry{ID: ids[true], Void: true}, &client.Entry{ID: ids[false]}))

	check := func(when string, trimmed bool) {
		t.Helper()
		transports, err := grpctransport.DialPlain(s.GRPCAddrs(), s.Token())
		s.must(err)
		overGRPC := s.config()
		overGRPC.Endpoints, overGRPC.Transports = nil, transports
		for _, c := range []*client.Client{s.client(), s.connect(overGRPC)} {
			info, err := c.Info(s.context())
			s.must(err)
			c.AcceptEpoch(info.Epoch)
			g, err := c.Gateway(s.key)
			s.must(err)
			for void, id := range ids {
				same, other := &client.Entry{ID: id, Void: void}, &client.Entry{ID: id, Void: !void}
				if s.must(g.Write(s.context(), same)); !same.Result.Duplicate || same.Result.Position != positions[void] {
					t.Errorf("%s, a repeat with void %v got %+v", when, void, same.Result)
				}
				err := g.Write(s.context(), other)
				if r := other.Result; !client.HasReason(err, api.Conflict) || r.Position != positions[void] || r.Void != void {
					t.Errorf("%s, the rival of a write with void %v got %+v", when, void, r)
				}
				if r, err := g.Lookup(s.context(), id); err != nil || r.Void != void || r.Trimmed != trimmed {
					t.Errorf("%s, the lookup of a write with void %v got %+v, %v", when, void, r, err)
				}
			}
			if !trimmed {
				page, err := c.Read(s.context(), client.Query{Limit: 2})
				if s.must(err); !page.Records[0].Void || page.Records[1].Void {
					t.Errorf("%s, the log starts with %+v", when, page.Records)
				}
			}
		}
	}
	check("at first", false)

	dir := filepath.Join(t.TempDir(), "backup")
	s.must(s.gateway(s.key).Write(s.context(), s.newEntries(2000)...))
	s.backUp(dir)
	s.weir("verify", dir)
	if output := s.weir("read", "--backup", dir, "--limit", "2", "--json"); strings.Count(output, `"void":true`) != 1 {
		t.Errorf("the backup starts with %s", output)
	}
	s.weir("trim", "--through", "2002", "--yes")
	wiped := (s.leader() + 1) % 3
	s.must(s.Wipe(wiped))
	s.must(s.Restart(wiped))
	s.awaitVoters(0, 1, 2)
	s.weir("leader", "move", s.Name(wiped))
	s.await(wiped, "the leadership", func(status api.Status) bool { return status.Phase == api.PhaseLeader })
	check("under a leader that has only their IDs", true)

	s.restore(dir, s.ledger, "--all-history")
	check("after a restore", false)
}
