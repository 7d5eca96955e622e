// Package spread gets a busy leader's entries to its followers without sending
// each of them a copy. The leader gives an entry to one follower, a different
// one each time, which relays it to the rest. In place of Raft's append, each
// follower gets a thin append that only names the entry.
//
// A follower makes the append whole before Raft sees it, so it acknowledges
// only what is on its own disk. A term and an index name one entry for good, so
// it does not matter who brought it. All that can go wrong here looks to Raft
// like a late or lost message.
package spread

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
)

// DefaultRate is about what a gigabit link carries. Below it, relaying would
// add a hop and gain nothing.
const DefaultRate = 128 << 20

// Network is a validator's links to the others.
type Network interface {
	// Send keeps the messages to one peer in order.
	Send(peer string, m *wire.Message)
	// Reach reports the round trip to a peer, and whether it has been heard lately.
	Reach(now time.Time, peer string) (roundTrip time.Duration, reachable bool)
	// Timeout is the election timeout.
	Timeout() time.Duration
}

// Layer lies between one Raft node and the network. It is driven by the
// validator's loop.
type Layer struct {
	sender   sender
	receiver receiver
}

// New returns a Layer that relays while that spares the leader more than rate
// bytes a second. It gives each whole append to step.
func New(network Network, rate float64, step func(now time.Time, from string, m *raftpb.Message)) *Layer {
	return &Layer{
		sender:   sender{network: network, meter: meter{threshold: rate}},
		receiver: receiver{network: network, step: step},
	}
}

// Send takes one of Raft's appends on its way to a follower.
func (l *Layer) Send(now time.Time, to string, m *raftpb.Message) { l.sender.send(now, to, m) }

// Acknowledged notes how far a follower's log has come.
func (l *Layer) Acknowledged(from string, index uint64) { l.sender.follower(from).acknowledged = index }

// Carries reports whether a message is for Receive.
func Carries(m *wire.Message) bool {
	return m.Raft.GetType() == raftpb.MsgApp || m.ThinAppend != nil || m.Relayed != nil || m.Missing != nil
}

// Receive takes a message from a trusted peer.
func (l *Layer) Receive(now time.Time, from string, m *wire.Message) {
	switch {
	case m.Missing != nil:
		l.sender.onMissing(now, from, m.Missing)
	case m.Relayed != nil:
		l.receiver.onRelayed(now, m.Relayed)
	case m.ThinAppend != nil:
		l.receiver.onAppend(now, from, m.ThinAppend.Append, m.ThinAppend.Relays)
	default:
		l.receiver.onAppend(now, from, m.Raft, nil)
	}
}

// Advance does what is due. It must be called every few milliseconds.
func (l *Layer) Advance(now time.Time) {
	l.sender.cache.trim(now, senderCacheBytes)
	l.receiver.advance(now)
}

// withEntries copies an append, since a message that has been sent must not change.
func withEntries(m *raftpb.Message, entries []*raftpb.Entry) *raftpb.Message {
	return &raftpb.Message{
		Type: m.Type, From: m.From, To: m.To, Term: m.Term,
		LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit, Entries: entries,
	}
}
