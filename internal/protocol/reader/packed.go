package reader

import (
	"cmp"

	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/packedtail"
	"github.com/weirlog/weir/internal/storage/record"
)

// Packed is weirpb.PackedBatch.
type Packed struct {
	Entry, Gateways []byte
	From            uint64
}

// ScanPacked offers stored batches, from the one that holds a position or from the oldest, until take refuses
// one. It returns the position after those taken, or zero if none was. It also stops at a batch above
// a level, and at any trouble, which a Scan from there will explain.
func (r *Reader) ScanPacked(from uint64, level uint32, take func(*Packed) bool) (next uint64) {
	last, first := r.applied.Load().shown, r.First()
	packed, gateways := Packed{From: cmp.Or(from, first)}, r.state.Gateways.View()
	if r.checkStart(from) != nil || packed.From < first || packed.From > last {
		return 0
	}
	_ = r.batches.Walk(packed.From, last, func(batch *record.Batch) (uint64, error) {
		if uint32(batch.Level) > level || batch.Last() > last {
			return batch.First, nil
		}
		heads := batch.Heads[packed.From-batch.First:]
		gateways.PrefetchNames(heads)
		packed.Entry, packed.Gateways = batch.Stored(), packed.Gateways[:0]
		for i := range heads {
			if i == 0 || heads[i].Gateway != heads[i-1].Gateway {
				packed.Gateways = append(append(packed.Gateways, gateways.Name(heads[i].Gateway)...), packedtail.NameEnd...)
			}
		}
		if !take(&packed) {
			return batch.First, nil
		}
		next = batch.Last() + 1
		packed.From = next
		return batches.GoOn, nil
	})
	return next
}
