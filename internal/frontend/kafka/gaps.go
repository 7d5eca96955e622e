package kafka

import (
	"sync"

	"github.com/weirlog/weir/api"
)

// mostGaps is as many as there may be readers by default.
const mostGaps = 1024

// gapStart is a position after which a shard's next record is being sought.
type gapStart struct {
	shard           api.Shard
	epoch, position uint64
}

// gaps remembers how far such searches have come. A client that gets no markers keeps its offset until it
// finds a record, so each new connection would otherwise begin again, and might never cross a slow archive.
type gaps struct {
	mu    sync.Mutex
	empty map[gapStart]uint64
}

// note takes a partition whose reads have not failed.
func (g *gaps) note(p *partition) {
	if p.gap == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, known := g.empty[*p.gap]; !known && len(g.empty)%mostGaps == 0 { // a search that goes on notes its place again
		g.empty = map[gapStart]uint64{}
	}
	g.empty[*p.gap] = max(g.empty[*p.gap], p.reader.Next-1)
}

// through is how far the shard is known to have no record.
func (g *gaps) through(start gapStart) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return max(start.position, g.empty[start])
}
