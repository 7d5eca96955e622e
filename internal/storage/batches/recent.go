package batches

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// The batches of the last recentMillis stay in memory, for tails and upkeep, if they fit in mostGrowth times the usual size.
	recentMillis, mostGrowth = 500, 16
	// A reader has the next unpackedAhead batches decompressed on other cores, if each is worth a goroutine.
	unpackedAhead, leastUnpackedBytes = 8, 16 << 10
)

// recent holds the batches most lately applied. It is apart from the cache, so that no replay can push them out.
type recent struct {
	mu                sync.Mutex
	bytes, usualBytes int
	first             uint64 // the index of slots[0]
	slots             []recentSlot
	// goneThrough is the last position that it does not hold.
	goneThrough atomic.Uint64
	unixMilli   int64 // of the newest that has records
}

type recentSlot struct {
	batch     *record.Batch
	unixMilli int64
	unpacking bool
}

func (r *recent) add(index uint64, batch *record.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if index != r.first+uint64(len(r.slots)) {
		r.first, r.slots, r.bytes = index, nil, 0
		r.goneThrough.Store(math.MaxUint64)
	}
	if batch.Count > 0 {
		r.goneThrough.CompareAndSwap(math.MaxUint64, batch.First-1)
		r.unixMilli = batch.Date.UnixMilli
	}
	r.slots, r.bytes = append(r.slots, recentSlot{batch: batch, unixMilli: r.unixMilli}), r.bytes+batch.MemoryBytes()
	for r.bytes > r.usualBytes {
		oldest := r.slots[0]
		if age := r.unixMilli - oldest.unixMilli; oldest.unixMilli != 0 && 0 <= age && age < recentMillis && r.bytes <= mostGrowth*r.usualBytes {
			return
		}
		if r.slots[0] = (recentSlot{}); oldest.batch.Count > 0 {
			r.goneThrough.Store(oldest.batch.Last())
		}
		r.first, r.slots, r.bytes = r.first+1, r.slots[1:], r.bytes-oldest.batch.MemoryBytes()
	}
}

// IsRecent reports whether an applied position is among the newest, which are in memory.
func (s *Store) IsRecent(position uint64) bool { return position > s.recent.goneThrough.Load() }

// from returns the slots from an index on. The caller holds mu.
func (r *recent) from(index uint64) []recentSlot {
	return r.slots[min(index-r.first, uint64(len(r.slots))):]
}

func (r *recent) get(index uint64) *record.Batch {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slots := r.from(index); len(slots) > 0 {
		return slots[0].batch
	}
	return nil
}

// takePacked returns the compressed batches just after an index that this reader needs, and none has taken before.
func (r *recent) takePacked(after uint64, needs func(*record.Batch) bool) (packed []*record.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	slots := r.from(after + 1)
	for i := range min(len(slots), unpackedAhead) {
		if s := &slots[i]; !s.unpacking && s.batch.RecordBytes-s.batch.StoredBytes >= leastUnpackedBytes && needs(s.batch) {
			s.unpacking, packed = true, append(packed, s.batch)
		}
	}
	return packed
}
