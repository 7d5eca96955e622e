//go:build extras

package formats

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/protocol/state"
)

// The sample "deadlines" is the history of a gateway with a deadline, a spelling and two floors, which are a day apart.
const deadlinesSample = "deadlines"

var expiredAt = [...]time.Time{createdAt(0), createdAt(24 * 60)}

func writeDeadlines(t *testing.T, set string) {
	c, ctx := start(t), t.Context()
	save := beginHistory(t, c)
	must(t, c.AddGateways(ctx, []api.NewGateway{{Name: "shop", PublicKey: keyAt(1).PublicKey()}}))
	weir(t, "gateway", "deadline", "shop", "10s", "--profile", c.ProfilePath())
	weir(t, "gateway", "spelling", "shop", "capital-uuids", "--profile", c.ProfilePath())
	g := gatewayOf(t, connect(t, c, 0), keyAt(1))
	for _, created := range expiredAt {
		id, err := api.DeriveID("order", created)
		must(t, err)
		if err := g.Write(ctx, &client.Entry{ID: id}); !client.HasReason(err, api.Expired) {
			t.Fatalf("a payment of %s got %v", created, err)
		}
	}
	save(filepath.Join(set, deadlinesSample), 0)
}

func TestSamplesKeepADeadlineItsFloorsAndASpelling(t *testing.T) {
	for _, set := range setsWith(t, deadlinesSample) {
		for _, end := range endsOfHistory(t, set, deadlinesSample) {
			checkDeadlines(t, end)
		}
	}
}

func checkDeadlines(t *testing.T, s *state.State) {
	t.Helper()
	kept := s.Deadlines().Of(1)
	floors := state.Floors(kept.GetFloors())
	if kept.GetMillis() != 10_000 || floors.Cover(createdAt(12*60).UnixMilli()) ||
		slices.ContainsFunc(expiredAt[:], func(at time.Time) bool { return !floors.Cover(at.UnixMilli()) }) {
		t.Errorf("the gateway has %v", kept)
	}
	if shop := s.Gateways.ByNumber(1); shop.Spelling != api.CapitalUUIDs.Stated() || shop.SpelledAt == 0 {
		t.Errorf("the gateway is %+v", shop)
	}
}
