// Package spread gets the leader's entries to its followers, in place of Raft's appends.
//
// The leader sends each new run of entries once, down a tree of relays that enters each region
// at one follower. A follower puts the runs in order, and asks a peer for any that it lacks,
// whether a relay was late or it has been away for an hour.
//
// A run says what an append would: that these entries follow that one in the log of a term's
// leader. That is true whoever brings it, so the follower gives it to Raft as the leader's append,
// and acknowledges only what is on its own disk. Raft still finds where two logs part.
package spread

import (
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
	passer   passer
	receiver receiver
	server   server
}

// New returns a Layer that has heard of no term.
func New(table *peers.Table, log Log) *Layer {
	l := &Layer{links: links{table}, log: log}
	l.receiver = newReceiver(l.links, log)
	l.passer = passer{links: l.links, spareBytes: mostResentBytes}
	l.server = server{links: l.links, log: log, askers: map[string]*asker{}}
	return l
}

// Serves reports whether a peer takes runs. Raft must send an older release each entry itself.
func Serves(p *peers.Peer) bool { return p.Pulse.Reads() >= record.NewestBatchLevel }

// OnLeaderChange takes each change of Raft's term or leader.
func (l *Layer) OnLeaderChange(term uint64) {
	if l.sender = nil; term != l.term {
		l.term, l.receiver = term, newReceiver(l.links, l.log)
	}
}

// Send takes the entries that a leader has appended. Raft's probes bring the first of its term.
func (l *Layer) Send(now time.Time, entries []*raftpb.Entry) {
	if l.sender == nil {
		last := entries[len(entries)-1].GetIndex()
		l.sender = &sender{links: l.links, passer: &l.passer, log: l.log, term: l.term, sent: last}
		l.sender.advance(now)
		return
	}
	l.sender.add(now, entries)
}

// Carries reports whether a message is for Receive.
func Carries(m *wire.Message) bool {
	return m.Run != nil || m.Passed != 0 || m.Missing != nil || m.ThinAppend != nil || m.Relayed != nil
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
	case m.Passed != 0:
		l.passer.onReceipt(now, from.Name, m.Passed)
	case m.Missing == nil:
		l.receiveOld(now, from, m)
	case l.sender == nil || !l.sender.onMissing(now, from.Name, m.Missing):
		l.server.onMissing(from.Name, m.Missing)
	}
	return false
}

// Advance does what is due. It must be called every few milliseconds.
func (l *Layer) Advance(now time.Time) {
	if l.passer.advance(now); l.sender != nil {
		l.sender.advance(now)
	} else {
		l.receiver.advance(now)
	}
}

// links is the bulk lanes to the peers.
type links struct{ *peers.Table }

func (l links) send(peer string, m *wire.Message) {
	if p := l.Named(peer); p != nil && p.Trusted() && (m.Run == nil || Serves(p)) {
		l.Send(peer, wire.Bulk, m)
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
