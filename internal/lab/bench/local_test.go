//go:build extras

package bench_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/bench"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/load"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

func TestFaultsOnRealProcesses(t *testing.T) {
	o := options(t, `
name: faults
cluster: {validators: 3, disk: {sync: 1ms, mib_per_s: 1}}
proxies: 2
readers: 2
gateways: [{count: 50, zipf: 0.9, read_back: 0.05, conflicts: 0.01, resend: {fraction: 0.05, after: 1s}}]
phases: [{name: load, for: 4s, rate: 300}, {name: after, for: 5m, rate: 10, until_settled: true}]
faults:
  - {at: 500ms, do: kill_proxy, proxies: [0], for: 500ms}
  - {at: 1s, do: power_loss, nodes: [leader], for: 500ms}
  - {at: 5s, do: pause, nodes: [follower]}
`, nil)
	o.Cluster.Binary = clustertest.Binary(t)
	r := run(t, o)
	wantClean(t, r)
	if len(r.Faults) != 3 || r.LeaderChanges == 0 || r.Settle == nil || r.CurrentVoters != 3 || r.PeakRSSMiB == nil {
		t.Errorf("faults %+v, settled in %v, cluster %+v", r.Faults, r.Settle, r.Cluster)
	}
	// Random payloads of 160 bytes and their signatures cannot shrink, and so few writes share little framing.
	if load := r.Phases["load"]; load.OfDisk == nil || *load.BytesPerRecord < 224 || *load.BytesPerRecord > 450 {
		t.Errorf("stored %+v", load.Stored)
	}
	if left, err := os.ReadDir(o.Cluster.Dir); err != nil || len(left) > 0 {
		t.Errorf("left behind %v, %v", left, err)
	}
}

func TestPartsWithNoReaderHaveTheirBytesChecked(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Validators: 3, Lab: true, GRPC: true})
	r := runParts(t, `
name: parts
cluster: {regions: {home: 3}}
interface: grpc
readers: 1
gateways: [{count: 5, outboxes: 3, batch: 20, payload: json, timeout: 1m}]
phases: [{name: load, for: 2s, rate: 3000}]
`, &bench.Remote{Config: client.Config{Endpoints: c.URLs(), Token: c.Token(), LogID: c.LogID()}, GRPC: c.GRPCAddrs(), Part: load.Whole})
	if slices.ContainsFunc(r.Notes, func(note string) bool {
		return strings.Contains(note, "checked their bytes") || strings.Contains(note, "compared")
	}) {
		t.Errorf("notes: %q", r.Notes)
	}
}

func TestABusyHostAndASlowDiskShowInTheReport(t *testing.T) {
	o := options(t, `
name: busy
cluster: {validators: 3, disk: {sync: 1ms, mib_per_s: 0.25}}
gateways: [{count: 50, ids: derived, retry: none, timeout: 1m}]
phases: [{name: light, for: 3s, rate: 50}, {name: rush, for: 4s, rate: 3000}]
faults: [{at: 0s, do: withhold, nodes: [follower], part: 0.25, pauses: [2ms, 20ms]}]
`, nil)
	o.Cluster.Binary = clustertest.Binary(t)
	r := run(t, o)
	wantClean(t, r)
	waits := r.Phases["rush"].Waits
	if r.Faults[0].Withheld == 0 || waits == nil || len(waits.Validators) != 3 || waits.Limit == "" {
		t.Fatalf("the fault was %+v, and the waits %+v", r.Faults[0], waits)
	}
	if syncing := waits.Stages[len(waits.Stages)-1]; syncing.MeanMS < 1 {
		t.Errorf("the disks took less than their syncs: %+v", syncing)
	}
}

func TestOwnTailsOutlastTheirReplica(t *testing.T) {
	o := options(t, `
name: own
cluster: {validators: 1, replicas: 2}
gateways: [{count: 40, zipf: 0.9, batch: 10, timeout: 1m, own_tails: 20}]
phases: [{name: load, for: 3s, rate: 1000}, {name: after, for: 5m, rate: 10, until_settled: true}]
faults: [{at: 1s, do: kill, nodes: [2], for: 500ms}]
`, nil)
	o.Cluster.Binary = clustertest.Binary(t)
	r := run(t, o)
	if wantClean(t, r); r.OwnTailDelayP99 == nil {
		t.Error("no own tail got a record")
	}
}
