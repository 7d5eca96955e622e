//go:build extras

package conformance

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

const (
	gatewayName = "shop-17"
	// patience only keeps a broken client from hanging the test.
	patience = time.Minute
)

func runCases(t *testing.T, newDriver func(*testing.T) driver) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			c.run(newFixture(t, newDriver, c.cluster, client.GenerateKey()))
		})
	}
}

func newFixture(t *testing.T, newDriver func(*testing.T) driver, options cluster.Options, key client.Key) *fixture {
	key.Gateway = gatewayName
	f := &fixture{T: t, newDriver: newDriver, cluster: clustertest.Start(t, options), key: key}
	must(t, f.cluster.AddGateways(t.Context(), []api.NewGateway{{Name: gatewayName, PublicKey: key.PublicKey()}}))
	return f
}

// fixture is a cluster with one gateway registered, and a way to make clients.
type fixture struct {
	*testing.T
	newDriver func(*testing.T) driver
	cluster   *cluster.Cluster
	key       client.Key
}

// command returns once every validator has applied it. Until then one may rightly refuse a try as catching_up.
func (f *fixture) command(command api.Command) api.CommandResult {
	result, err := f.cluster.Admin(f.Context(), command)
	must(f.T, err)
	must(f.T, f.cluster.AwaitGateway(f.Context(), gatewayName))
	return result
}

// session is one client.
type session struct {
	f      *fixture
	driver driver
}

// open makes a client. By default it has every endpoint, the token and the key.
func (f *fixture) open(r request) session {
	f.Helper()
	if r.Endpoints == nil {
		r.Endpoints = f.cluster.URLs()
	}
	if r.KeyFile == "" {
		r.KeyFile = f.save(f.key)
	}
	r.Op, r.Token, r.LogID = opOpen, cmp.Or(r.Token, f.cluster.Token()), cmp.Or(r.LogID, f.cluster.LogID())
	s := session{f, f.newDriver(f.T)}
	s.want(none, r)
	return s
}

func (f *fixture) save(key client.Key) string {
	path := filepath.Join(f.TempDir(), "gateway.key")
	must(f.T, client.SaveKey(path, key))
	return path
}

// want makes a call, and checks how it ends.
func (s session) want(failure failure, r request) response {
	s.f.Helper()
	return s.start(r)(failure)
}

// start begins a call, and returns what waits for it and checks how it ends.
func (s session) start(r request) func(failure) response {
	r.DeadlineMS = cmp.Or(r.DeadlineMS, patience.Milliseconds())
	done := make(chan response, 1)
	go func() { done <- s.driver(r) }()
	return func(want failure) response {
		s.f.Helper()
		got := <-done
		if got.Failure != want {
			s.f.Fatalf("%s ended with %q (%s), want %q", r.Op, got.Failure, got.Message, want)
		}
		return got
	}
}

// write commits entries and returns them with their IDs and results.
func (s session) write(entries ...entry) []entry {
	s.f.Helper()
	return s.want(none, request{Op: opWrite, Entries: entries}).Entries
}

func transfers(n int) []entry {
	entries := make([]entry, n)
	for i := range entries {
		entries[i].Payload = fmt.Appendf(nil, "transfer %d", i)
	}
	return entries
}

func (f *fixture) wantResult(e entry, outcome api.Outcome, reason api.Reason) {
	f.Helper()
	if e.Result.Outcome != outcome || e.Result.Reason != reason {
		f.Fatalf("got %+v, want %s %s", e.Result, outcome, reason)
	}
}

// wantRecords checks that records are the log from its start, and hold just
// these entries, each at the position that its client reported.
func (f *fixture) wantRecords(records []api.Record, entries []entry) {
	f.Helper()
	if len(records) != len(entries) {
		f.Fatalf("%d records for %d writes", len(records), len(entries))
	}
	for _, e := range entries {
		at := e.Result.Position
		if e.Result.Outcome != api.Committed || e.InDoubt || at < 1 || at > uint64(len(records)) {
			f.Fatalf("write %s ended as %+v, in doubt: %v", e.ID, e.Result, e.InDoubt)
		}
		if r := records[at-1]; r.Position != at || r.Gateway != gatewayName || r.ID != e.ID || !bytes.Equal(r.Payload, e.Payload) || r.Void != e.Voided {
			f.Fatalf("write %s was told position %d, but record %d of the read is %s at %d", e.ID, at, at, r.ID, r.Position)
		}
	}
}

// wantLog is wantRecords for the whole log, as a new client reads it.
func (f *fixture) wantLog(entries []entry) []api.Record {
	f.Helper()
	reader := f.open(request{})
	var records []api.Record
	for page := (response{Next: 1, Last: 1}); page.Next <= page.Last; {
		page = reader.want(none, request{Op: opRead, Cursor: page.Cursor, Limit: 700})
		records = append(records, page.Records...)
	}
	f.wantRecords(records, entries)
	return records
}

func (f *fixture) leader() int {
	f.Helper()
	leader, err := f.cluster.Leader(f.Context())
	must(f.T, err)
	return leader
}

func (f *fixture) await(what string, happened func() bool) {
	f.Helper()
	for deadline := time.Now().Add(patience); !happened(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("gave up waiting until %s", what)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
