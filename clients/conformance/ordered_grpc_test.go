//go:build extras

package conformance

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestOrderAndOwnLookupsOverGRPC(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newGoDriver, cluster.Options{GRPC: true}, client.GenerateKey())
	s := f.open(request{GRPC: f.cluster.GRPCAddrs(), Token: "not-a-token"})
	entries := s.want(none, request{Op: opWriteOrdered, Entries: transfers(3000)}).Entries
	f.wantOrder(entries)
	f.wantRecords(s.want(none, request{Op: opLookupOwn, ID: entries[0].ID}).Records, entries[:1])
	s.want(failure(api.NotFound), request{Op: opLookupOwn, ID: client.NewID()})
}

func TestVoidsOverGRPC(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newGoDriver, cluster.Options{Validators: 1, GRPC: true}, client.GenerateKey())
	voids(f, request{GRPC: f.cluster.GRPCAddrs()})
}
