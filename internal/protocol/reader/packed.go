package reader

import (
	"cmp"

	"github.com/weirlog/weir/api"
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
	// RecordBytes is what the Entry unpacks to, and PickedBytes the part of that in the Count records of a filtered tail.
	RecordBytes, PickedBytes int
}

// ScanPacked offers a stripe's next stored batches in a row, from the one that holds a position or from the oldest, until
// take refuses one. It returns the position after those that were taken, or else after those of other stripes, or
// else zero. With a filter it passes over a bounded number of batches that have no record for that.
// It also stops at a batch above the form's level, and at any trouble, which a Scan from there will explain.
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
	only, err := NumberOf(r.gateways, form.Filter.Gateway)
	if err != nil {
		return 0
	}
	packed, passedBytes := Packed{From: from}, 0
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
		if form.Filter.IsZero() {
			r.pack(&packed, batch, form.IDsOnly)
		} else {
			r.packPicked(&packed, batch, only, form.Filter.Shard)
		}
		if packed.Count == 0 {
			passedBytes += batch.StoredBytes
		} else if !take(&packed) {
			return batch.First, nil
		}
		next = batch.Last() + 1
		if packed.From = next; form.Stripe.From(batch.Index+1) != batch.Index+1 || passedBytes >= siftBytes {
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

// packPicked names only the runs that a filter picks.
func (r packer) packPicked(p *Packed, batch *record.Batch, only uint32, shard api.Shard) {
	heads, gateways := batch.Heads[p.From-batch.First:], r.gateways.View()
	*p = Packed{From: p.From, Entry: batch.Stored(), RecordBytes: batch.RecordBytes, Gateways: p.Gateways[:0]}
	picked := false
	for i := range heads {
		if gateway := heads[i].Gateway; i == 0 || gateway != heads[i-1].Gateway {
			if picked = picks(only, shard, gateway); picked {
				p.Gateways = append(p.Gateways, gateways.Name(gateway)...)
			}
			p.Gateways = append(p.Gateways, packedtail.NameEnd...)
		}
		if picked {
			p.Count, p.PickedBytes = p.Count+1, p.PickedBytes+heads[i].Size()
		}
	}
}

// picks takes a filter's gateway, or zero, and its shard.
func picks(only uint32, shard api.Shard, gateway uint32) bool {
	return (only == 0 || gateway == only) && state.InShard(gateway, shard)
}
