package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/marker"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	maxAdded    = 2
	maxMachines = 9 + maxAdded
	spareBytes  = 64 << 10
	refreshWait = 500 * ms
	never       = time.Duration(1<<63 - 1)
)

// machine is a validator's hardware. It outlives its processes.
type machine struct {
	*world
	number int
	name   string

	// installed is the level that its release reads.
	installed record.Level
	// certified is the date of its certificate.
	certified int64
	// unlisted is set while it runs at another address than the log lists.
	unlisted bool
	// archived is what it finds in the archive, if a script sets that.
	archived record.Mark

	drive  drive
	marker *marker.Marker
	// hostID changes only if a script says so. Otherwise a new host passes for the last, as a clone of it would.
	hostID uint64
	proved bool // as its process last said, in this boot
	// formerStart is the start that a marker on a former host has brought back, if one has.
	formerStart uint64
	process     *process // nil while it is down
	// downUntil keeps the supervisor from starting it.
	downUntil time.Duration
	past      past
	// twin is the latest clone to have run under its name, which has isTwin set.
	twin   *machine
	isTwin bool
	// badClock is set for good once clockOffset has been moved by a fault.
	clockOffset time.Duration
	badClock    bool
}

func (w *world) addMachine() *machine {
	m := &machine{world: w, number: len(w.machines), name: fmt.Sprintf("v%d", len(w.machines)+1), installed: record.NewestLevel, marker: new(marker.Marker)}
	m.drive = drive{disk: memdisk.New(), handles: map[string]*file{}}
	m.past = past{lives: map[uint64]*life{}}
	w.machines = append(w.machines, m)
	return m
}

func (w *world) named(name string) *machine {
	for _, m := range w.machines {
		if m.name == name {
			return m
		}
	}
	return nil
}

func (m *machine) String() string  { return m.name }
func (m *machine) address() string { return m.name + ":1" }

// process is one run of a validator, and its node's host.Host.
type process struct {
	*machine
	node      *node.Node
	startedAt time.Duration
	origin    time.Time // of its clock
	dead      bool

	ingressWoken bool
	ingressDue   time.Time

	turnAt      time.Duration
	pausedUntil time.Duration
	backlog     []func() // what came during a pause

	run        uint64 // as the transport tells processes apart
	dials      [maxMachines]bool
	incumbents [maxMachines]transport.Incumbent
	// sockets is the links as the transport has them, and links as the node has
	// been told of them.
	sockets, links [maxMachines]*socket
	workers        workers

	// said is its latest pulse, and heard the latest from each peer.
	said  *wire.Pulse
	heard [maxMachines]*wire.Pulse

	life         *life // nil until it has spoken
	startCounter uint64
	checkedTerm  uint64 // of its last vote
	compared     uint64 // the position through which its log has been checked
	// diskFailed excuses an exit.
	diskFailed bool
	// readFailedAt is when a spell last failed one of its reads, or zero.
	readFailedAt time.Duration
	// unforwarded counts the attempts at each content that it accepted and may forward.
	unforwarded map[*content]int
	sessions    map[uint64]*session
}

// start runs the validator, unless it is running or must stay down.
func (m *machine) start() {
	if m.process != nil || m.now < m.downUntil {
		return
	}
	m.tell("%s starts", m)
	p := &process{machine: m, startedAt: m.now, turnAt: never, unforwarded: map[*content]int{}, sessions: map[uint64]*session{}}
	seeds, regions := map[string]string{}, map[string]string{}
	listed := m.machines
	if !m.plan.listsEveryPeer {
		listed = listed[:max(m.plan.validators, m.number+1)]
	}
	for _, other := range listed {
		seeds[other.name] = other.address()
		if region := m.plan.regions[other.number].name; region != "" {
			regions[other.name] = region
		}
	}
	origin := time.Unix(1_800_000_000, 0).Add(m.between(0, time.Second))
	m.runs++
	m.process, p.run, p.startCounter = p, m.runs, m.stored().Counter
	var err error
	p.node, err = node.Open(node.Options{
		Name: m.name, Seeds: seeds, Regions: regions, JoinEpoch: m.ledger.joinEpoch, Lab: true, FoundingTokenSHA256: founderToken[:], Disk: folder{m.drive.disk, p}, Host: p,
		Now: func() time.Time { return origin.Add(m.now) }, Random: newRandom(m.random.Uint64()),
		TimeOfDay: m.timeOfDay, ClockSettled: m.clockOffset == 0, Log: slog.New(listener{m}), Wake: p.wake, WakeIngress: p.wakeIngress, Refresh: p.refresh, Marker: m.marker, HostID: 1 + m.hostID, Uptime: func() time.Duration { return time.Hour + m.now }, TrustOwnDisk: m.plan.trustOwnDisk,
		AskArchive: func(*wire.Cluster) {
			p.after(ms, func() { p.onLoop(func() { p.node.OnArchiveEnd(m.archived, m.archived, nil) }) })
		},
		PackBytes: m.plan.packBytes, WorkerBytes: m.plan.workerBytes, LightRate: m.plan.lightRate,
		AheadBytes: aheadBytes, SegmentBytes: m.plan.segmentBytes, SectorBytes: memdisk.TearBytes,
		IndexSpan: m.plan.indexSpan, SpareBytes: spareBytes,
		ReplayBytes: int(4 * m.plan.segmentBytes), Reads: m.installed, HoldLevel: time.Second,
		BatchCacheBytes: int(2 * m.plan.segmentBytes), // so small in most runs that reads reach the disk
	})
	switch {
	case err == nil:
		p.origin = origin
		p.wake()
	case p.diskFailed || p.stoppedByRead(err) || errors.Is(err, syscall.ENOSPC):
		m.exit(err)
	default:
		m.failf("%s cannot start: %v", m, err)
	}
}

