//go:build extras

package bench_test

import (
	"slices"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestRegionsOnRealProcesses(t *testing.T) {
	o := options(t, `
name: regions
cluster:
  signatures: ed25519
  regions: {home: 1, near: 1, far: 1}
  region_round_trips: {home-near: 10ms, home-far: 60ms, near-far: 60ms}
  region_mbit_per_s: 2
edges: 3
interface: grpc
gateways:
  - {name: wallets, outboxes: 6, ordered: true, batch: 50, weight: 5, lookups_per_s: 20, resend: {fraction: 0.05, after: 1s}}
  - {name: shops, count: 30, through: edges, retry: none, region: home}
  - {name: flood, count: 30, payload_bytes: 2000, retry: none, region: home, share: 0}
phases:
  - {name: calm, for: 2s, rate: 200}
  - {name: failing, for: 4s, rate: 200}
  - {name: lost, for: 3s, rate: 200}
  - {name: back, for: 5m, rate: 200, until_settled: true}
  - {name: flood, for: 4s, rate: 1000, shares: {flood: 8}}
faults: [{at: 2s, do: pause, region: leader, for: 7s}]
`, nil)
	o.Cluster.Binary = clustertest.Binary(t)
	r := run(t, o)
	wantClean(t, r)
	// A far write goes to the leader and back, and waits there for the near validator.
	if far := r.Phases["calm"].Regions["far"]; far.AckP50 == nil || *far.AckP50 < 70 || r.Lookups == 0 {
		t.Errorf("%d lookups, and the far region got %+v", r.Lookups, far)
	}
	if shops := r.Phases["lost"].Groups["shops"]; !slices.Equal(r.Faults[0].Targets, []string{"v1"}) || shops.Goodput == 0 || *shops.AckP50 < 70 {
		t.Errorf("after %v, the first region's shops got %+v", r.Faults[0], shops)
	}
	// The cap carries 125 of the flood's writes a second.
	flooded := r.Phases["flood"].Groups["flood"].Goodput
	if least := 224*r.Acknowledged + int64(2000*flooded); flooded == 0 || flooded > 130 || r.CrossRegionBytes == nil || *r.CrossRegionBytes < least {
		t.Errorf("the flood got %v a second, and %+v crossed", flooded, r.Cluster)
	}
}
