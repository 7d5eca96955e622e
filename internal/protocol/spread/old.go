package spread

// A busy leader of release 0.4.0 relays single entries, and sends appends that only name them.
// During an upgrade its followers take both as runs. This file goes when that release does.

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

// oldAppends is what a follower keeps from Raft until the relayed entries have come.
type oldAppends struct {
	end    record.Mark
	thinAt time.Time
	// The log has waited for the entry after matched since stuckSince.
	matched    uint64
	stuckSince time.Time
}

func (l *Layer) receiveOld(now time.Time, from *peers.Peer, m *wire.Message) {
	if e := m.Relayed.GetEntry(); e != nil {
		for _, name := range m.Relayed.PassTo {
			l.links.send(name, &wire.Message{Relayed: &wire.Relayed{Entry: e}})
		}
		if e.GetTerm() == l.term { // it never relays the first of a term
			l.receiver.hold(&wire.Run{AfterIndex: e.GetIndex() - 1, AfterTerm: l.term, Entries: []*raftpb.Entry{e}})
		}
	} else if thin := m.ThinAppend; thin.GetAppend().GetTerm() == l.term && len(thin.GetRelays()) == len(thin.GetAppend().GetEntries()) {
		l.holdOld(now, from, thin.GetAppend(), thin.GetRelays())
		l.receiver.old.thinAt = now
	}
}

// Holds takes a whole append that has overtaken relayed entries, and that Raft would therefore reject.
func (l *Layer) Holds(now time.Time, from *peers.Peer, m *raftpb.Message) bool {
	old := &l.receiver.old
	if m.GetType() != raftpb.MsgApp || m.GetTerm() != l.term || now.Sub(old.thinAt) > l.links.Timeout() || old.end.Index <= l.log.Standing().Matched.Index {
		return false
	}
	l.holdOld(now, from, m, nil)
	return true
}

func (l *Layer) holdOld(now time.Time, from *peers.Peer, m *raftpb.Message, relays []string) {
	end, term := m.GetIndex(), m.GetLogTerm()
	for i, e := range m.GetEntries() {
		if relays == nil || relays[i] == "" {
			l.receiver.hold(&wire.Run{AfterIndex: end, AfterTerm: term, Entries: []*raftpb.Entry{e}})
		}
		end, term = end+1, e.GetTerm()
	}
	l.receiver.onRun(now, from.Name, &wire.Run{AfterIndex: end, Commit: m.GetCommit()})
	if old := &l.receiver.old; end > old.end.Index {
		old.end = record.Mark{Index: end, Term: term}
	}
}

// rejectOldGap has Raft reject an append once an entry has been missing for a timeout, so that the leader
// sends all from there again. Without that it sends an entry again only once, and only within two seconds.
func (r *receiver) rejectOldGap(now time.Time, s Standing) {
	old := &r.old
	if s.Leader == nil || s.Full || s.Matched.Index != old.matched || old.end.Index <= old.matched {
		old.matched, old.stuckSince = s.Matched.Index, now
	} else if lag, _ := r.links.BulkLag(now, s.Leader); now.Sub(old.stuckSince)-lag > r.links.Timeout() {
		old.stuckSince = now
		r.log.Append(now, old.end, nil, r.commit)
	}
}
