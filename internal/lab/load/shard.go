package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/lab/payload"
	"github.com/weirlog/weir/internal/lab/poll"
	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/lab/scenario"
)

const (
	// sendBatch is the most requests sent before a shard reads answers again.
	sendBatch = 32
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
	warm(inFlight int)
	close()
}

// shard is a loop that runs some of the gateways. It signs and does its I/O
// outside its lock.
type shard struct {
	*Generator
	transport transport
	linger    time.Duration
	turn      int // spreads requests over endpoints; only the loop touches it

	mu       sync.Mutex
	random   *rand.Rand
	arrivals []queue[float64, *gateway]     // by group: each gateway's next mark
	wakes    queue[time.Duration, *gateway] // when pacers allow more
	delayed  queue[time.Duration, write]    // blind retries and resends
	packing  queue[time.Duration, *lane]    // when part-filled requests must go
	stirred  []*gateway                     // may have something to send
	ready    []*request                     // for the loop to hand to the transport
	spare    []*request
	out      int // requests not yet finished

	outboxes  outboxes
	activity  report.Activity
	tallies   map[report.Slot]*report.Tally
	lastSlot  report.Slot
	lastTally *report.Tally
}

// newShard takes every count-th gateway of the population.
func newShard(g *Generator, index, count int) *shard {
	p := g.options.Population
	s := &shard{
		Generator: g, linger: batchLinger,
		random:   rand.New(rand.NewPCG(p.scenario.Seed, uint64(p.part.Index*count+index))),
		arrivals: make([]queue[float64, *gateway], len(p.groups)),
		tallies:  map[report.Slot]*report.Tally{},
	}
	// A stream is shared, so a message packs the writes of a whole group.
	var groupLanes []lane
	if p.scenario.Interface == scenario.GRPC {
		groupLanes, s.linger = make([]lane, len(p.groups)), streamLinger
	}
	for i := index; i < len(p.identities); i += count {
		gw := &gateway{identity: &p.identities[i], wake: never}
		gw.lane = &gw.ownLane
		if groupLanes != nil {
			gw.lane = &groupLanes[gw.group.index]
		} else {
			gw.heavy = gw.weight > 0.5/float64(count*p.part.Of)
		}
		gw.unborn.mark = gw.gap(0)
		gw.unsent = gw.unborn
		s.arrivals[gw.group.index].push(gw.unborn.mark, gw)
	}
	return s
}

func (s *shard) run(ctx context.Context) {
	for ctx.Err() == nil && s.now() < 0 {
		time.Sleep(min(-s.now(), sweepEvery))
	}
	// Requests wait here only while the transport is full, until they are stale.
	var waiting []*request
	// A shard whose own gateways are done may still have to carry another's requests.
	for done := false; ctx.Err() == nil && s.busyShards.Load() > 0; {
		more := s.transport.poll()
		s.mu.Lock()
		now := s.now()
		s.step(now)
		waiting, s.ready = append(waiting, s.ready...), s.ready[:0]
		if !done && s.out == 0 && now >= s.schedule.Load().end() {
			done = true
			s.busyShards.Add(-1)
		}
		s.mu.Unlock()

		handed := 0
		for handed < min(len(waiting), sendBatch) && s.handOver(waiting[handed]) {
			handed++
		}
		waiting = slices.Delete(waiting, 0, handed)
		s.transport.flush()
		if !more && handed < sendBatch {
			poll.Rest()
		}
	}
}

// handOver reports false if the request must wait for room.
func (s *shard) handOver(r *request) bool {
	s.turn++
	if r.spread {
		r.spread = false
		s.shards[payload.Mix(uint64(s.turn))%uint64(len(s.shards))].carry(r)
		return true
	}
	endpoint, up := s.endpoints.pick(r.group.Via, s.turn)
	switch {
	case r.stale():
		r.finishAll(neverSent)
	case !up:
		r.finishAll(unreachable)
	default:
		r.endpoint = endpoint
		return s.transport.send(r)
	}
	return true
}

// carry queues a request for this shard to send.
func (s *shard) carry(r *request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ready = append(s.ready, r)
}

// step turns all that is due into requests.
func (s *shard) step(now time.Duration) {
	s.arrive(now)
	if now < s.schedule.Load().end() {
		for s.delayed.due(now) {
			_, w := s.delayed.pop()
			s.sendAgain(w)
		}
		for s.wakes.due(now) {
			if at, gw := s.wakes.pop(); at == gw.wake {
				gw.wake = never
				s.stir(gw)
			}
		}
		pumped := 0
		for ; pumped < len(s.stirred) && s.room() > 0; pumped++ {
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

// arrive puts new writes into their gateways' outboxes.
func (s *shard) arrive(now time.Duration) {
	schedule := s.schedule.Load()
	for i := range s.arrivals {
		for q := &s.arrivals[i]; len(*q) > 0; {
			gw := (*q)[0].value
			at := schedule.arrival(gw.group, gw.unborn.mark)
			if at > now {
				break
			}
			s.countArrival(gw, at)
			gw.advance(&gw.unborn)
			q.replaceFirst(gw.unborn.mark, gw)
			if gw.wake == never {
				s.stir(gw)
			} else {
				s.checkIn(gw, now)
			}
		}
	}
}

// room is how many more requests the shard may make. Beyond that, writes stay in
// their outboxes, where they cost nothing, and are late when they leave.
func (s *shard) room() int { return s.options.Connections - s.out }

func (s *shard) stir(gw *gateway) {
	if !gw.stirred {
		gw.stirred = true
		s.stirred = append(s.stirred, gw)
	}
}
