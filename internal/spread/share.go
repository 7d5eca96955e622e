package spread

import (
	"time"

	"github.com/weirlog/weir/internal/wire"
)

// batchName names a Forward's records for good.
type batchName struct{ session, first uint64 }

type batch struct {
	name    batchName
	records []byte
	unused  int
	at      time.Time
}

// batches holds what the ingresses have shared, oldest first.
type batches struct {
	byName map[batchName]*batch
	order  []*batch
	bytes  int
}

func (b *batches) add(now time.Time, f *wire.Forward) {
	added := &batch{batchName{f.Session, f.First}, f.Records, len(f.Records), now}
	if b.byName[added.name] == nil {
		b.byName[added.name], b.order = added, append(b.order, added)
		b.bytes += len(f.Records) + parcelOverhead
	}
}

func (b *batches) trim(now time.Time) {
	for len(b.order) > 0 {
		oldest := b.order[0]
		if oldest.unused > 0 && b.bytes <= receiverShelfBytes && now.Sub(oldest.at) <= shelfLife {
			return
		}
		delete(b.byName, oldest.name)
		b.order[0], b.order, b.bytes = nil, b.order[1:], b.bytes-len(oldest.records)-parcelOverhead
	}
}

// assemble returns an entry's data, or nil if a batch has not come.
func (b *batches) assemble(recipe *wire.Recipe) []byte {
	size := 0
	for _, p := range recipe.Pieces {
		from := b.byName[batchName{p.Session, p.First}]
		if p.Length > 0 && (from == nil || int(p.Offset)+int(p.Length) > len(from.records)) {
			return nil
		}
		size += int(p.Length) + len(p.Data)
	}
	data := make([]byte, 0, size)
	for _, p := range recipe.Pieces {
		if data = append(data, p.Data...); p.Length > 0 {
			from := b.byName[batchName{p.Session, p.First}]
			data = append(data, from.records[p.Offset:p.Offset+p.Length]...)
			from.unused -= int(p.Length)
		}
	}
	return data
}

// Share sends a batch that is on its way to the leader to the other followers
// too, if the cluster is busy.
func (l *Layer) Share(now time.Time, f *wire.Forward, others []string) {
	if f.Shared = len(f.Records) > 0 && l.meter.busy(now, 0); !f.Shared {
		return
	}
	l.receiver.batches.add(now, f)
	for _, name := range others {
		l.receiver.network.Send(name, &wire.Message{Shared: f})
	}
}

// Applied counts the bytes that sharing would have spared the leader.
func (l *Layer) Applied(now time.Time, bytes int) { l.meter.busy(now, bytes) }

// Describe gives the recipe of the entry that is about to be proposed.
func (l *Layer) Describe(index uint64, recipe *wire.Recipe) {
	l.sender.recipeIndex, l.sender.recipe = index, recipe
}
