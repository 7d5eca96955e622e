package cli

import (
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestStatusOfOutboxesAndAnUpgrade(t *testing.T) {
	honest := api.OutboxTotals{Waiting: 45_000, Gateways: 300, OldestSeconds: 95, GrowthPerSecond: -500, ClearSeconds: 90}
	info := api.Info{LogID: api.LogID{1}, Validator: "old"}
	oldLeader := api.Status{
		Info: info, Ready: true, Phase: api.PhaseLeader, Format: &api.FormatStatus{Level: 2, Newest: 3, WaitsFor: []string{"old"}},
		Outboxes: &api.OutboxStatus{
			OutboxTotals: api.OutboxTotals{Waiting: 1_045_000, Gateways: 301, OldestSeconds: 95, GrowthPerSecond: 20}, WithoutLargest: honest,
			Largest: []api.GatewayOutbox{{Name: "liar\x1b", Waiting: 1e6, OldestSeconds: 1}, {Name: "shop", Waiting: 9000, OldestSeconds: 95}},
		},
	}
	info.Validator = "new"
	follower := api.Status{Info: info, Ready: true, Format: &api.FormatStatus{Level: 2, Newest: 3}}
	overview, err := newOverview([]Answer[api.Status]{{Value: oldLeader}, {Value: follower}})
	var got strings.Builder
	if err != nil || overview.Print(&got) != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		`Waiting    1,045,000 writes at 301 gateways, the oldest for 1m35s; growing by 20 a second
           most of that is liar\x1b's report; without it, 45,000 writes at 300 gateways, the oldest for 1m35s; falling by 500 a second, clear in about 1m30s
Held back  liar\x1b (1,000,000, oldest 1s), shop (9,000, oldest 1m35s)
`,
		"Format     level 2; UPGRADE INCOMPLETE: it rises to level 3 once these run the newer release and are in reach: old\nSeen from  old",
	} {
		if !strings.Contains(got.String(), want) {
			t.Errorf("got\n%s\nwant in it\n%s", &got, want)
		}
	}
}

func TestABacklogWithNoTrendIsNotCalledSteady(t *testing.T) {
	if got := describeTotals(api.OutboxTotals{Waiting: 120, Gateways: 1, OldestSeconds: 40}); got != "120 writes at 1 gateway, the oldest for 40s" {
		t.Error(got)
	}
}
