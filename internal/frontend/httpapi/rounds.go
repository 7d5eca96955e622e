package httpapi

import (
	"context"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/sockets"
)

const (
	// groupSize is how many requests one core takes in a round: about a millisecond's work.
	groupSize = 48
	// longestRun is how long rounds follow one another before the rest of the validator gets a turn.
	longestRun = time.Millisecond
	// sweepEvery is how often connections are checked for having been idle or slow for too long.
	sweepEvery = 2 * time.Second
)

// Cores shares the cores between the rounds and the rest of a validator.
type Cores interface {
	// Yield returns once what else was ready has had the chance to run.
	Yield()
	// Behind is told at each round how long the oldest request has waited.
	Behind(wait time.Duration)
	// Accepted is told how long each new connection waited for that, even if its client has given up.
	Accepted(wait time.Duration)
	// Answered is told how many answers a round has, and for how many of them the client has hung up.
	Answered(answers, unheard int)
}

// rounds serves single writes on connections that have no goroutine. In each round it
// sends the answers that are ready, then reads the requests that have come, and submits
// them together. So they share a wake-up, a lock, a message to the leader and their
// signature checks. Each connection has one request at a time, so the limit on
// connections bounds every queue here.
type rounds struct {
	server   *Server
	set      *sockets.Set[*client]
	queue    queue
	suspects suspects
	// taken is what the present round reads.
	taken []*client
	// adopted is how many connections have come from fasthttp with a request since the last poll.
	adopted int
	// workspaces is one for each core that a round has used.
	workspaces []*workspace
	cores      int
	gather     gathering
	finished   chan struct{}

	wake chan struct{}
	mu   sync.Mutex
	// added and answered wait for the next round.
	added, answered []*client
	closed          bool
}

// roundState is the rounds' part of a client.
type roundState struct {
	stage stage
	// since is when it reached its stage.
	since time.Time
	// begun is when the first bytes came of a TLS record that has yet to end, or zero.
	begun time.Time
	// abandoned is set if its client has probably given up. It may only have shut down its
	// sending side, so it is owed an answer, and gets the cheapest.
	abandoned bool
	// judged is whether any of its writes has proved genuine or forged.
	judged bool
	// wasteful is whether it has sent far more TLS than text, since a new write of it last committed.
	wasteful bool
	pending
}

type stage int

const (
	resting   stage = iota
	queued          // in the queue, or being read
	submitted       // waiting for its result
	leaving         // for fasthttp
	ended
)

func newRounds(s *Server, cores int) (r *rounds, err error) {
	r = &rounds{server: s, cores: cores, wake: make(chan struct{}, 1), finished: make(chan struct{})}
	if r.set, err = sockets.NewSet[*client](r.ring); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *rounds) ring() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// add takes a connection whose socket is detached.
func (r *rounds) add(c *client) {
	c.onResult = func() { r.hand(&r.answered, c) }
	if !r.hand(&r.added, c) {
		c.Close()
	}
}

func (r *rounds) hand(to *[]*client, c *client) (taken bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return false
	}
	if *to = append(*to, c); len(*to) == 1 {
		r.ring()
	}
	return true
}

// run returns once ctx has ended and every submitted write has been answered.
func (r *rounds) run(ctx context.Context) {
	defer close(r.finished)
	defer r.set.Close()
	defer context.AfterFunc(ctx, r.ring)()
	var (
		added, answered []*client
		timer           = time.NewTimer(sweepEvery)
		now             = time.Now()
		rested, swept   = now, now
		pollAt          time.Time
	)
	for {
		r.mu.Lock()
		added, r.added, answered, r.answered = r.added, added[:0], r.answered, answered[:0]
		stopping := ctx.Err() != nil
		r.closed = stopping && r.set.Len()+len(added) == 0
		r.mu.Unlock()
		if r.closed {
			return
		}
		now = time.Now()
		r.adopt(added, now)
		r.answer(answered, now)
		clear(added)
		clear(answered)
		if !now.Before(pollAt) {
			pause := r.gather.pause(r.poll(now), now)
			if r.server.validators != nil {
				pause = min(pause, edgePause)
			}
			switch r.read(now); {
			case len(r.queue) > 0:
			case pause > 0:
				pollAt = now.Add(pause)
			default:
				r.set.Arm()
			}
		}
		r.readSuspects(stopping)
		if stopping || now.Sub(swept) >= sweepEvery {
			swept = now
			r.sweep(now, stopping)
		}

		switch {
		case (len(r.queue) == 0 || pollAt.After(now)) && len(r.wake) == 0 && (!stopping || r.set.Len() > 0):
			rest := sweepEvery
			if pollAt.After(now) {
				rest = time.Until(pollAt)
			}
			if len(r.suspects.queue) > 0 {
				rest = min(rest, time.Until(r.suspects.readAt))
			}
			timer.Reset(rest)
			select {
			case <-r.wake:
			case <-timer.C:
			}
			rested = time.Now()
		case time.Since(rested) >= longestRun && r.server.Cores != nil:
			r.server.Cores.Yield()
			rested = time.Now()
		}
		select {
		case <-r.wake:
		default:
		}
	}
}

