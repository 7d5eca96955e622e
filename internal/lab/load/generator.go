package load

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// Receipt is an acknowledged write that is to be read back.
type Receipt struct {
	Attempt check.Attempt
	Gateway string
	ID      api.ID
	// Validator acknowledged it. It is -1 behind a proxy.
	Validator int
}

// Lookup is a gateway's signed question about one of its acknowledged writes.
type Lookup struct {
	Attempt check.Attempt
	Request api.OwnLookup
}

// Observer hears of acknowledgements, and makes the gateways' requests that are no writes.
// It is called from many goroutines, and must not block.
type Observer interface {
	// Acked takes a time since the start of the load.
	Acked(position uint64, at time.Duration)
	ReadBack(Receipt)
	LookUp(Lookup)
	// CheckIn sends a signed request, and ignores its answer.
	CheckIn(api.CheckIn)
	// Expire sends one that lists IDs. It calls done on another goroutine, with nil if there was no answer.
	Expire(request api.CheckIn, done func([]api.Fate))
}

// Options configures a Generator.
type Options struct {
	Population *Population
	LogID      api.LogID
	// Epoch, if set, is the one that ordered requests name.
	Epoch uint64
	// Groups that go through edges take that route, and the others Main.
	Main, Edges Route
	// RoundTrips, if set, delays each request from one region to an endpoint in another.
	RoundTrips [][]time.Duration
	// Connections is the most HTTP connections to hold at once, and the most
	// requests that one shard has out.
	Connections int
	Ledger      *check.Ledger
	Observer    Observer
}

// Generator runs a Population's load. It is safe for concurrent use.
type Generator struct {
	options    Options
	routes     []*route
	stopProbes context.CancelFunc
	shards     []*shard
	busyShards atomic.Int32
	start      time.Time
	sinceEpoch time.Duration            // of start, from 1970
	schedule   atomic.Pointer[schedule] // changes only while every shard is locked
}

// New prepares a generator. Call Close when done with it.
func New(options Options) (*Generator, error) {
	g := &Generator{options: options}
	g.schedule.Store(fullSchedule(options.Population.scenario))
	g.layRoutes()
	count := options.Population.shardCount()
	g.busyShards.Store(int32(count))
	for i := range count {
		shard := newShard(g, i, count)
		g.shards = append(g.shards, shard)
		for _, r := range g.routes {
			t, err := g.newTransport(shard, r, count)
			if err != nil {
				g.Close()
				return nil, err
			}
			shard.transports = append(shard.transports, t)
		}
	}
	return g, nil
}

// layRoutes gives each group its way.
func (g *Generator) layRoutes() {
	p := g.options.Population
	var open context.Context
	open, g.stopProbes = context.WithCancel(context.Background())
	given, laid := map[string]Route{"": g.options.Main, scenario.ThroughEdges: g.options.Edges}, map[string]*route{}
	for i := range p.groups {
		through, key := p.groups[i].Through, p.groups[i].Through
		if p.groups[i].BadSignatures == 1 && given[through].Protocol == HTTP { // an edge judges each connection
			key += " by forgers"
		}
		if laid[key] == nil {
			laid[key] = &route{
				Route: given[through], index: len(g.routes), health: make([]health, len(given[through].Endpoints)),
				regional: len(p.scenario.Cluster.Regions) > 1, open: open,
			}
			g.routes = append(g.routes, laid[key])
		}
		p.groups[i].way = newWay(laid[key], p.groups[i].Via, p.scenario.Cluster.Regions.Count())
	}
}

func (g *Generator) newTransport(s *shard, r *route, shards int) (transport, error) {
	switch r.Protocol {
	case GRPC:
		return newStreamSet(s, r)
	case Trunks:
		return newTrunkSet(s, r), nil
	}
	pools := 0
	for _, other := range g.routes {
		if other.Protocol == HTTP {
			pools += shards
		}
	}
	return newPool(s, r, max(g.options.Connections/pools, 1))
}

