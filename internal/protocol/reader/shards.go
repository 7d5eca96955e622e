package reader

import (
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/record"
)

// PassOthers takes the position that each of a consumer's shards has read through, and moves it on over
// other shards' records and over voids. A shard is stopped once it is at its next record. One behind the trim point stays.
// One pass over the heads serves them all. Its work is bounded, so it reports whether there may be more.
func (r *Reader) PassOthers(positions []uint64, stopped []bool) (more bool) {
	last, first := r.applied.Load().shown, r.First()
	underWay := func(i uint32) bool { return !stopped[i] && positions[i]+1 >= first }
	// raise moves the shards that are under way up to a position, and returns the lowest of them.
	raise := func(passed uint64) (lowest uint64) {
		lowest = last
		for i := range positions {
			if underWay(uint32(i)) {
				positions[i] = max(positions[i], passed)
				lowest = min(lowest, positions[i])
			}
		}
		return lowest
	}
	lowest, sifted := raise(0), 0
	if lowest == last {
		return false
	}
	err := r.batches.Walk(lowest+1, last, func(batch *record.Batch) (uint64, error) {
		through := min(batch.Last(), last)
		for position := lowest + 1; position <= through; position++ {
			head := &batch.Heads[position-batch.First]
			if i := state.ShardOf(head.Gateway, uint32(len(positions))); underWay(i) && !head.Void && position > positions[i] {
				positions[i], stopped[i] = position-1, true
			}
		}
		if lowest, sifted = raise(through), sifted+batch.StoredBytes; lowest > through || sifted >= siftBytes {
			return through, nil
		}
		return batches.GoOn, nil
	})
	return err == nil && lowest < last
}
