package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/lab/payload"
	"github.com/weirlog/weir/internal/lab/poll"
	"github.com/weirlog/weir/internal/lab/report"
)

const (
	// A shard reads answers again once it has sent so many requests, or so many writes.
	sendBatch, sendBatchWrites = 32, 2048
	// A shard that is behind leaves writes in their backlogs. Making requests of them all would take
	// fresh memory, which puts it further behind.
	mostWritesWaiting, mostWritesOut = 1 << 14, 1 << 20
	// sweepEvery is how late a request may time out.
	sweepEvery = 10 * time.Millisecond
)

// transport carries requests for a shard's loop. It finishes each one, or gives
// it back to the shard to carry again if nothing of it was sent.
type transport interface {
	// send reports false if there is no room for the request now.
	send(r *request) bool
	// flush sends what send has left in buffers.
	flush()
	// poll takes in answers, and reports whether more may be waiting.
	poll() bool
	warm(ctx context.Context, inFlight int)
	close()
}

// shard is a loop that runs some of the senders. It signs and does its I/O
// outside its lock.
type shard struct {
	*Generator
	// Only the loop touches these.
	transports    []transport                    // by route
	waiting       [][]*request                   // by route, while its transport is full, until they are stale
	travelling    queue[time.Duration, *request] // on their way to another region
	writesWaiting int
	writesLimit   int // on writesOut, during a step
	turn          int // spreads requests over endpoints

	mu             sync.Mutex
	random         *rand.Rand
	arrivals       []queue[float64, *sender]     // by group: each sender's next expected count
	wakes          queue[time.Duration, *sender] // when pacers allow more
	delayed        queue[time.Duration, write]   // blind retries and resends
	asks           queue[time.Duration, *sender] // when writes are overdue
	packing        queue[time.Duration, *lane]   // when part-filled requests must go
	stirred        []*sender                     // may have something to send
	ready          []*request                    // for the loop to hand to a transport
	landed         []*request                    // ordered ones, for the loop to take their results
	spare          [][]*request                  // by group, since their sizes differ
	out, writesOut int                           // requests not yet finished, and their writes

	outboxes outboxes
	activity report.Activity
	tallies  map[report.Slot]*report.Tally
	recent   [][2]stretch // by region and group
}

// newShard takes every count-th sender of the population.
func newShard(generator *Generator, index, count int) *shard {
	p := generator.options.Population
	classes := len(p.groups) * p.scenario.Cluster.Regions.Count()
	s := &shard{
		Generator: generator, waiting: make([][]*request, len(generator.routes)),
		random:   rand.New(rand.NewPCG(p.scenario.Seed, uint64(p.part.Index*count+index))),
		arrivals: make([]queue[float64, *sender], len(p.groups)), spare: make([][]*request, len(p.groups)),
		tallies: map[report.Slot]*report.Tally{}, recent: make([][2]stretch, classes),
	}
	// A stream is shared, so a message packs the writes of a whole group in a region. That would cut bundles short.
	shared := make([]lane, classes)
	for i := index; i < len(p.senders); i += count {
		g := &p.senders[i]
		g.wake, g.lane, g.heavy = never, &g.ownLane, g.share > 0.5/float64(count*p.part.Of)
		if g.group.overGRPC && !g.group.Bundles {
			g.lane = &shared[int(g.region)*len(p.groups)+g.group.index]
		}
		if g.group.Ordered {
			g.order = &order{requests: pace.NewRequests(&g.pacer, *g.group.Timeout), turn: int(g.salt >> 32)}
		}
		if g.group.Deadline != 0 {
			g.timed = &timed{askAt: never}
		}
		g.unborn.expectedCount = g.gap(0)
		g.unsent = g.unborn
		s.arrivals[g.group.index].push(g.unborn.expectedCount, g)
	}
	return s
}

func (s *shard) run(ctx context.Context) {
	for ctx.Err() == nil && s.now() < 0 {
		time.Sleep(min(-s.now(), sweepEvery))
	}
	// A shard whose own senders are done may still have to carry another's requests.
	for done := false; ctx.Err() == nil && s.busyShards.Load() > 0; {
		more := false
		for _, t := range s.transports {
			more = t.poll() || more
		}
		s.mu.Lock()
		now := s.now()
		s.step(now)
		for _, r := range s.ready {
			s.writesWaiting += len(r.writes)
			s.waiting[r.group.way.index] = append(s.waiting[r.group.way.index], r)
		}
		s.ready = s.ready[:0]
		if !done && s.out == 0 && now >= s.schedule.Load().end() {
			done = true
			s.busyShards.Add(-1)
		}
		s.mu.Unlock()
		if !s.sendWaiting(now) && !more {
			poll.Rest()
		}
	}
}

