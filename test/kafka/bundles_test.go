//go:build extras

package kafka

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestABundleVerifiesFromItsHeaders(t *testing.T) {
	t.Parallel()
	s := newSite(t, cluster.Options{Validators: 1})
	key := client.GenerateKey()
	key.Gateway = "wallet"
	s.command(api.Command{AddGateways: []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}})
	s.command(api.Command{SetBundles: &api.SetBundles{Name: key.Gateway, Allowed: true}})
	wallet, err := s.weir.Gateway(key)
	must(t, err)
	must(t, wallet.Write(t.Context(), &client.Entry{Payload: []byte("debit"), Legs: [][]byte{[]byte("credit"), []byte("fee")}}))
	polled, err := poll(t, s.from(kgo.NewOffset().AtStart()), 3)
	must(t, err)
	records := make([]api.Record, len(polled))
	for i, got := range polled {
		h := map[string]string{}
		for _, header := range got.Headers {
			h[header.Key] = string(header.Value)
		}
		must(t, json.Unmarshal(fmt.Appendf(nil,
			`{"position":%s,"gateway":%q,"id":%q,"key_version":%s,"payload":%q,"signature":%q,"bundle":{"index":%s,"count":%s,"seed":%q}}`,
			h["position"], got.Key, h["id"], h["key_version"], base64.StdEncoding.EncodeToString(got.Value), h["signature"],
			h["bundle_index"], h["bundle_count"], h["bundle_seed"]), &records[i]))
	}
	must(t, api.VerifyBundle(api.Ed25519, (*[api.KeyBytes]byte)(key.PublicKey()), s.LogID(), records))
}