// Warm gets the connections and the memory that the busiest phase should need, so that neither
// the first second nor the start of a rush measures handshakes or page faults. It stops
// getting memory when ctx is done.
func (g *Generator) Warm(ctx context.Context) {
	limits.GrowTable(g.options.Connections)
	p := g.options.Population
	var shards sync.WaitGroup
	for _, r := range g.routes {
		inFlight := p.requestsInFlight(r, typicalWait)
		if !r.Direct {
			inFlight = max(inFlight, min(p.requestsInFlight(r, proxyWait), mostWarm*len(r.Endpoints)))
		}
		for _, shard := range g.shards {
			shards.Go(func() { shard.transports[r.index].warm(ctx, inFlight/len(g.shards)) })
		}
	}
	heap := p.peak(func(_ *group, rate float64) float64 { return rate * heapPerRate })
	for range g.shards {
		shards.Go(func() { touchHeap(ctx, int(min(heap, mostHeap))/len(g.shards)) })
	}
	shards.Wait()
	runtime.GC()
}

// touchHeap has the host supply some pages, which a virtual machine can be very slow to do.
func touchHeap(ctx context.Context, size int) {
	memory := make([]byte, size)
	for at := 0; at < size && ctx.Err() == nil; at += os.Getpagesize() {
		memory[at] = 1
	}
}

// Start begins the first phase at a moment that may lie ahead. The channel
// closes once the last phase has ended and every attempt has its outcome, or
// once ctx is done.
func (g *Generator) Start(ctx context.Context, at time.Time) <-chan struct{} {
	g.start, g.sinceEpoch = at, time.Duration(at.UnixNano())
	var shards sync.WaitGroup
	for i := range g.options.Population.groups {
		if group := &g.options.Population.groups[i]; group.sample != nil {
			shards.Go(func() { g.lookUp(ctx, group) })
		}
	}
	for _, shard := range g.shards {
		shards.Go(func() { shard.run(ctx) })
	}
	done := make(chan struct{})
	go func() {
		shards.Wait()
		close(done)
	}()
	return done
}

// Close closes the connections. The load must have ended, or never started.
func (g *Generator) Close() {
	for _, shard := range g.shards {
		for _, t := range shard.transports {
			t.close()
		}
	}
	g.stopProbes()
	for _, r := range g.routes {
		r.probes.Wait()
	}
}

func (g *Generator) now() time.Duration { return time.Since(g.start) }

// Phases returns when each phase runs, as things stand.
func (g *Generator) Phases() []report.Span { return g.schedule.Load().spans }

// EndPhase ends a phase that has begun, and starts the next.
func (g *Generator) EndPhase(phase int) {
	for _, shard := range g.shards {
		shard.mu.Lock()
		defer shard.mu.Unlock()
		clear(shard.recent)
	}
	g.schedule.Store(g.schedule.Load().cut(phase, g.now()))
}

// Outboxes counts the writes that gateways hold, waiting or in flight, and
// gives the age of the oldest.
func (g *Generator) Outboxes() (writes int64, oldest time.Duration) {
	for _, shard := range g.shards {
		shard.mu.Lock()
		writes += shard.outboxes.total
		oldest = max(oldest, shard.outboxes.oldestAge(g.now()))
		shard.mu.Unlock()
	}
	return writes, oldest
}

// Collect visits what was counted since the last call. A slot may come many times.
func (g *Generator) Collect(visit func(report.Slot, *report.Tally)) {
	for _, shard := range g.shards {
		shard.mu.Lock()
		tallies := shard.tallies
		shard.tallies = map[report.Slot]*report.Tally{}
		clear(shard.recent)
		shard.mu.Unlock()
		for slot, tally := range tallies {
			visit(slot, tally)
		}
	}
}

// Activity returns when gateways asked and were answered.
func (g *Generator) Activity() (all report.Activity) {
	for _, shard := range g.shards {
		shard.mu.Lock()
		all.Merge(&shard.activity)
		shard.mu.Unlock()
	}
	return all
}
