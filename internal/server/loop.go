package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/validator/confirm"
)

const (
	queuedEvents = 1024
	// eventsPerTurn lets the node batch its work without starving its timers.
	eventsPerTurn = 256
	// queuedJobs is far more than the node ever has outstanding, so Go never
	// blocks the loop. The simulation checks that.
	queuedJobs    = 256
	readerWorkers = 6
	packWorkers   = 4
	openWorkers   = 3
)

type linkEvent = transport.Event[*wire.Message]

// loop is the goroutine that owns the node, and the node's host.Host.
type loop struct {
	call.Queue
	machine Machine
	node    *node.Node
	gate    *confirm.Gate
	links   *transport.Transport[*wire.Message]
	ingress ingressRunner

	events chan linkEvent
	done   chan func() // of jobs; apart from calls, so that clients cannot delay the disk
	wakeUp chan struct{}
	stop   func()
	// removed is the node's Removed, for other goroutines.
	removed atomic.Bool
	// recalled is closed once the node is no longer Recalling.
	recalled chan struct{}
	// turnedAfter is the time from started to the latest turn.
	started     time.Time
	turnedAfter atomic.Int64

	jobs    [host.Workers]chan func()
	workers sync.WaitGroup
}

func newLoop() *loop {
	l := &loop{
		events: make(chan linkEvent, queuedEvents), Queue: call.Queue{Calls: make(chan func(), queuedEvents), Stopped: make(chan struct{})},
		done: make(chan func(), int(host.Workers)*queuedJobs), wakeUp: make(chan struct{}, 1),
	}
	l.ingress.wakeUp = make(chan struct{}, 1)
	l.started, l.recalled = time.Now(), make(chan struct{})
	l.stop = sync.OnceFunc(func() { close(l.Stopped) })
	for worker, count := range []int{
		host.LogWriter: 1, host.LogAhead: 1, host.Upkeep: 1, host.Applier: 1,
		host.Readers: readerWorkers, host.Lookups: host.LookupWorkers, host.Gauge: 1, host.Packers: packWorkers, host.Openers: openWorkers,
	} {
		l.jobs[worker] = make(chan func(), queuedJobs)
		for range count {
			l.workers.Go(func() { l.work(l.jobs[worker]) })
		}
	}
	return l
}

func (l *loop) work(jobs <-chan func()) {
	for {
		select {
		case job := <-jobs:
			job()
		case <-l.Stopped:
			return
		}
	}
}

func (l *loop) Send(peer string, lane wire.Lane, m *wire.Message) { l.links.Send(peer, lane, m) }
func (l *loop) Drop(peer string)                                  { l.links.Drop(peer) }
func (l *loop) SetPeers(addresses map[string]string)              { l.links.SetPeers(addresses) }

func (l *loop) Go(worker host.Worker, work, done func()) {
	l.jobs[worker] <- func() {
		if work(); done != nil {
			l.done <- done
		}
	}
}

func (l *loop) deliver(event linkEvent) {
	select {
	case l.events <- event:
	case <-l.Stopped:
	}
}

func (l *loop) wake() { pause.Wake(l.wakeUp) }

// runsAfter waits, and reports whether the loop has yet to stop.
func (l *loop) runsAfter(wait time.Duration) bool {
	select {
	case <-l.Stopped:
		return false
	case <-time.After(wait):
		return true
	}
}

// run drives the node until it fails, or has drained after ctx ends.
func (l *loop) run(ctx context.Context) error {
	defer l.stop()
	defer l.ingress.start(l.node)()
	timer := time.NewTimer(0)
	var due time.Time
	recalled := sync.OnceFunc(func() { close(l.recalled) })
	for shutdown := ctx.Done(); l.node.Err() == nil && !l.node.Drained(); {
		select {
		case event := <-l.events:
			l.handle(event)
		case done := <-l.done:
			done()
		case do := <-l.Calls:
			do()
		case <-l.wakeUp:
		case <-timer.C:
			due = time.Time{}
		case <-shutdown:
			shutdown = nil
			l.node.Shutdown()
		}
		l.drain()
		if next := l.node.Advance(); !next.Equal(due) {
			due = next
			timer.Reset(time.Until(next))
		}
		l.turnedAfter.Store(int64(time.Since(l.started)))
		l.removed.Store(l.node.Removed())
		if !l.node.Recalling() {
			recalled()
		}
	}
	return l.node.Err()
}

// drain takes what else is waiting. Only the loop receives, so none of it blocks.
func (l *loop) drain() {
	for range len(l.done) {
		(<-l.done)()
	}
	for range min(len(l.events), eventsPerTurn) {
		l.handle(<-l.events)
	}
	for range min(len(l.Calls), eventsPerTurn) {
		(<-l.Calls)()
	}
}

func (l *loop) handle(event linkEvent) {
	switch event.Kind {
	case transport.Up:
		l.node.OnCredential(event.Peer, node.Credential{Dated: event.Dated, Listed: event.Listed})
		l.node.OnLinkUp(event.Peer)
	case transport.Down:
		l.node.OnLinkDown(event.Peer)
	case transport.Received:
		l.node.OnMessage(event.Peer, event.Lane, event.Message)
	}
}

// stuckAfter is far longer than any turn of the loop, which also turns when idle.
const stuckAfter = 5 * time.Second

// Healthy reports whether the loop is turning.
func (l *loop) Healthy() bool {
	return time.Since(l.started)-time.Duration(l.turnedAfter.Load()) < stuckAfter
}

func (l *loop) ready() bool { return l.node.Ingress.Ready() && l.Healthy() }

func (l *loop) refresh() bool {
	_, current := l.gate.Refresh()
	return current
}
