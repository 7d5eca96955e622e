package batches

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// A read from the disk fetches guessedStoredBytes for each record wanted, up to readAhead.
	guessedStoredBytes = 256
	readAhead          = 256 << 10
	// maxAheadBytes bounds the memory of the batches that are opened before they are wanted.
	maxAheadBytes = 1 << 20
)

// cursor is one walk through consecutive entries.
type cursor struct {
	*Store
	needsPayloads func(*record.Batch) bool // nil if of none
	shares        bool
	// resumed is set once the walk has met a cached batch. It is then taken for one
	// of a series, such as the pages of a replay, and reads ahead for the next.
	resumed bool

	// ahead is the batches after the current one that the latest read brought.
	ahead []*record.Batch
	// fetchedBytes is the size of that read. Its entries share one buffer, so to keep
	// one of them is to keep it all.
	fetchedBytes int
}

func (c *cursor) walk(from, through uint64, visit func(*record.Batch) (stoppedAt uint64, err error)) error {
	index, err := c.log.IndexOf(from)
	if err != nil {
		return err
	}
	for ; ; index++ {
		batch, err := c.open(index, from, through)
		if err != nil {
			return err
		}
		if batch.Count == 0 {
			continue
		}
		stoppedAt, err := visit(batch)
		if err != nil {
			return err
		}
		if stoppedAt == GoOn && batch.Last() < through {
			from = batch.Last() + 1
			continue
		}
		if stoppedAt != GoOn && stoppedAt < batch.Last() {
			c.keep(append([]*record.Batch{batch}, c.ahead...))
		} else {
			c.keep(c.ahead)
		}
		return nil
	}
}

// keep caches batches for the next walk. The last to leave the cache pays for their buffer.
func (c *cursor) keep(batches []*record.Batch) {
	unpaid := c.fetchedBytes
	for i, batch := range batches {
		bytes := batch.MemoryBytes()
		if unpaid -= batch.StoredBytes; i == len(batches)-1 {
			bytes += max(unpaid, 0)
		}
		if c.recent.get(batch.Index) == nil {
			c.cache.put(batch.Index, batch, bytes)
		}
	}
}

// open returns the entry at an index. The positions say how far to read ahead.
func (c *cursor) open(index, from, through uint64) (*record.Batch, error) {
	if len(c.ahead) == 0 {
		readable := c.readable.Load()
		if index > readable {
			return nil, fmt.Errorf("position %d %w", from, ErrNotApplied)
		}
		if batch := c.inMemory(index); batch != nil {
			if c.resumed = true; c.needsPayloads != nil && from < through {
				decompressAll(c.recent.takePacked(index, c.needsPayloads))
			}
			return batch, nil
		}
		bytes := readAhead
		if wanted := through - from + 1; !c.resumed && wanted < readAhead/guessedStoredBytes {
			bytes = int(wanted) * guessedStoredBytes
		}
		if err := c.fetch(index, readable, bytes); err != nil {
			return nil, err
		}
	}
	batch := c.ahead[0]
	c.ahead = c.ahead[1:]
	return batch, nil
}

// fetch fills ahead with at least the entry at an index.
func (c *cursor) fetch(index, readable uint64, bytes int) error {
	entries, err := c.log.Entries(index, readable+1, bytes)
	if err != nil {
		return err
	}
	c.ahead, c.fetchedBytes = nil, 0
	for _, e := range entries {
		c.fetchedBytes += len(e.Data)
	}
	for memory := 0; len(c.ahead) < len(entries) && memory < maxAheadBytes; {
		batch, err := record.Open(entries[len(c.ahead)])
		if err != nil && len(c.ahead) == 0 {
			return err
		}
		if err != nil {
			break // a reader that gets so far meets the error then
		}
		c.ahead, memory = append(c.ahead, batch), memory+batch.MemoryBytes()
	}
	if c.shares {
		c.keep(c.ahead)
		for i, batch := range c.ahead { // another reader may have fetched them meanwhile
			c.ahead[i] = cmp.Or(c.cache.get(batch.Index), batch)
		}
	}
	if c.needsPayloads != nil {
		decompressAll(slices.DeleteFunc(slices.Clone(c.ahead[1:]), func(b *record.Batch) bool { return !c.needsPayloads(b) }))
	}
	return nil
}

// decompressAll sets other cores to work while the reader is busy with the batches
// before. That changes no result, and ends within a millisecond or so.
func decompressAll(batches []*record.Batch) {
	const helpers = 4
	for first := range min(helpers, len(batches)) {
		go func() {
			for i := first; i < len(batches); i += helpers {
				_, _ = batches[i].Records() // the reader gets the same error
			}
		}()
	}
}
