package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/storage/record"
)

// detour is the extra time, one way, between two sites.
const detour = 40 * ms

// network is the paths between machines, by sender and receiver.
type network [maxMachines][maxMachines]path

// path is one direction between two machines. Each fault lasts until its time.
type path struct {
	// A cut loses what is sent on a lane. A stall delivers it afterwards, as TCP does.
	cutUntil   [2]time.Duration
	stallUntil time.Duration
	// Until bypassUntil, runs of entries go straight to those for whom the receiver would relay them.
	bypassUntil time.Duration

	// While a path is thin, its bulk lane queues. Its control lane does not, so no silence gives it away.
	thinUntil      time.Duration
	bytesPerSecond int

	noiseUntil time.Duration
	noise      noise
}

// noise goes beyond what TCP can do: it loses and reorders inside a lane.
type noise struct {
	loss, overtaking float64
	delay            time.Duration
}

// socket is one end of a link.
type socket struct {
	owner  *process
	far    *socket
	closed bool
	// lastArrival keeps what this end sends in order, by lane.
	lastArrival [2]time.Duration
}

func (p *process) pathTo(other *machine) *path { return &p.network[p.number][other.number] }

func (p *process) reaches(other *machine) bool {
	path := p.pathTo(other)
	return p.now >= max(path.cutUntil[wire.Control], path.stallUntil)
}

// SetPeers implements host.Host.
func (p *process) SetPeers(addresses map[string]string) {
	for _, m := range p.machines {
		p.dials[m.number] = m.number != p.number && addresses[m.name] != ""
	}
}

// Drop implements host.Host.
func (p *process) Drop(peer string) { p.links[p.named(peer).number].close() }

// dial makes the links that are missing, from now on.
func (w *world) dial() {
	w.after(w.between(5*ms, 40*ms), w.dial)
	for _, from := range w.diallers() {
		for _, to := range w.machines {
			if from.process != nil {
				from.process.dialOnce(to)
			}
		}
	}
}

func (p *process) dialOnce(to *machine) {
	incumbent, linked, peer := &p.incumbents[to.number], p.sockets[to.number], to.process
	if p.paused() || linked != nil && !linked.far.owner.isTwin {
		return
	}
	if !p.dials[to.number] || peer == nil || peer.paused() || !p.reaches(to) || !peer.reaches(p.machine) {
		incumbent.Answered(0)
		return
	}
	if incumbent.Answered(peer.run); p.chance(0.5) && peer.admits(p) {
		linked.close()
		peer.sockets[p.number].close()
		near, far := &socket{owner: p}, &socket{owner: peer}
		near.far, far.far = far, near
		near.open()
		far.open()
	}
}

func (s *socket) open() {
	p, peer := s.owner, s.far.owner
	p.sockets[peer.number] = s
	p.after(0, func() {
		p.onLoop(func() {
			p.links[peer.number] = s
			p.node.OnCredential(peer.name, node.Credential{Dated: peer.certified, Listed: func() bool { return !peer.isTwin && !peer.unlisted }})
			p.node.OnLinkUp(peer.name)
		})
	})
}

// close tells the owner at once, and the far end if the path allows.
func (s *socket) close() {
	if s == nil || s.closed {
		return
	}
	p, peer := s.owner, s.far.owner
	s.closed, p.sockets[peer.number] = true, nil
	p.after(0, func() {
		p.onLoop(func() {
			p.links[peer.number], p.heard[peer.number] = nil, nil
			p.node.OnLinkDown(peer.name)
		})
	})
	if path := p.pathTo(peer.machine); p.now >= path.cutUntil[wire.Control] {
		p.at(max(p.now, path.stallUntil)+p.between(p.plan.latency, 3*p.plan.latency), s.far.close)
	}
}

