package system

import (
	"bytes"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/compare/internal/load"
	"github.com/weirlog/weir/internal/lab/quicksign"
)

func TestEveryRecordIsSignedInEitherScheme(t *testing.T) {
	writes := make([]load.Write, 2*quicksign.Lanes+1)
	for i := range writes {
		writes[i].ID = load.ID{}.WithNumber(uint64(i))
	}
	log := api.LogID{1}
	for _, scheme := range []api.Scheme{api.Synthetic, api.Ed25519} {
		g := newWeirGateway("g", scheme, [api.KeyBytes]byte{2})
		key := g.signer.PublicKey()
		for i, w := range g.sign(log, writes) {
			body := writes[i].ID.Body()
			if !bytes.Equal(w.Payload, body[:weirPayloadBytes]) || !api.Verify(scheme, &key, api.AppendSigned(nil, log, w.Gateway, w.ID, w.Payload), w.Signature) {
				t.Errorf("%s: record %d is %+v", scheme, i, w)
			}
		}
	}
}