func (r *rounds) adopt(added []*client, now time.Time) {
	for _, c := range added {
		if r.set.Add(c.socket, c) != nil {
			c.Close()
			continue
		}
		if c.stage, c.since = resting, now; len(c.unread) > 0 || r.server.TLS != nil { // TLS may have read ahead
			r.adopted += min(len(c.unread), 1)
			r.enqueue(c, now)
		}
	}
}

func (r *rounds) enqueue(c *client, now time.Time) {
	c.stage, c.since, c.abandoned = queued, now, false
	if r.server.isSuspect(c) {
		r.suspects.queue = append(r.suspects.queue, c)
	} else {
		r.queue = append(r.queue, c)
	}
}

func (r *rounds) poll(now time.Time) (arrivals int) {
	arrivals, r.adopted = r.adopted, 0
	r.set.Poll(func(c *client) {
		if c.stage == resting {
			arrivals++
			r.enqueue(c, now)
		}
	})
	return arrivals
}

func (r *rounds) answer(answered []*client, now time.Time) {
	if len(answered) == 0 {
		return
	}
	unheard := 0
	for _, c := range answered {
		if r.gather.note(&c.batch.Results[0], now.Sub(c.since)); c.socket.HungUp() {
			unheard++
		}
	}
	r.server.countAnswers(len(answered), unheard)
	r.share(answered, (*workspace).answer)
	r.settle(answered, now)
}

func (r *rounds) read(now time.Time) {
	if len(r.queue) == 0 {
		return
	}
	if r.server.Cores != nil {
		r.server.Cores.Behind(now.Sub(r.queue[0].since))
	}
	if now.Sub(r.queue[0].since) > behindAfter {
		r.server.flood.noteBehind(now)
		if r.server.isTLSEdge() {
			r.server.accepts.slow(now, behindAfter, handshakeEvery/time.Duration(len(r.server.rounds)))
		}
	}
	if gone := r.readFrom(&r.queue, now); gone > 0 {
		r.server.countAnswers(gone, gone)
	}
}

// readFrom counts the connections that it has closed unread, since their clients had given up.
func (r *rounds) readFrom(q *queue, now time.Time) (gone int) {
	r.taken = q.take(r.taken[:0], groupSize*r.coresFor(len(*q)), now)
	r.share(r.taken, (*workspace).submit)
	for _, c := range r.taken {
		if c.stage == ended && c.socket.Reset() && now.Sub(c.since) > behindAfter {
			gone++
		}
	}
	r.settle(r.taken, now)
	clear(r.taken)
	return gone
}

// coresFor uses another core only for a whole group, since waking one is costly.
func (r *rounds) coresFor(clients int) int {
	if clients < 2*groupSize {
		return 1
	}
	return min(clients/groupSize, r.cores)
}

// share divides some work among the cores, and waits for it.
func (r *rounds) share(clients []*client, work func(*workspace, []*client)) {
	cores := r.coresFor(len(clients))
	for len(r.workspaces) < cores {
		r.workspaces = append(r.workspaces, newWorkspace(r.server))
	}
	if cores == 1 {
		work(r.workspaces[0], clients)
		return
	}
	var others sync.WaitGroup
	for i := 1; i < cores; i++ {
		others.Go(func() { work(r.workspaces[i], clients[len(clients)*i/cores:len(clients)*(i+1)/cores]) })
	}
	work(r.workspaces[0], clients[:len(clients)/cores])
	others.Wait()
}

// settle acts on the stages at which the workspaces have left some connections.
func (r *rounds) settle(clients []*client, now time.Time) {
	for _, c := range clients {
		if heard := c.socket.TakeHeard(); c.stage != resting {
			c.begun = time.Time{}
		} else if heard && c.begun.IsZero() {
			c.begun = now
		}
		switch c.since = now; {
		case c.stage == ended:
			r.end(c)
		case c.stage == leaving, c.stage == resting && c.socket.Blocked():
			r.set.Remove(c.socket)
			go r.server.fromRounds(c)
		case c.stage == resting && c.socket.Readable():
			r.enqueue(c, now)
		}
	}
}

func (r *rounds) sweep(now time.Time, stopping bool) {
	for c := range r.set.All() {
		slow := !c.begun.IsZero() && now.Sub(c.begun) >= headerTimeout
		if c.stage == resting && (stopping || slow || now.Sub(c.since) >= limits.IdleTimeout) {
			r.end(c)
		}
	}
}

func (r *rounds) end(c *client) {
	r.set.Remove(c.socket)
	c.Close()
}
