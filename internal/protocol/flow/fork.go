package flow

import (
	"math/rand/v2"
	"time"
)

// Fork is a copy of a Gate that shares its buckets, so that another goroutine can judge many writes without holding up
// the Gate. Shares stay exact, since a bucket has one user at a time. Only the figures are as of the moment of the fork.
type Fork struct {
	Gate
	source rand.PCG
	own    *rand.Rand
	// These are the Gate's at that moment.
	meanRankWas    float32
	regularWorkWas float64
}

// Fork overwrites f, which must not hold a bucket.
func (g *Gate) Fork(f *Fork) {
	if f.own == nil {
		f.own = rand.New(&f.source)
	}
	f.source.Seed(g.random.Uint64(), g.random.Uint64())
	f.Gate, f.meanRankWas, f.regularWorkWas = *g, g.meanRank, g.regularWork
	f.random, f.held = f.own, nil
	f.forShare.added, f.forCredit.added, f.forService.added = 0, 0, 0
}

// Join takes what a fork has learned, and the turns that it has given out.
func (g *Gate) Join(f *Fork) {
	if f.meanRank != f.meanRankWas {
		g.meanRank = f.meanRank
	}
	g.regularWork = min(g.regularWork+f.regularWork-f.regularWorkWas, 2*firstBurst)
	g.draw = f.draw
	if g.outageBegan.IsZero() && f.forService.added > 0 {
		g.outageBegan = f.outageBegan
	}
	g.forShare.extend(g.clockAt, &f.forShare, Duration(longestHint))
	g.forCredit.extend(g.clockAt, &f.forCredit, longestQueue)
	g.forService.extend(g.clockAt, &f.forService, longestQueue)
}

func (r *returns) extend(now time.Time, fork *returns, longest time.Duration) {
	if fork.added > 0 {
		r.lastGateway = fork.lastGateway
		r.lengthen(now, fork.added, longest)
	}
}

// mostSkew is far more steps than a fork can lag behind another.
const mostSkew = 1 << 12

// stepsSince is zero for a step that a later fork has left in a bucket.
func (g *Gate) stepsSince(step uint32) uint32 {
	if step-g.step < mostSkew {
		return 0
	}
	return g.step - step
}