// sendWaiting reports whether more could go at once.
func (s *shard) sendWaiting(now time.Duration) (more bool) {
	for s.travelling.due(now) {
		if _, r := s.travelling.pop(); !s.send(r) {
			s.carry(r)
		}
	}
	for route, waiting := range s.waiting {
		handed, writes := 0, 0
		for ; handed < len(waiting); handed++ {
			if handed == sendBatch || writes >= sendBatchWrites {
				more = true
				break
			}
			count := len(waiting[handed].writes)
			if !s.handOver(waiting[handed], now) {
				break
			}
			writes, s.writesWaiting = writes+count, s.writesWaiting-count
		}
		s.waiting[route] = slices.Delete(waiting, 0, handed)
		s.transports[route].flush()
	}
	return more
}

// handOver reports false if the request must wait for room.
func (s *shard) handOver(r *request, now time.Duration) bool {
	s.turn++
	if r.spread {
		r.spread = false
		s.shards[payload.Mix(uint64(s.turn))%uint64(len(s.shards))].carry(r)
		return true
	}
	way, turn := &r.group.way, s.turn
	if r.ordered() {
		turn = r.link.turn
	}
	var up bool
	r.endpoint, up = way.pick(r.region, turn)
	switch region := way.Endpoints[r.endpoint].Region; {
	case r.stale():
		r.finishAll(neverSent)
	case !up:
		r.finishAll(unreachable)
	case region != r.region && s.options.RoundTrips != nil:
		r.setReady()
		s.travelling.push(now+s.options.RoundTrips[r.region][region], r)
	default:
		return s.send(r)
	}
	return true
}

func (s *shard) send(r *request) bool {
	if r.link.assumed != "" { // its sender has given it up
		r.finishAll(outOfOrder)
		return true
	}
	return s.transports[r.group.way.index].send(r)
}

// carry queues a request for this shard to send.
func (s *shard) carry(r *request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ready = append(s.ready, r)
}

// step turns all that is due into requests.
func (s *shard) step(now time.Duration) {
	for _, r := range s.landed {
		s.land(r)
	}
	s.landed = s.landed[:0]
	s.writesLimit = min(s.writesOut+mostWritesWaiting-s.writesWaiting, mostWritesOut)
	s.arrive(now)
	if now < s.schedule.Load().end() {
		for s.delayed.due(now) {
			_, w := s.delayed.pop()
			s.sendAgain(&w)
		}
		for s.wakes.due(now) {
			if at, g := s.wakes.pop(); at == g.wake {
				g.wake = never
				s.stir(g)
			}
		}
		for s.asks.due(now) {
			if at, g := s.asks.pop(); at == g.timed.askAt && !g.timed.asking {
				s.ask(g, now)
			}
		}
		pumped := 0
		for ; pumped < len(s.stirred) && s.room(1) > 0; pumped++ {
			s.stirred[pumped].stirred = false
			s.pump(s.stirred[pumped], now)
		}
		s.stirred = slices.Delete(s.stirred, 0, pumped)
	}
	for s.packing.due(now) {
		if at, l := s.packing.pop(); l.open != nil && l.closes == at {
			s.dispatch(l, at)
		}
	}
}

// arrive puts new writes into their senders' backlogs.
func (s *shard) arrive(now time.Duration) {
	schedule := s.schedule.Load()
	for i := range s.arrivals {
		for q := &s.arrivals[i]; len(*q) > 0; {
			g := (*q)[0].value
			at := schedule.arrival(g.group, g.unborn.expectedCount)
			if at > now {
				break
			}
			s.countArrival(g, at)
			if g.advance(&g.unborn); g.timed != nil {
				s.hold(g)
			}
			q.replaceFirst(g.unborn.expectedCount, g)
			if g.wake == never {
				s.stir(g)
			} else {
				s.checkIn(g, now)
			}
		}
	}
}

// room is how many more writes the shard may send, in batches of a size. Beyond that, they stay in
// their backlogs, where they cost nothing, and are late when they leave.
func (s *shard) room(batch int) int {
	return min((s.options.Connections-s.out)*batch, s.writesLimit-s.writesOut)
}

func (s *shard) stir(g *sender) {
	if !g.stirred {
		g.stirred = true
		s.stirred = append(s.stirred, g)
	}
}
