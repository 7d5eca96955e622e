package cpu

import (
	"math"
	"sync"
	"time"
)

const (
	// rateMemory is the busy time over which a queue's rate is measured.
	rateMemory = 50 * time.Millisecond
	// longestGap is the most that one gap between steps counts for, so that a pause of the process does not pass for slow cores.
	longestGap = 10 * time.Millisecond
	// Idle cores are slow for each verification, so no forecast exceeds this many times the time for which the queue has stood.
	foresight = 3
)

// gauge forecasts a queue's wait from how fast it has lately been served. That depends on the keys, and on all else that the cores do.
type gauge struct {
	mu      sync.Mutex
	waiting int
	// done took busy seconds. Both fade.
	done, busy         float64
	stoodSince, stepAt time.Time
}

func (g *gauge) join(now time.Time, verifications int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting == 0 {
		g.stoodSince, g.stepAt = now, now
	}
	g.waiting += verifications
}

func (g *gauge) leave(now time.Time, verifications int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	elapsed := min(max(now.Sub(g.stepAt), 0), longestGap).Seconds()
	kept := math.Exp(-elapsed / rateMemory.Seconds())
	g.waiting, g.done, g.busy, g.stepAt = g.waiting-verifications, kept*g.done+float64(verifications), kept*g.busy+elapsed, now
}

func (g *gauge) wait(now time.Time) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting == 0 {
		return 0
	}
	forecast := time.Duration(float64(g.waiting) * g.busy / max(g.done, 1) * float64(time.Second))
	// Checks that get no turn at all show only in the time since the last.
	return max(min(forecast, foresight*now.Sub(g.stoodSince)), now.Sub(g.stepAt)/foresight, 0)
}
