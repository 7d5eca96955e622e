package kafka

import (
	"testing"

	"github.com/weirlog/weir/api"
)

func BenchmarkEncodeRecord(b *testing.B) {
	r := api.Record{Position: 1e9, Time: api.TimeOf(19e11), Gateway: "wallets-1", KeyVersion: 1, Payload: make([]byte, 205), Signature: make([]byte, api.SignatureBytes)}
	batches, piece := batcher{numbering: numberingOf(api.Info{Epoch: api.FirstEpoch})}, []byte(nil)
	b.ReportAllocs()
	for b.Loop() {
		if r.Position++; len(piece) > 100<<10 {
			batches.seal(piece)
			piece = piece[:0]
		}
		piece = batches.add(piece, &r)
	}
}
