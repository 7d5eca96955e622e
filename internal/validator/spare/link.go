package spare

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

const (
	// While writes are refused and the links are full, the replays' rate halves each reviewEvery. It keeps
	// the part of the log's rate that questions have of the disk, and leastLinkRate in any case.
	reviewEvery, leastLinkRate = time.Second, 256 << 10
	// Nothing but full links shows how much they carry, so it rises slowly. After linkFreeAfter there is no limit.
	linkDoublesIn, linkFreeAfter = 15 * time.Second, 2 * time.Minute
)

// Link rations the bytes that are sent to replays, which read records from before the last rush that filled the links.
// TCP divides a link by connection, so a few replays would outweigh the log's own copies. Any goroutine may use it.
type Link struct {
	usage func() Usage

	mu sync.Mutex
	// Positions under before share rate, in bytes a second. Zero is no limit.
	before uint64
	rate   float64
	// turnBytes is the usual size of an answer, and sent the sum of them since the last review.
	turnBytes, sent            float64
	written                    uint64
	freeAt, fullAt, reviewedAt time.Time
}

// NewLink returns a Link that limits nobody yet.
func NewLink(usage func() Usage) *Link { return &Link{usage: usage, reviewedAt: time.Now()} }

// Wait returns once records from a position on may be sent, and the caller then owes a call of Sent.
// It gives up if ctx ends first, or at once if its turn is further off than patience.
func (l *Link) Wait(ctx context.Context, position uint64, patience time.Duration) bool {
	wait := l.book(position, patience)
	return wait == 0 || wait <= patience && pause.For(ctx, wait)
}

// book charges a turn in advance, or all who wait would go together.
func (l *Link) book(position uint64, patience time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.review(now); l.rate == 0 || position >= l.before {
		return 0
	}
	wait := max(l.freeAt.Sub(now), 0)
	if wait <= patience {
		l.freeAt = now.Add(wait + time.Duration(l.turnBytes/l.rate*float64(time.Second)))
	}
	return wait
}

// Sent takes the size of an answer that begins at a position.
func (l *Link) Sent(position uint64, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if position < l.before {
		l.sent, l.turnBytes = l.sent+float64(bytes), l.turnBytes+(float64(bytes)-l.turnBytes)/8
	}
}

func (l *Link) review(now time.Time) {
	elapsed := now.Sub(l.reviewedAt)
	if elapsed < reviewEvery {
		return
	}
	u, seconds := l.usage(), elapsed.Seconds()
	full := u.Rush && u.LinksFull
	switch {
	case full && l.sent > 0:
		l.rate, l.fullAt = max(l.sent/seconds/2, float64(u.Bytes-l.written)/seconds/rushPart, leastLinkRate), now
	case now.Sub(l.fullAt) < linkFreeAfter:
		l.rate *= math.Exp2(seconds / linkDoublesIn.Seconds())
	default:
		l.rate = 0
	}
	if full {
		l.before = u.Last - min(u.RushRecords, u.Last)
	}
	l.reviewedAt, l.sent, l.written = now, 0, u.Bytes
}
