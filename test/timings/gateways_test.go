//go:build extras

package main

import (
	"encoding/base64"
	"fmt"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// BenchmarkGatewayAdd shows what the number of gateways adds to `weir gateway add`.
func BenchmarkGatewayAdd(b *testing.B) {
	anyKey := func() []byte {
		secret := client.GenerateKey().Secret
		return secret[:]
	}
	for _, count := range []int{1000, 535_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			c := clustertest.Start(b, cluster.Options{Lab: true, Signatures: api.Synthetic})
			gateways := make([]api.NewGateway, count)
			for i := range gateways {
				gateways[i] = api.NewGateway{Name: fmt.Sprint("shop-", i), PublicKey: anyKey()}
			}
			for some := range slices.Chunk(gateways, api.MaxNewGateways) {
				if err := c.AddGateways(b.Context(), some); err != nil {
					b.Fatal(err)
				}
			}
			s := &site{Cluster: c, binary: clustertest.Binary(b), dir: b.TempDir()}
			for i := 0; b.Loop(); i++ {
				add := s.weir(1, "gateway", "add", fmt.Sprint("new-", i), base64.StdEncoding.EncodeToString(anyKey()))
				if err := add(b.Context()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
