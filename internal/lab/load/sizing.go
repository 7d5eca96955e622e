package load

import (
	"runtime"
	"time"

	"github.com/weirlog/weir/api"
)

// Rough costs in seconds of CPU, which only size the generator.
const (
	requestCost     = 25e-6
	writeCost       = 1.5e-6
	payloadByteCost = 3e-9
	ed25519Cost     = 50e-6

	// shardLoad is how busy a shard may be and still be punctual.
	shardLoad = 0.45
	// burstFactor is how much faster than its mean rate a burst is to be sent.
	burstFactor = 4
	// A request waits about so long at a validator, and at a proxy as a flood begins.
	typicalWait, proxyWait = 50 * time.Millisecond, 500 * time.Millisecond
	// The heap grows by about heapPerRate bytes for each write a second.
	heapPerRate, mostHeap = 1400, 1 << 30
	// mostWarm is the connections opened ahead to one proxy. With 20,000 open files, HAProxy takes under 10,000.
	mostWarm = 9000
)

// requestRate guesses how many requests a second carry a group's writes.
func (g *group) requestRate(rate float64) float64 {
	if g.overGRPC && !g.Ordered {
		return rate / float64(*g.Batch)
	}
	gathered := rate / float64(g.Senders()) * max(batchLinger, g.Arrivals.Every).Seconds()
	return rate / min(max(gathered, 1), float64(*g.Batch))
}

// peak sums some need over the groups, given each one's whole rate, and returns this Part's share in the busiest phase.
func (p *Population) peak(need func(g *group, rate float64) float64) (peak float64) {
	for phase := range p.scenario.Phases {
		var sum float64
		for i := range p.groups {
			sum += need(&p.groups[i], p.scenario.Rate(phase, i)) * p.groups[i].share
		}
		peak = max(peak, sum)
	}
	return peak
}

// requestsInFlight guesses how many a route has in the busiest phase.
func (p *Population) requestsInFlight(r *route, wait time.Duration) int {
	return int(p.peak(func(g *group, rate float64) float64 {
		if g.way.route != r {
			return 0
		}
		return g.requestRate(rate) * max(wait, g.Arrivals.Every).Seconds()
	}))
}

// shardCount is enough for the busiest phase and no more, since an idle shard
// still polls. It leaves some cores to the readers.
func (p *Population) shardCount() int {
	cores := p.peak(func(g *group, rate float64) float64 {
		perWrite := writeCost + g.RecordBytes()*payloadByteCost
		if p.signing.Scheme == api.Ed25519 && !p.signing.pooled() {
			perWrite += ed25519Cost
		}
		cost := (g.requestRate(rate)*requestCost + rate*perWrite) * float64(1+min(g.Retry.Times, burstFactor))
		if g.Arrivals.Every > 0 {
			cost *= burstFactor
		}
		return cost
	})
	const least, most = 2, 16
	if p.part.Of > 1 {
		cores *= 2 // the part with the heaviest gateway drains the whole cluster's backlog
	}
	wanted := min(max(int(cores/shardLoad)+1, least), max(most, runtime.GOMAXPROCS(0)/2))
	// Senders are dealt to regions and to shards by turns. A shard with one region's makes fewer, larger requests.
	if regions := p.scenario.Cluster.Regions.Count(); p.part.Of == 1 {
		wanted = (wanted + regions - 1) / regions * regions
	}
	return max(min(wanted, runtime.GOMAXPROCS(0)*3/4), 1)
}
