package sim

import (
	"iter"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/protocol/host"
)

// maxJobs is the length of a server's queues, beyond which its loop would block.
const maxJobs = 256

// aheadBytes is so few that most syncs have an append beside them.
const aheadBytes = 512

// task is a coroutine. It stands still inside a sync while the rest of the
// world moves on, yet only one thing ever runs at a time.
type task struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
	then  func()
	// waits is set if its syncs take time.
	waits bool
}

// suspend reports false if the process died meanwhile.
func (t *task) suspend() bool { return t.yield(struct{}{}) }

type job struct{ work, done func() }

// workers is what a process does off its loop.
//
// A coroutine cannot wait for a mutex that a suspended one holds, and the log
// store holds two across syncs. So an upkeep job starts between the log writer's
// jobs, and its syncs take no time if it is changing the log (a repair or a
// trim). All else overlaps freely.
type workers struct {
	tasks   []*task
	running *task

	queued  [host.Readers][]job
	busy    [host.Readers]bool
	reading int
	// appliedAt is when the last job of the applier will be done.
	appliedAt time.Duration
	// external, if not nil, takes the next job, which the checks have asked for.
	external *job
}

func (ws *workers) stop() {
	for _, t := range ws.tasks {
		t.stop()
	}
}

// spawn starts a task, and calls then when it has ended.
func (p *process) spawn(waits bool, body, then func()) {
	t := &task{then: then, waits: waits}
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		body()
	})
	p.workers.tasks = append(p.workers.tasks, t)
	p.step(t)
}

func (p *process) step(t *task) {
	ws := &p.workers
	ws.running = t
	_, suspended := t.next()
	ws.running = nil
	if !suspended {
		ws.tasks = slices.DeleteFunc(ws.tasks, func(other *task) bool { return other == t })
		t.then()
	}
}

func (p *process) resumeAt(when time.Duration, t *task) {
	p.at(when, func() { p.do(func() { p.step(t) }) })
}

// Go implements host.Host. A job's work and its done are separate events.
func (p *process) Go(worker host.Worker, work, done func()) {
	ws := &p.workers
	if done == nil {
		done = func() {}
	}
	switch {
	case ws.external != nil:
		*ws.external = job{work, done}
	case worker == host.Applier:
		p.applyLater(work, done)
	case worker == host.Openers:
		p.openLater(work, done)
	case worker == host.Packers && p.now >= p.faultsEnd:
		// Packing reads no disk, so only in a storm is it held up like a cold read.
		ws.reading++
		p.after(p.around(ms/2), func() {
			p.do(func() {
				work()
				ws.reading--
				p.after(p.around(ms/2), func() { p.do(func() { p.onLoop(done) }) })
			})
		})
	case worker >= host.Readers:
		ws.reading++
		p.soon(func() {
			p.afterReads(work, func() {
				ws.reading--
				p.soon(func() { p.onLoop(done) })
			})
		})
	default:
		ws.queued[worker] = append(ws.queued[worker], job{work, done})
		p.after(p.between(0, ms/10), func() { p.do(p.startJobs) })
	}
	if max(ws.reading, len(ws.queued[host.LogWriter]), len(ws.queued[host.LogAhead]), len(ws.queued[host.Upkeep])) > maxJobs {
		p.failf("%s has more than %d jobs waiting for one worker", p, maxJobs)
	}
}

// soon runs a step of a read, which now and then is cold.
func (p *process) soon(step func()) {
	wait := p.around(ms / 2)
	if p.chance(0.03) {
		wait = p.around(60 * ms)
	}
	p.after(wait, func() { p.do(step) })
}

func (p *process) startJobs() {
	ws := &p.workers
	for _, worker := range []host.Worker{host.Upkeep, host.LogWriter, host.LogAhead} {
		if ws.busy[worker] || ws.busy[host.LogWriter] && worker != host.LogAhead || len(ws.queued[worker]) == 0 {
			continue
		}
		next := ws.queued[worker][0]
		ws.queued[worker], ws.busy[worker] = ws.queued[worker][1:], true
		readsBefore := p.drive.readUntil
		p.spawn(worker == host.LogWriter, next.work, func() {
			ws.busy[worker] = false
			ends := p.now
			if worker == host.Upkeep && p.drive.readUntil != readsBefore {
				ends = p.drive.readUntil // upkeep paces itself by how long its reads take
			}
			p.at(ends, func() { p.onLoop(next.done) })
			p.after(p.between(0, ms/10), func() { p.do(p.startJobs) })
		})
	}
}
