package kafka

import (
	"slices"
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

func TestARecordWithNoTimeSharesNoBatchWithOneThatHas(t *testing.T) {
	batches, piece := batcher{numbering: numberingOf(api.Info{Epoch: api.FirstEpoch})}, []byte(nil)
	for i, at := range []api.Time{{}, api.TimeOf(19e11), api.TimeOf(19e11 + 1), {}} {
		piece = batches.add(piece, &api.Record{Position: uint64(i + 1), Time: at})
	}
	batches.seal(piece)
	var firsts []int64
	for _, batch := range batchesIn(t, piece) {
		firsts = append(firsts, batch.FirstTimestamp)
	}
	if !slices.Equal(firsts, []int64{-1, 19e11, -1}) {
		t.Errorf("the batches' times count from %v", firsts)
	}
}
