package batches

import (
	"container/list"
	"sync"

	"github.com/weirlog/weir/internal/storage/record"
)

// slotBytes is about what the cache itself spends on a batch.
const slotBytes = 128

// cache holds batches by index, and drops the least recently used.
type cache struct {
	mu              sync.Mutex
	bytes, maxBytes int
	byIndex         map[uint64]*list.Element
	order           *list.List // of slot, most recently used first
}

type slot struct {
	index uint64
	batch *record.Batch
	bytes int
}

func newCache(maxBytes int) cache {
	return cache{maxBytes: maxBytes, byIndex: map[uint64]*list.Element{}, order: list.New()}
}

func (c *cache) get(index uint64) *record.Batch {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.byIndex[index]
	if element == nil {
		return nil
	}
	c.order.MoveToFront(element)
	return element.Value.(slot).batch
}

// put keeps a batch that holds so many bytes of memory, unless the cache has it already.
func (c *cache) put(index uint64, batch *record.Batch, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if bytes += slotBytes; c.byIndex[index] != nil || bytes > c.maxBytes {
		return
	}
	c.byIndex[index] = c.order.PushFront(slot{index, batch, bytes})
	for c.bytes += bytes; c.bytes > c.maxBytes; {
		oldest := c.order.Remove(c.order.Back()).(slot)
		delete(c.byIndex, oldest.index)
		c.bytes -= oldest.bytes
	}
}