// Send implements host.Host.
func (p *process) Send(peer string, lane wire.Lane, m *wire.Message) {
	to := p.named(peer)
	p.trace(uint64(p.number), uint64(to.number), uint64(m.Raft.GetType()), m.Raft.GetIndex(), m.Pulse.GetRun())
	s, path := p.links[to.number], p.pathTo(to)
	if p.checkSpeech(to, m); s == nil || s.closed || p.now < path.cutUntil[lane] {
		return
	}
	if (m.Run != nil || m.Order != nil) && p.now < path.bypassUntil {
		for _, route := range m.Run.GetPassTo() {
			passed := proto.CloneOf(m)
			passed.Run.PassTo = route.PassTo
			p.Send(route.Name, lane, passed)
		}
		return
	}
	if m.Pulse.GetWantsBodies() && p.installed < record.NewestLevel { // the last release knows of none
		m = proto.CloneOf(m)
		m.Pulse.WantsBodies = false
	}
	arrival := max(p.now, path.stallUntil) + p.between(p.plan.latency, p.plan.latency*5/4)
	if p.plan.distant[p.number] != p.plan.distant[to.number] {
		arrival += detour + p.plan.farther
	}
	if from, to := p.plan.regions[p.number], p.plan.regions[to.number]; from != to {
		arrival += max(from.delay, to.delay)
	}
	if start := max(arrival, s.lastArrival[lane]); lane == wire.Bulk && start < path.thinUntil {
		arrival = min(start+time.Duration(proto.Size(m))*time.Second/time.Duration(path.bytesPerSecond), path.thinUntil)
		for at := start + transport.TrickleEvery; at < arrival; at += transport.TrickleEvery {
			p.at(at, func() { s.far.receive(lane, &wire.Message{}) })
		}
	}
	noisy := p.now < path.noiseUntil
	if noisy {
		if p.chance(path.noise.loss) {
			return
		}
		arrival += p.between(0, path.noise.delay)
	}
	if !noisy || !p.chance(path.noise.overtaking) {
		arrival = max(arrival, s.lastArrival[lane])
		s.lastArrival[lane] = arrival
	}
	p.at(arrival, func() { s.far.receive(lane, m) })
}

func (s *socket) receive(lane wire.Lane, m *wire.Message) {
	if s.closed {
		return
	}
	p, peer := s.owner, s.far.owner
	if p.plan.encode {
		encoded, err := proto.Marshal(m)
		if m = new(wire.Message); err != nil || proto.Unmarshal(encoded, m) != nil {
			p.failf("a message from %s does not survive encoding", peer)
		}
	} else if m.Body != nil || len(m.Forward.GetPacked()) > 0 { // the receiver writes to these
		m = proto.CloneOf(m)
	}
	p.onLoop(func() {
		p.hear(peer.machine, m)
		p.node.OnMessage(peer.name, lane, m)
	})
}

// cut loses all that one group sends to another on some lanes, for a time.
func (w *world) cut(senders, receivers []*machine, until time.Duration, lanes ...wire.Lane) {
	w.onPaths(senders, receivers, func(p *path) {
		for _, lane := range lanes {
			p.cutUntil[lane] = until
		}
	})
}

// withhold keeps new entries from a group for a time, whoever would bring them.
func (w *world) withhold(group []*machine, until time.Duration) {
	w.onPaths(w.machines, group, func(p *path) { p.bypassUntil = until })
}

// separate cuts every path between a group and the rest.
func (w *world) separate(group []*machine, until time.Duration) {
	rest := without(w.machines, group...)
	w.cut(group, rest, until, wire.Control, wire.Bulk)
	w.cut(rest, group, until, wire.Control, wire.Bulk)
}

// thin caps each path to and from a group.
func (w *world) thin(group []*machine, bytesPerSecond int, until time.Duration) {
	narrow := func(p *path) { p.bytesPerSecond, p.thinUntil = bytesPerSecond, until }
	w.onPaths(group, w.machines, narrow)
	w.onPaths(w.machines, group, narrow)
}

func (w *world) onPaths(senders, receivers []*machine, change func(*path)) {
	for _, from := range senders {
		for _, to := range receivers {
			change(&w.network[from.number][to.number])
		}
	}
}
