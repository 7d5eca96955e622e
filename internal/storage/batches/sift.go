package batches

import (
	"bytes"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// siftBuffers are small enough to stay in the processor's cache from the read to the
// checksum. They are used again, since a sift reads gigabytes a second, and collecting
// that much garbage would delay writes.
var siftBuffers = sync.Pool{New: func() any { return new([readAhead]byte) }}

// Sift is Walk for a reader of one gateway's records. A batch that holds none of them
// may have no Heads. Each is valid only during its visit, and none enters the cache.
func (s *Store) Sift(from, through uint64, gateway uint32, visit Visitor) error {
	return s.pass(from, through, func(e *raftpb.Entry) (*record.Batch, error) { return record.OpenFor(e, gateway) }, visit)
}

// SiftShared is Sift for a short stretch that is known to hold the gateway. Its
// batches enter the cache, since readers of other gateways may be about to want them.
func (s *Store) SiftShared(from, through uint64, gateway uint32, visit Visitor) error {
	return s.pass(from, through, func(e *raftpb.Entry) (*record.Batch, error) {
		if batch := s.cache.get(e.GetIndex()); batch != nil {
			return batch, nil
		}
		batch, err := record.OpenFor(&raftpb.Entry{Index: new(e.GetIndex()), Type: e.GetType().Enum(), Data: bytes.Clone(e.GetData())}, gateway)
		if err == nil && len(batch.Heads) > 0 {
			s.cache.put(batch.Index, batch, batch.MemoryBytes())
		}
		return batch, err
	}, visit)
}

// Skim is Walk for a visitor that keeps nothing of a batch.
func (s *Store) Skim(from, through uint64, visit Visitor) error {
	if through-from < readAhead/guessedStoredBytes { // the next may well resume in the same batch
		return s.Walk(from, through, visit)
	}
	return s.pass(from, through, func(e *raftpb.Entry) (*record.Batch, error) { return record.Open(e) }, visit)
}

func (s *Store) pass(from, through uint64, open func(*raftpb.Entry) (*record.Batch, error), visit Visitor) error {
	index, err := s.log.IndexOf(from)
	if err != nil {
		return err
	}
	buffer := siftBuffers.Get().(*[readAhead]byte)
	defer siftBuffers.Put(buffer)
	goOn := func(batch *record.Batch) bool {
		if index++; batch.Count == 0 {
			return true
		}
		var stoppedAt uint64
		stoppedAt, err = visit(batch)
		return err == nil && stoppedAt == GoOn && batch.Last() < through
	}
	for {
		readable := s.readable.Load()
		if index > readable {
			return fmt.Errorf("position %d %w", through, ErrNotApplied)
		}
		if batch := s.inMemory(index); batch != nil {
			if !goOn(batch) {
				return err
			}
			continue
		}
		entries, failure := s.log.EntriesIn(buffer[:], index, readable+1)
		if failure != nil {
			return failure
		}
		for _, e := range entries {
			var batch *record.Batch
			if batch, err = open(e); err != nil || !goOn(batch) {
				return err
			}
		}
	}
}
