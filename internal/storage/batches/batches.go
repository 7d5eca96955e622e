// Package batches is the one way from a place in the log to its records. It reads
// entries from the log store, opens them, and keeps those most lately used.
package batches

import (
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// DefaultCacheBytes holds the last second or so of a busy log.
	DefaultCacheBytes = 16 << 20

	// A read from the disk fetches guessedStoredBytes for each record wanted, up to readAhead.
	guessedStoredBytes = 256
	readAhead          = 128 << 10
)

// Log is what a Store needs of a logstore.Log.
type Log interface {
	IndexOf(position uint64) (index uint64, err error)
	Entries(lo, hi uint64, maxBytes int) ([]*raftpb.Entry, error)
}

// Store reads committed entries only, so nothing that it keeps can go out of date.
// Any goroutine may use it.
type Store struct {
	log      Log
	readable atomic.Uint64
	// cache lets tails share one copy of a batch, and spares a read that resumes
	// inside a batch from fetching it again.
	cache cache
}

// New returns a Store in which nothing is readable yet.
func New(log Log, cacheBytes int) *Store { return &Store{log: log, cache: newCache(cacheBytes)} }

// SetReadable says through which index the log is committed and stored.
func (s *Store) SetReadable(index uint64) { s.readable.Store(index) }

// Admit opens the next committed entry, keeps it, and makes it readable.
func (s *Store) Admit(e *raftpb.Entry) (*record.Batch, error) {
	batch, err := record.Open(e)
	if err != nil {
		return nil, err
	}
	s.cache.put(e.GetIndex(), batch, batch.MemoryBytes())
	s.SetReadable(e.GetIndex())
	return batch, nil
}

// Scan visits the records from one position through another, until visit returns
// false. The Record is reused between turns.
func (s *Store) Scan(from, through uint64, visit func(position uint64, r *record.Record) bool) error {
	return s.Walk(from, through, func(batch *record.Batch) (uint64, error) {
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

// GoOn is what a visitor returns to be given the next batch.
const GoOn = 0

// Walk visits the batches that hold the records from one position through another.
// A visitor that needs only their heads pays for no payload. It returns GoOn, or
// the position at which it has stopped.
func (s *Store) Walk(from, through uint64, visit func(*record.Batch) (stoppedAt uint64, err error)) error {
	index, err := s.log.IndexOf(from)
	if err != nil {
		return err
	}
	for c := (cursor{Store: s}); ; index++ {
		batch, err := c.open(index, from, through)
		if err != nil {
			return err
		}
		if batch.Count == 0 {
			continue
		}
		stoppedAt, err := visit(batch)
		switch {
		case err != nil:
			return err
		case stoppedAt == GoOn && batch.Last() < through:
			from = batch.Last() + 1
			continue
		case stoppedAt != GoOn && stoppedAt < batch.Last():
			s.cache.put(index, batch, batch.MemoryBytes()+c.fetchedBytes-batch.StoredBytes)
		}
		return nil
	}
}

// cursor opens consecutive entries.
type cursor struct {
	*Store
	fetched []*raftpb.Entry
	// fetchedBytes is the size of the latest read. Its entries share one buffer, so
	// to keep one of them is to keep it all.
	fetchedBytes int
}

// open returns the entry at an index. The positions say how far to read ahead.
func (c *cursor) open(index, from, through uint64) (*record.Batch, error) {
	if len(c.fetched) == 0 {
		readable := c.readable.Load()
		if index > readable {
			return nil, fmt.Errorf("position %d has not been applied", from)
		}
		if batch := c.cache.get(index); batch != nil {
			return batch, nil
		}
		wanted := min(through-from, readAhead/guessedStoredBytes-1) + 1
		var err error
		if c.fetched, err = c.log.Entries(index, readable+1, int(wanted)*guessedStoredBytes); err != nil {
			return nil, err
		}
		c.fetchedBytes = 0
		for _, e := range c.fetched {
			c.fetchedBytes += len(e.Data)
		}
	}
	e := c.fetched[0]
	c.fetched = c.fetched[1:]
	return record.Open(e)
}
