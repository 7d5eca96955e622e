package reader

import (
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// lastRecords has each gateway's last position, among the records that this process has applied in one run.
type lastRecords struct {
	mu sync.Mutex
	// The run has the positions above after, and up to through.
	after, through uint64
	byGateway      []uint64
}

func (l *lastRecords) add(batch *record.Batch) {
	if batch.Count == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if batch.First != l.through+1 {
		l.after, l.byGateway = batch.First-1, nil
	}
	for i := range batch.Heads {
		gateway := int(batch.Heads[i].Gateway)
		if gateway >= len(l.byGateway) {
			l.byGateway = append(l.byGateway, make([]uint64, gateway+1-len(l.byGateway))...)
		}
		l.byGateway[gateway] = batch.First + uint64(i)
	}
	l.through = batch.Last()
}

// QuietAfter returns a position after which a shard is known to have no record, up to another. It is that other if nothing is known.
func (r *Reader) QuietAfter(shard api.Shard, through uint64) uint64 {
	l := &r.lasts
	l.mu.Lock()
	defer l.mu.Unlock()
	if through > l.through {
		return through
	}
	last := l.after
	for gateway := int(shard.Index) + 1; gateway < len(l.byGateway) && last < through; gateway += int(shard.Of) { // as state.ShardOf deals them
		last = max(last, l.byGateway[gateway])
	}
	return min(last, through)
}
