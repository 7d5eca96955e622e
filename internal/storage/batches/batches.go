// Package batches is the one way from a place in the log to its records. It reads
// entries from the log store, opens them, and keeps those most lately used.
package batches

import (
	"errors"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// DefaultCacheBytes is for the newest batches, and as much again for those that replays have read.
const DefaultCacheBytes = 16 << 20

// ErrNotApplied fails a read past what is readable. The ID index may reach further, for a while after a start.
var ErrNotApplied = errors.New("has not been applied")

// Log is what a Store needs of a logstore.Log.
type Log interface {
	IndexOf(position uint64) (index uint64, err error)
	Entries(lo, hi uint64, maxBytes int) ([]*raftpb.Entry, error)
	EntriesIn(buffer []byte, lo, hi uint64) ([]*raftpb.Entry, error)
}

// Store reads committed entries only, so nothing that it keeps can go out of date.
// Any goroutine may use it.
type Store struct {
	log      Log
	readable atomic.Uint64
	// recent lets tails share one copy of a batch, and its unpacking.
	recent recent
	// cache spares a read that resumes inside a batch from fetching it again.
	cache cache
}

// New returns a Store in which nothing is readable yet.
func New(log Log, cacheBytes int) *Store {
	return &Store{log: log, recent: recent{usualBytes: cacheBytes}, cache: newCache(cacheBytes)}
}

func (s *Store) inMemory(index uint64) *record.Batch {
	if batch := s.recent.get(index); batch != nil {
		return batch
	}
	return s.cache.get(index)
}

// SetReadable says that the log is committed and stored at least through an index.
func (s *Store) SetReadable(index uint64) {
	for old := s.readable.Load(); old < index && !s.readable.CompareAndSwap(old, index); {
		old = s.readable.Load()
	}
}

// Rewind says that the log has been emptied, and now ends at an index.
func (s *Store) Rewind(index uint64) { s.readable.Store(index) }

// OpenNext opens the next committed entry, keeps it, and makes it readable.
func (s *Store) OpenNext(e *raftpb.Entry) (*record.Batch, error) {
	batch, err := record.Open(e)
	if err != nil {
		return nil, err
	}
	s.recent.add(e.GetIndex(), batch)
	s.SetReadable(e.GetIndex())
	return batch, nil
}

// Scan visits the records from one position through another, until visit returns
// false. The Record is reused between turns.
func (s *Store) Scan(from, through uint64, visit func(position uint64, r *record.Record) bool) error {
	return s.Read(from, through, func(batch *record.Batch) (uint64, error) {
		records, err := batch.Records()
		if err != nil {
			return 0, err
		}
		for position, r := range records.From(from) {
			if !visit(position, r) || position == through {
				return position, nil
			}
		}
		return GoOn, nil
	})
}

// A Visitor returns GoOn to be given the next batch, or else the position at which it has stopped.
type Visitor func(*record.Batch) (stoppedAt uint64, err error)

// GoOn is no position.
const GoOn = 0

// Walk visits the batches that hold the records from one position through another.
// A visitor that needs only their heads pays for no payload.
func (s *Store) Walk(from, through uint64, visit Visitor) error {
	return (&cursor{Store: s}).walk(from, through, visit)
}

// Read is Walk for a visitor that needs the payloads, which it decompresses ahead.
func (s *Store) Read(from, through uint64, visit Visitor) error {
	return (&cursor{Store: s, needsPayloads: func(*record.Batch) bool { return true }}).walk(from, through, visit)
}

// ReadSome is Read for a visitor that needs the payloads of only some batches. It leaves them
// all in the cache, for the readers of the other records.
func (s *Store) ReadSome(from, through uint64, needs func(*record.Batch) bool, visit Visitor) error {
	return (&cursor{Store: s, needsPayloads: needs, shares: true}).walk(from, through, visit)
}
