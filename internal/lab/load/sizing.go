package load

import (
	"runtime"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// Rough costs in seconds of CPU, which only size the generator.
const (
	requestCost     = 25e-6
	writeCost       = 3e-6
	payloadByteCost = 5e-9
	ed25519Cost     = 50e-6

	// shardLoad is how busy a shard may be and still be punctual.
	shardLoad = 0.45
	// burstFactor is how much faster than its mean rate a burst is to be sent.
	burstFactor = 4
	// A request waits about so long at a validator, and at a proxy as a flood begins.
	typicalWait, proxyWait = 50 * time.Millisecond, 500 * time.Millisecond
	// mostWarm is the connections opened ahead to one proxy. With 20,000 open files, HAProxy takes under 10,000.
	mostWarm = 9000
)

// requestRate guesses how many requests a second carry a group's writes.
func requestRate(g *scenario.Group, rate float64) float64 {
	gathered := rate / float64(*g.Count) * max(batchLinger, g.Arrivals.Every).Seconds()
	return rate / min(max(gathered, 1), float64(*g.Batch))
}

// requestsInFlight guesses how many the busiest phase has.
func (p *Population) requestsInFlight(wait time.Duration) int {
	return int(p.scenario.Peak(func(g *scenario.Group, rate float64) float64 {
		return requestRate(g, rate) * max(wait, g.Arrivals.Every).Seconds()
	})) / p.part.Of
}

// shardCount is enough for the busiest phase and no more, since an idle shard
// still polls. It leaves some cores to the readers.
func (p *Population) shardCount() int {
	cores := p.scenario.Peak(func(g *scenario.Group, rate float64) float64 {
		perWrite := writeCost + g.RecordBytes()*payloadByteCost
		if p.scheme == api.Ed25519 {
			perWrite += ed25519Cost
		}
		requests := requestRate(g, rate)
		if p.scenario.Interface == scenario.GRPC {
			requests = rate / float64(*g.Batch)
		}
		cost := (requests*requestCost + rate*perWrite) * float64(1+min(g.Retry.Times, burstFactor))
		if g.Arrivals.Every > 0 {
			cost *= burstFactor
		}
		return cost
	})
	const least, most = 2, 16
	if p.part.Of > 1 {
		cores *= 2 // the part with the heaviest gateway drains the whole cluster's backlog
	}
	wanted := min(max(int(cores/shardLoad)/p.part.Of+1, least), most)
	return max(min(wanted, runtime.GOMAXPROCS(0)*3/4), 1)
}
