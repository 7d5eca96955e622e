package reader

import (
	"cmp"

	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/packedtail"
	"github.com/weirlog/weir/internal/storage/record"
)

// Packed is weirpb.PackedBatch.
type Packed struct {
	Entry, Gateways, IDs []byte
	From                 uint64
	Count                int
	// RecordBytes is what the Entry unpacks to.
	RecordBytes int
}

// ScanPacked offers a stripe's next stored batches in a row, from the one that holds a position or from the oldest, until
// take refuses one. It returns the position after those that were taken, or else after those of other stripes, or
// else zero. It also stops at a batch above the form's level, and at any trouble, which a Scan from there will explain.
func (r *Reader) ScanPacked(from uint64, form packedtail.Form, take func(*Packed) bool) (next uint64) {
	last, first := r.applied.Load().shown, r.First()
	if start := cmp.Or(from, first); r.checkStart(from) == nil && first <= start && start <= last {
		next = packer{r.batches, &r.state.Gateways, r.PositionAt}.scan(start, last, form, take)
	}
	return next
}

// packer is the log or an excerpt.
type packer struct {
	batches    *batches.Store
	gateways   *state.Gateways
	positionAt func(index uint64) uint64
}

func (r packer) scan(from, last uint64, form packedtail.Form, take func(*Packed) bool) (next uint64) {
	packed := Packed{From: from}
	_ = r.batches.Walk(packed.From, last, func(batch *record.Batch) (uint64, error) {
		if uint32(batch.Level) > form.Level || batch.Last() > last {
			return batch.First, nil
		}
		if own := form.Stripe.From(batch.Index); own != batch.Index {
			if next == 0 { // a page with records ends at its last
				next = min(max(batch.Last(), r.positionAt(own-1)), last) + 1
			}
			return batch.Last(), nil
		}
		if r.pack(&packed, batch, form.IDsOnly); !take(&packed) {
			return batch.First, nil
		}
		next = batch.Last() + 1
		if packed.From = next; form.Stripe.From(batch.Index+1) != batch.Index+1 {
			return batch.Last(), nil
		}
		return batches.GoOn, nil
	})
	return next
}

func (r packer) pack(p *Packed, batch *record.Batch, idsOnly bool) {
	heads, gateways := batch.Heads[p.From-batch.First:], r.gateways.View()
	gateways.PrefetchNames(heads)
	if p.Count, p.Gateways, p.IDs = len(heads), p.Gateways[:0], p.IDs[:0]; !idsOnly {
		p.Entry, p.RecordBytes = batch.Stored(), batch.RecordBytes
	}
	for i := range heads {
		if i == 0 || heads[i].Gateway != heads[i-1].Gateway {
			p.Gateways = append(append(p.Gateways, gateways.Name(heads[i].Gateway)...), packedtail.NameEnd...)
		} else if idsOnly {
			p.Gateways = append(p.Gateways, packedtail.NameEnd...)
		}
		if idsOnly {
			p.IDs = append(p.IDs, heads[i].ID[:]...)
		}
	}
}
