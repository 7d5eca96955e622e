//go:build extras

package access

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

func TestAPassOpensOneGatewaysRecordsForAsLongAsItsKeyLives(t *testing.T) {
	c, ctx := clustertest.Start(t, cluster.Options{Validators: 1, GRPC: true}), t.Context()
	weir, err := client.New(client.Config{LogID: c.LogID(), Endpoints: c.URLs(), Timeout: time.Minute})
	check(t, err)
	defer weir.Close()
	// Two gateways have one key, so that only the signed name tells their passes apart.
	key, own := client.GenerateKey(), 0
	var shop *client.Gateway
	for _, key.Gateway = range []string{"rival", "shop"} {
		check(t, c.AddGateways(ctx, []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}))
		shop, err = weir.Gateway(key)
		check(t, err)
		entries := make([]*client.Entry, 2000) // enough that a token's tail would get stored batches
		for i := range entries {
			entries[i] = &client.Entry{ID: client.NewID(), Payload: []byte(key.Gateway)}
		}
		check(t, shop.Write(ctx, entries...))
		own = len(entries)
	}

	soon := time.Now().Add(30 * time.Minute)
	pass, newer, unknown := key.Pass(c.LogID(), soon), key, key
	newer.Version, unknown.Gateway = 2, "shap"
	longer, err := api.ParsePass(pass)
	check(t, err)
	longer.Expires++
	for bearer, want := range map[string]api.Reason{
		strings.TrimSuffix(pass, "shop") + "rival": api.BadSignature,
		key.Pass(api.LogID{1}, soon):               api.BadSignature,
		longer.Bearer():                            api.BadSignature,
		newer.Pass(c.LogID(), soon):                api.UnknownKey,
		unknown.Pass(c.LogID(), soon):              api.UnknownGateway,
		key.Pass(c.LogID(), soon.Add(time.Hour)):   api.Unauthorized,
		key.Pass(c.LogID(), soon.Add(-time.Hour)):  api.Unauthorized,
	} {
		validators, err := endpoint.New(c.URLs(), endpoint.Options{Token: bearer})
		check(t, err)
		if _, err := validators[0].Call(ctx, api.PathRecords, nil, new(api.Page)); !client.HasReason(err, want) {
			t.Errorf("%s got %v, want %s", bearer, err, want)
		}
		check(t, validators[0].Close())
	}

	conn, err := grpc.NewClient(c.GRPCAddrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer conn.Close()
	calls, showing := weirpb.NewWeirClient(conn), metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+pass)
	if _, err := calls.Lookup(showing, &weirpb.LookupRequest{Gateway: "rival"}); !client.HasReason(weirpb.APIError(err), api.Unauthorized) {
		t.Errorf("a lookup under the pass got %v", err)
	}
	pages, err := calls.TailFiltered(showing, &weirpb.FilteredTailRequest{PackedLevel: packedtail.Level, PackedPicks: true})
	check(t, err)
	for own > 0 {
		page, err := pages.Recv()
		check(t, err)
		for _, r := range page.GetRecords() {
			if own--; r.GetGateway() != "shop" {
				t.Fatalf("the tail got %v", r)
			}
		}
		if len(page.GetPacked()) > 0 {
			t.Fatal("the tail got a stored batch, which may hold anybody's records")
		}
	}

	// On a slow machine a short pass may run out before its tail begins, which is another error.
	var ended error
	for life := 2 * time.Second; !client.HasReason(ended, api.TimedOut); life *= 2 {
		brief, err := calls.TailFiltered(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+key.Pass(c.LogID(), time.Now().Add(life))), &weirpb.FilteredTailRequest{})
		for err == nil {
			_, err = brief.Recv()
		}
		if ended = weirpb.APIError(err); !client.HasReason(ended, api.TimedOut) && !client.HasReason(ended, api.Unauthorized) {
			t.Fatalf("a tail whose pass ran out ended with %v", ended)
		}
	}
	if answer, _ := errors.AsType[*api.Error](ended); answer.Field != api.FieldPass {
		t.Errorf("a client cannot tell %+v from its validator's failure", *answer)
	}

	_, err = c.Admin(ctx, api.Command{RevokeGateway: &api.Named{Name: "shop"}})
	check(t, err)
	for err == nil {
		_, err = pages.Recv()
	}
	if _, again := shop.Read(ctx, client.Query{}); !client.HasReason(weirpb.APIError(err), api.RetiredKey) || !client.HasReason(again, api.RetiredKey) {
		t.Errorf("after the revocation the tail ended with %v, and a page with %v", err, again)
	}
}
