package httpapi

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/frontend/limits"
)

const (
	// quietFor is over a round trip, so that a write which is on its way ends the quiet.
	quietFor = 100 * time.Millisecond
	// longestFarewell leaves the rest of a shutdown its time.
	longestFarewell = time.Second
)

// farewell is the first part of a shutdown. To close an idle connection leaves unknown any write that is just being sent
// on it. So the server first takes no new connections, and lets each answer close its own, for as long as writes keep coming.
type farewell struct {
	// open ends when it begins.
	open  context.Context
	begin context.CancelFunc
	wrote atomic.Bool
}

// closes reports whether an answer must close its connection.
func (f *farewell) closes(isWrite bool) bool {
	if f.open.Err() == nil {
		return false
	}
	if isWrite {
		f.wrote.Store(true)
	}
	return true
}

// bid returns once the connections have closed, or carry no more writes.
func (f *farewell) bid(ctx context.Context, connections *limits.Quota) {
	ctx, cancel := context.WithTimeout(ctx, longestFarewell)
	defer cancel()
	for f.begin(); connections.Used() > 0 && pause.For(ctx, quietFor) && f.wrote.Swap(false); {
	}
}
