// Package spread gets the leader's entries to its followers, in place of Raft's appends.
//
// A validator that packs a Forward also sends that body to the followers. If it becomes an entry as it
// is, the leader sends them only its place in the order. The leader sends any other entry whole, in a run:
// straight to all while those are few, and otherwise down a tree of relays that enters each region at
// one follower. A follower puts all this in order, and asks a peer for what it lacks, whether a body was
// late or it has been away for an hour. So to lose a body costs only time.
//
// A run says what an append would: that these entries follow that one in the log of a term's
// leader. That is true whoever brings it, so the follower gives it to Raft as the leader's append,
// and acknowledges only what is on its own disk. Raft still finds where two logs part.
package spread

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

// Log is the validator's Raft node.
type Log interface {
	Standing() Standing
	// Append gives Raft the leader's entries after a mark, and its commit index.
	Append(now time.Time, after record.Mark, entries []*raftpb.Entry, commit uint64)
	// Read gives done, now or later, the entries from first on that are known to be in the leader's
	// log, if there are any, and the term of the one before.
	Read(first, through uint64, maxBytes int, done func(afterTerm uint64, entries []*raftpb.Entry))
	// Followers visits each linked one of a leader's. Until it is matching, Raft is probing it.
	Followers(visit func(p *peers.Peer, match uint64, matching bool))
}

// Standing is a Log at one moment.
type Standing struct {
	// The log holds the entries after Base.
	Term, Commit, Base uint64
	// Leader is nil unless it follows one.
	Leader *peers.Peer
	// Matched is the last entry that is known to be the leader's too.
	Matched record.Mark
	// Full is set while it should be given no more, and Idle while its disk has nothing to do.
	Full, Idle bool
}

// Layer lies between one Raft node and the network. It is driven by the validator's loop.
type Layer struct {
	links links
	log   Log

	term     uint64
	sender   *sender // nil unless it leads
	outlet   outlet
	shelf    shelf
	passer   passer
	receiver receiver
	server   server
	// turn is for the relays of its own bodies.
	turn int
}

// New returns a Layer that has heard of no term. While it sends under lightRate bytes a second, it spares no copies.
// Zero means the default.
func New(table *peers.Table, log Log, lightRate float64) *Layer {
	l := &Layer{links: links{table}, log: log}
	l.outlet, l.receiver = newOutlet(l.links, cmp.Or(lightRate, defaultLightRate)), l.newReceiver()
	l.passer = passer{links: l.links, spareBytes: mostResentBytes}
	l.server = server{links: l.links, log: log, askers: map[string]*asker{}}
	return l
}

// OnLeaderChange takes each change of Raft's term or leader.
func (l *Layer) OnLeaderChange(term uint64) {
	if l.sender = nil; term != l.term {
		l.term, l.receiver = term, l.newReceiver()
	}
}

// Send takes the entries that a leader has appended. Raft's probes bring the first of its term.
func (l *Layer) Send(now time.Time, entries []*raftpb.Entry) {
	if l.sender == nil {
		last := entries[len(entries)-1].GetIndex()
		l.sender = &sender{
			links: l.links, passer: &l.passer, outlet: &l.outlet, shelf: &l.shelf, log: l.log, term: l.term, sent: last,
			origins: map[string]*origin{}, spareBytes: mostEarlyBytes,
		}
		l.sender.advance(now)
		return
	}
	l.sender.add(now, entries)
}

// Flush sends the order of the entries that Send has taken since the last call.
func (l *Layer) Flush() {
	if l.sender != nil {
		l.sender.flush()
	}
}

// Tell fills in its part of a pulse to a peer.
func (l *Layer) Tell(now time.Time, peer string, pulse *wire.Pulse) {
	pulse.HostDelayMicros = l.outlet.hostDelay.Microseconds()
	if l.sender == nil {
		pulse.WantsBodies = l.receiver.skipped < l.receiver.sent
		return
	}
	pulse.WantsBodies, pulse.Lines = l.sender.wantsBodies(now, peer), l.outlet.describeLines(now)
}

// SparesLines reports whether the lines between regions have no room for a copy to each follower.
// Even a small Forward is then worth packing, since as a body it crosses only the lines from its own region.
func (l *Layer) SparesLines(now time.Time) bool { return l.outlet.sparesLines(now) }

// Carries reports whether a message is for Receive.
func Carries(m *wire.Message) bool {
	return m.Run != nil || m.Passed != 0 || m.Missing != nil || m.Body != nil || m.Order != nil
}

// Receive takes a message from a trusted peer. It reports whether that shows the leader to be alive.
func (l *Layer) Receive(now time.Time, from *peers.Peer, m *wire.Message) (heardLeader bool) {
	switch run := m.Run; {
	case run != nil:
		l.passer.relay(now, from.Name, run)
		if run.Term == l.term {
			l.receiver.onRun(now, from.Name, run)
			return !run.Answer
		}
	case m.Body != nil:
		l.onBody(now, m.Body)
	case m.Order != nil:
		if m.Order.Term == l.term {
			l.receiver.onOrder(now, m.Order)
			return true
		}
	case m.Missing.GetEarly():
		if l.sender != nil {
			l.sender.onEarlyRequest(now, from, m.Missing)
		}
	case m.Passed != 0:
		l.passer.onReceipt(now, from.Name, m.Passed)
	case l.sender == nil || !l.sender.onMissing(now, from.Name, m.Missing):
		l.server.onMissing(from.Name, m.Missing)
	}
	return false
}

// Advance does what is due. It must be called every few milliseconds.
func (l *Layer) Advance(now time.Time) {
	l.outlet.advance(now, l.log)
	l.shelf.expire(now)
	if l.passer.advance(now); l.sender != nil {
		l.sender.advance(now)
	} else {
		l.receiver.advance(now)
	}
}

// links is the links to the peers.
type links struct{ *peers.Table }

func (l links) send(peer string, m *wire.Message) { l.sendOn(wire.Bulk, peer, m) }

func (l links) sendOn(lane wire.Lane, peer string, m *wire.Message) {
	if p := l.Named(peer); p != nil && p.Trusted() {
		l.Send(peer, lane, m)
	}
}

func endOf(run *wire.Run) uint64 { return run.AfterIndex + uint64(len(run.Entries)) }

// entryOverhead is about what an entry costs in memory beyond its data.
const entryOverhead = 256

func size(entries []*raftpb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Data) + entryOverhead
	}
	return bytes
}
