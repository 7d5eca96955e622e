package limits

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

const (
	// Readers within abreast positions find each other's batches in the cache. One that is more
	// than mostGap behind would take too long to wait for.
	abreast, mostGap = 16 << 10, 8 << 20
	// A reader waits in steps of convoyStep, and takes a turn after longestHalt in any case.
	convoyStep, longestHalt = time.Millisecond, 20 * time.Millisecond
)

// Convoy brings together readers that replay nearby parts of the log, as a consumer's workers do after a stall.
// Each shard has records in nearly every batch, so apart they would each unpack the whole log.
// The zero value is ready.
type Convoy struct {
	mu sync.Mutex
	// at has the position of each reader that wants a turn or has one. So none waits for a slow client.
	at []uint64
}

// Join waits a little for readers that are not far behind a position. The reader calls leave after its turn.
func (c *Convoy) Join(ctx context.Context, position uint64) (leave func()) {
	c.mu.Lock()
	c.at = append(c.at, position)
	c.mu.Unlock()
	for halt := time.Duration(0); halt < longestHalt && c.leads(position) && pause.For(ctx, convoyStep); {
		halt += convoyStep
	}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		i := slices.Index(c.at, position)
		c.at = slices.Delete(c.at, i, i+1)
	}
}

func (c *Convoy) leads(position uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.at, func(other uint64) bool { return other+abreast < position && position <= other+mostGap })
}
