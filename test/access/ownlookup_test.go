//go:build extras

package access

import (
	"bytes"
	"errors"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestAProofOpensOneWriteForAsLongAsItsKeyLives(t *testing.T) {
	c, ctx := clustertest.Start(t, cluster.Options{}), t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	weir, err := client.New(client.Config{LogID: c.LogID(), Endpoints: c.URLs()})
	must(err)
	defer weir.Close()
	// Two gateways have one key and one ID, so that only the name tells their writes apart.
	key, mine, other := client.GenerateKey(), client.NewID(), client.NewID()
	for _, key.Gateway = range []string{"rival", "shop"} {
		must(c.AddGateways(ctx, []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}))
		gateway, err := weir.Gateway(key)
		must(err)
		must(gateway.Write(ctx, &client.Entry{ID: mine, Payload: []byte(key.Gateway)}, &client.Entry{ID: other}))
	}
	sign := func(log api.LogID) []byte {
		signature := api.NewSigner(api.Ed25519, key.Secret).Sign(api.AppendSignedLookup(nil, log, "shop", mine))
		return signature[:]
	}
	validators, err := endpoint.New(c.URLs(), endpoint.Options{})
	must(err)
	defer validators[0].Close()
	want := func(reason api.Reason, request api.OwnLookup) {
		t.Helper()
		for _, v := range validators {
			var record api.Record
			_, err := v.Call(ctx, api.PathOwnLookup, request, &record)
			if reason == "" && !bytes.Equal(record.Payload, []byte("shop")) || reason != "" && !client.HasReason(err, reason) {
				t.Fatalf("%+v got %+v, %v; want the reason %q", request, record, err, reason)
			}
		}
	}

	proof := api.OwnLookup{Gateway: "shop", ID: mine, Signature: sign(c.LogID())}
	want("", proof)
	want(api.BadSignature, api.OwnLookup{Gateway: "shop", ID: other, Signature: proof.Signature})
	want(api.BadSignature, api.OwnLookup{Gateway: "shop", ID: client.NewID(), Signature: proof.Signature})
	want(api.BadSignature, api.OwnLookup{Gateway: "rival", ID: mine, Signature: proof.Signature})
	want(api.BadSignature, api.OwnLookup{Gateway: "shop", ID: mine, Signature: sign(api.LogID{1})})
	want(api.BadSignature, api.OwnLookup{Gateway: "shop", ID: other, Signature: key.Sign(c.LogID(), other, nil).Signature})
	want(api.BadSignature, api.OwnLookup{Gateway: "shop", ID: mine})
	want(api.UnknownKey, api.OwnLookup{Gateway: "shop", ID: mine, Signature: proof.Signature, KeyVersion: 2})
	want(api.UnknownGateway, api.OwnLookup{Gateway: "shap", ID: mine, Signature: proof.Signature})
	want(api.UpgradeNeeded, api.OwnLookup{Gateway: "shop", ID: mine, Signature: proof.Signature, LaterFrom: 1})

	var result api.Result
	_, err = validators[0].Call(ctx, api.PathWrite, api.Write{Gateway: "shop", ID: mine, Payload: []byte{}, Signature: proof.Signature}, &result)
	if !client.HasReason(err, api.BadSignature) {
		t.Fatalf("a write under the proof got %+v, %v", result, err)
	}

	_, err = c.Admin(ctx, api.Command{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: client.GenerateKey().PublicKey(), KeepOld: true}})
	want("", proof)
	_, revoked := c.Admin(ctx, api.Command{RevokeGateway: &api.Named{Name: "shop"}})
	must(errors.Join(err, revoked))
	want(api.RetiredKey, proof)
}
