package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestStatusInARush(t *testing.T) {
	view := func(name string, phase api.Phase, refused ...api.RefusedGateway) Answer[api.Status] {
		return Answer[api.Status]{Value: api.Status{
			Info:  api.Info{LogID: api.LogID{1}, Epoch: 1, Signatures: api.Ed25519, Validator: name, Version: "v1.0.0"},
			Phase: phase, Ready: true, Term: 4, FirstPosition: 1, LastPosition: 9000, Gateways: 35_000,
			Bound: api.Bound{MaxBacklog: 100_000, MaxBacklogBytes: 128 << 20},
			Flow: api.FlowStatus{
				OverCapacity: true, WindowBytes: 512 << 10, FairBytesPerSecond: 1126,
				CommitsPerSecond: 40_120, CommitDelayMS: 21.5, CapacityUsed: 0.98, Limit: api.LimitDisks, Backlog: 1800, BacklogBytes: 450 << 10,
			},
			Ingress: api.IngressStatus{MostRefused: refused},
			Storage: api.StorageStatus{LogBytes: 3 << 30, FreeBytes: 200 << 30},
			Validators: []api.PeerStatus{
				{Name: "v1", Address: "a:7403", Reachable: true, Phase: api.PhaseFollower, Lag: 52_000, SyncDelayMS: 310, RoundTripMS: 0.3, Why: "its disk is slow", CatchUpPerSecond: 40_700, CatchUpSeconds: 90},
				{Name: "v2", Address: "b:7403", Reachable: true, Phase: api.PhaseLeader, Current: true, SyncDelayMS: 20},
				{Name: "v3", Address: "c:7403", Why: "no link\x1b[2J"},
			},
		}}
	}
	follower := view("v1", api.PhaseFollower, api.RefusedGateway{Name: "small", PerSecond: 50}, api.RefusedGateway{Name: "big", PerSecond: 40})
	follower.Value.Version = "v0.9.0"
	overview, err := newOverview([]Answer[api.Status]{
		follower, follower, // as through two proxies
		view("v2", api.PhaseLeader, api.RefusedGateway{Name: "big", PerSecond: 1200}, api.RefusedGateway{Name: "paced", PerSecond: 1}),
		{Endpoint: "http://c:7401", Err: errors.New("cannot connect to http://c:7401")},
	})
	var got strings.Builder
	if err != nil || overview.Print(&got) != nil {
		t.Fatal(err)
	}
	const want = `State      OVER CAPACITY: gateways above their share are refused, and told when to return
Commits    40,120 a second, each taking 21.5 ms
Capacity   98% in use; the limit is the disks
Limit now  512 KiB in flight; 1.1 KiB a second for a gateway of weight 1
Backlog    1,800 of at most 100,000 writes, 450 KiB of at most 128 MiB
Refused    big (1,240/s), small (50/s)
Records    positions 1 to 9000; 35,000 gateways
Disk       3.0 GiB of log, 200 GiB free; every record is kept
Log        01000000-0000-0000-0000-000000000000, epoch 1, term 4, ed25519 signatures
Seen from  v2, running v1.0.0
No answer  cannot connect to http://c:7401

VALIDATOR  ADDRESS  ROLE         BEHIND  SYNC      ROUND TRIP  VERSION  HEALTH
v1         a:7403   follower     52,000  310.0 ms  0.3 ms      v0.9.0   its disk is slow; 40,700 writes a second, about 1m30s left
v2         b:7403   leader       0       20.0 ms   0.0 ms      v1.0.0   current
v3         c:7403   unreachable  -       -         -           -        no link\x1b[2J
`
	if got.String() != want {
		t.Errorf("got\n%s\nwant\n%s", &got, want)
	}
}

func TestStatusAfterAManualTrim(t *testing.T) {
	overview := Overview{Status: api.Status{Info: api.Info{LogID: api.LogID{1}}, FirstPosition: 601, LastPosition: 1000}}
	var got strings.Builder
	if err := overview.Print(&got); err != nil || !strings.Contains(got.String(), "free; records before position 601 have been trimmed") {
		t.Errorf("got %v and\n%s", err, &got)
	}
}

func TestStatusSaysThatItsSettingsAreUnconfirmed(t *testing.T) {
	overview := Overview{Status: api.Status{Info: api.Info{LogID: api.LogID{1}}, Unconfirmed: true}}
	var got strings.Builder
	if err := overview.Print(&got); err != nil || !strings.Contains(got.String(), "unconfirmed") {
		t.Errorf("got %v and\n%s", err, &got)
	}
}

func TestStatusWhileNothingCommits(t *testing.T) {
	overview := Overview{Status: api.Status{Info: api.Info{LogID: api.LogID{1}}, Ready: true, Flow: api.FlowStatus{StalledSeconds: 40, OverCapacity: true}}}
	if got := overview.state(); !strings.HasPrefix(got, "NOT TAKING WRITES: nothing has committed for 40 s") {
		t.Errorf("got %q", got)
	}
}
