//go:build extras && linux

package floods

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

const gateway = "shop-0"

// site is one validator, with enough gateways and large records to fill any answer.
type site struct {
	*cluster.Cluster
	signer api.Signer
	large  api.ID // of a record of the largest size
}

func newSite(b *testing.B) *site {
	key := client.GenerateKey()
	key.Gateway = gateway
	s := &site{Cluster: clustertest.Start(b, cluster.Options{Validators: 1, GRPC: true}), signer: api.NewSigner(api.Ed25519, key.Secret)}
	gateways := make([]api.NewGateway, api.MaxNewGateways)
	for i := range gateways {
		gateways[i] = api.NewGateway{Name: fmt.Sprint("shop-", i), PublicKey: key.PublicKey()}
	}
	must(b, s.AddGateways(b.Context(), gateways))

	weir, err := client.New(client.Config{LogID: s.LogID(), Endpoints: s.URLs()})
	must(b, err)
	defer weir.Close()
	writer, err := weir.Gateway(key)
	must(b, err)
	for range 100 {
		s.large = client.NewID()
		must(b, writer.Write(b.Context(), &client.Entry{ID: s.large, Payload: random(api.MaxPayloadBytes)}))
	}
	must(b, s.Stop(b.Context(), 0))
	return s
}

func (s *site) restart(b *testing.B) {
	must(b, s.Restart(0))
	must(b, s.WaitReady(b.Context()))
}

// writes signs so many new ones, of one size.
func (s *site) writes(count, size int) (writes []api.Write) {
	for range count {
		w := api.Write{Gateway: gateway, ID: client.NewID(), Payload: random(size)}
		signature := s.signer.Sign(api.AppendSigned(nil, s.LogID(), gateway, w.ID, w.Payload))
		w.Signature = signature[:]
		writes = append(writes, w)
	}
	return writes
}

func (s *site) ownLookup(request api.OwnLookup) api.OwnLookup {
	request.Gateway = gateway
	signature := s.signer.Sign(request.Signed(s.LogID()))
	request.Signature = signature[:]
	return request
}

func random(size int) []byte {
	bytes := make([]byte, size)
	rand.Read(bytes)
	return bytes
}

func must(b testing.TB, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (s *site) checkIn() *api.CheckIn {
	request := &api.CheckIn{Gateway: gateway, Waiting: 5, TimeUS: time.Now().UnixMicro()}
	signature := s.signer.Sign(request.Signed(s.LogID()))
	request.Signature = signature[:]
	return request
}