// kill ends the process at once. Its peers see its links close.
func (m *machine) kill() {
	p := m.process
	if p == nil {
		return
	}
	for _, s := range p.sockets {
		s.close()
	}
	p.dead, m.process = true, nil
	p.workers.stop()
	m.drive.disk.Restart()
	m.abandonUnsynced()
}

// reboot ends the process, and leaves its disk unproved.
func (m *machine) reboot() {
	m.kill()
	m.marker, m.proved = new(marker.Marker), false
}

// cutPower ends the process without a word to its peers.
func (m *machine) cutPower() {
	if p := m.process; p != nil {
		for _, s := range p.sockets {
			if s != nil {
				s.closed = true
			}
		}
	}
	m.reboot()
	m.drive.disk.PowerLoss(m.random)
	clear(m.drive.cached[:])
}

func (m *machine) keepDown(until time.Duration) {
	m.downUntil = max(m.downUntil, until)
	m.at(until, m.start)
}

func (m *machine) exit(cause error) {
	m.tell("%s exits: %v", m, cause)
	m.kill()
	m.keepDown(m.now + m.between(50*ms, 500*ms))
}

func (p *process) paused() bool { return p.now < p.pausedUntil }

func (p *process) pause(until time.Duration) {
	p.pausedUntil = until
	p.at(until, p.resume)
}

func (p *process) resume() {
	for len(p.backlog) > 0 && !p.paused() && !p.dead {
		next := p.backlog[0]
		p.backlog = p.backlog[1:]
		next()
	}
}

// do runs something in the process as soon as that can run anything.
func (p *process) do(step func()) {
	switch {
	case p.dead:
	case p.paused() || len(p.backlog) > 0:
		p.backlog = append(p.backlog, step)
	default:
		step()
	}
}

// onLoop is do for a step after which the loop advances the node.
func (p *process) onLoop(step func()) {
	p.do(func() {
		step()
		p.wake()
	})
}

func (p *process) wake() {
	if p.turnAt > p.now+p.plan.grain {
		p.turnBy(p.now + p.between(time.Microsecond, p.plan.grain))
	}
}

func (p *process) turnBy(when time.Duration) {
	p.turnAt = when
	p.at(when, func() {
		if p.turnAt == when {
			p.do(p.turn)
		}
	})
}

// turn is one round of a server's loop.
func (p *process) turn() {
	p.turnAt = never
	next := p.node.Advance().Sub(p.origin)
	p.proved = !p.node.Unproved()
	if !p.stale() {
		p.ledger.observe(p)
	}
	switch err := p.node.Err(); {
	case p.emptyIfSuperseded():
	case err != nil && !p.diskFailed && !p.stoppedByRead(err) && (!p.past.tainted || !errors.Is(err, logstore.ErrUnrepairable)):
		p.failf("%s stopped: %v", p, err)
	case err != nil:
		p.reach("exit on a disk failure")
		p.node.CloseIngress()
		p.exit(err)
	case p.node.Drained():
		p.reach("graceful stop")
		p.node.CloseIngress()
		if len(p.workers.tasks) == 0 {
			err = p.node.Close()
		}
		p.exit(err)
	case next < p.turnAt:
		p.turnBy(max(next, p.now+time.Microsecond))
	}
}

// refresh blocks a Submit until a barrier has passed or failed.
func (p *process) refresh() (current bool) {
	if !p.node.Current() {
		return false
	}
	t := p.workers.running
	p.after(0, func() {
		p.onLoop(func() {
			p.node.Barrier(refreshWait, func(ok bool) {
				current = ok
				p.resumeAt(p.now, t)
			})
		})
	})
	return t.suspend() && current
}
