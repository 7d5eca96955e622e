package load

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/poll"
	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// Endpoint is a proxy or a validator that takes writes.
type Endpoint struct {
	Address string      // host:port
	TLS     *tls.Config // nil for plain text
}

// Receipt is an acknowledged write that is to be read back.
type Receipt struct {
	Attempt  check.Attempt
	Gateway  string
	ID       api.ID
	Endpoint int // that acknowledged it
}

// Observer hears of acknowledgements, from many goroutines. It must not block.
type Observer interface {
	Acked(position uint64, at time.Time)
	ReadBack(Receipt)
	// CheckIn sends a signed request, and ignores its answer.
	CheckIn(api.CheckIn)
}

// Options configures a Generator.
type Options struct {
	Population *Population
	LogID      api.LogID
	Endpoints  []Endpoint
	// Direct says that each endpoint is one validator, and not a proxy.
	Direct bool
	// Trunks says that each endpoint is a builtin proxy, which takes many requests on one connection.
	Trunks bool
	// Connections is the most HTTP connections to hold at once, and the most
	// requests that one shard has out.
	Connections int
	Ledger      *check.Ledger
	Observer    Observer
}

// Generator runs a Population's load. It is safe for concurrent use.
type Generator struct {
	options    Options
	endpoints  *endpoints
	shards     []*shard
	busyShards atomic.Int32
	start      time.Time
	schedule   atomic.Pointer[schedule] // changes only while every shard is locked
}

// New prepares a generator. Call Close when done with it.
func New(options Options) (*Generator, error) {
	s := options.Population.scenario
	g := &Generator{options: options, endpoints: newEndpoints(options.Endpoints)}
	g.schedule.Store(fullSchedule(s))
	count := options.Population.shardCount()
	g.busyShards.Store(int32(count))
	for i := range count {
		shard := newShard(g, i, count)
		var err error
		switch {
		case s.Interface == scenario.GRPC:
			shard.transport, err = newStreamSet(shard)
		case options.Trunks:
			shard.transport = newTrunkSet(shard)
		default:
			shard.transport, err = newPool(shard, max(options.Connections/count, 1))
		}
		if err != nil {
			g.Close()
			return nil, err
		}
		g.shards = append(g.shards, shard)
	}
	return g, nil
}

// Warm opens the connections that the busiest phase should need, so that the
// start of a rush does not measure handshakes.
func (g *Generator) Warm() {
	poll.GrowTable()
	inFlight := g.options.Population.requestsInFlight(typicalWait)
	if !g.options.Direct {
		inFlight = max(inFlight, min(g.options.Population.requestsInFlight(proxyWait), mostWarm*len(g.options.Endpoints)))
	}
	var shards sync.WaitGroup
	for _, shard := range g.shards {
		shards.Go(func() { shard.transport.warm(inFlight / len(g.shards)) })
	}
	shards.Wait()
}

// Start begins the first phase at a moment that may lie ahead. The channel
// closes once the last phase has ended and every attempt has its outcome, or
// once ctx is done.
func (g *Generator) Start(ctx context.Context, at time.Time) <-chan struct{} {
	g.start = at
	var shards sync.WaitGroup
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
		shard.transport.close()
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
		shard.tallies, shard.lastTally = map[report.Slot]*report.Tally{}, nil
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
