package spread

// A busy leader of release 0.4.0 relays single entries, and sends appends that only name them.
// During an upgrade its followers take both as runs. This file goes when that release does.

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
)

func (l *Layer) receiveOld(now time.Time, from *peers.Peer, m *wire.Message) {
	if e := m.Relayed.GetEntry(); e != nil {
		for _, name := range m.Relayed.PassTo {
			l.links.send(name, &wire.Message{Relayed: &wire.Relayed{Entry: e}})
		}
		if e.GetTerm() == l.term { // it never relays the first of a term
			l.receiver.hold(&wire.Run{AfterIndex: e.GetIndex() - 1, AfterTerm: l.term, Entries: []*raftpb.Entry{e}})
		}
	} else if thin := m.ThinAppend; thin.GetAppend().GetTerm() == l.term && len(thin.GetRelays()) == len(thin.GetAppend().GetEntries()) {
		l.receiver.named, l.receiver.namedAt = l.holdOld(now, from, thin.GetAppend(), thin.GetRelays()), now
	}
}

// Holds takes a whole append that has overtaken relayed entries, and that Raft would therefore reject.
func (l *Layer) Holds(now time.Time, from *peers.Peer, m *raftpb.Message) bool {
	r := &l.receiver
	if m.GetType() != raftpb.MsgApp || m.GetTerm() != l.term || now.Sub(r.namedAt) > l.links.Timeout() || r.named <= l.log.Standing().Matched.Index {
		return false
	}
	r.named = max(r.named, l.holdOld(now, from, m, nil))
	return true
}

func (l *Layer) holdOld(now time.Time, from *peers.Peer, m *raftpb.Message, relays []string) (end uint64) {
	end, term := m.GetIndex(), m.GetLogTerm()
	for i, e := range m.GetEntries() {
		if relays == nil || relays[i] == "" {
			l.receiver.hold(&wire.Run{AfterIndex: end, AfterTerm: term, Entries: []*raftpb.Entry{e}})
		}
		end, term = end+1, e.GetTerm()
	}
	l.receiver.onRun(now, from.Name, &wire.Run{AfterIndex: end, Commit: m.GetCommit()})
	return end
}
