package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/spread"
	"github.com/weirlog/weir/internal/storage/record"
)

// maxQueuedBytes of entries may wait for a follower's disk.
const maxQueuedBytes = 4 * maxSyncBytes

// Receive takes a message of Raft's or of the relays' from a trusted peer.
func (r *Raft) Receive(now time.Time, from *peers.Peer, m *wire.Message) {
	if spread.Carries(m) {
		r.takeReady() // a message just before this one may have begun its term
		if r.spread.Receive(now, from, m) && r.leader != raft.None && !r.Leading() {
			r.hearLeader(now, &raftpb.Message{Term: &r.term})
		}
	} else {
		r.step(now, from, m.Raft, m.NamedStart)
	}
}

// Spread is what carries entries, and the bodies that become them.
func (r *Raft) Spread() *spread.Layer { return r.spread }

func (r *Raft) takeReady() {
	if r.node.HasReady() {
		r.handle(r.node.Ready())
	}
}

// spreadEntries takes the new entries of each Ready, and what Raft will say once they are stored.
func (r *Raft) spreadEntries(entries []*raftpb.Entry, responses []*raftpb.Message) {
	if r.Leading() && len(entries) > 0 {
		r.spread.Send(r.Writer.now(), entries)
	}
	for _, m := range responses {
		if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
			r.noteMatch(record.Mark{Index: m.GetIndex(), Term: m.GetTerm()})
		}
	}
}

// noteMatch takes an index through which this log is that of a term's leader.
func (r *Raft) noteMatch(through record.Mark) {
	if wire.CompareEnds(through, r.acknowledged) > 0 {
		r.acknowledged = through
	}
}

// sendAppend sends one of Raft's own appends, if it is a probe.
func (r *Raft) sendAppend(to *peers.Peer, m *raftpb.Message) {
	probing := false
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		probing = probing || id == m.GetTo() && p.State == tracker.StateProbe
	})
	if !probing {
		return
	}
	// Raft sends a probe again at each heartbeat until it is answered, so on a thin link the copies would
	// queue for minutes. If the first was lost, an empty one gets the answer as well.
	if after := (record.Mark{Index: m.GetIndex(), Term: m.GetTerm()}); r.sentAfter[m.GetTo()] == after {
		m.Entries = nil
	} else if len(m.Entries) > 0 {
		r.sentAfter[m.GetTo()] = after
	}
	r.Peers.Send(to.Name, wire.Bulk, &wire.Message{Raft: m})
}

// spreadLog is a spread.Log.
type spreadLog struct{ *Raft }

// matched is how far this log is known to hold the entries of its term's leader.
func (l spreadLog) matched() uint64 {
	switch l.term {
	case l.last.Term:
		return l.last.Index
	case l.acknowledged.Term:
		return max(l.commit, l.acknowledged.Index)
	}
	return l.commit
}

func (l spreadLog) Standing() spread.Standing {
	s := spread.Standing{
		Term: l.term, Commit: l.commit, Base: l.storage.base.Index, Matched: record.Mark{Index: l.matched(), Term: l.last.Term},
		Full: l.Writer.queuedBytes >= maxQueuedBytes || l.applyingLags(), Idle: l.Writer.Idle(),
	}
	if s.Matched.Index != l.last.Index {
		s.Matched.Term = l.termAt(s.Matched.Index)
	}
	if l.leader != raft.None {
		s.Leader = l.Peers.WithID(l.leader)
	}
	return s
}

// termAt is for an entry that the log holds, durably or not.
func (l spreadLog) termAt(index uint64) uint64 {
	if e := l.Writer.queued(index); e != nil {
		return e.GetTerm()
	}
	term, _ := l.storage.Term(index)
	return term
}

func (l spreadLog) Append(now time.Time, after record.Mark, entries []*raftpb.Entry, commit uint64) {
	leader := l.Peers.WithID(l.leader)
	m := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(l.leader), To: &l.id, Term: new(l.term),
		Index: &after.Index, LogTerm: &after.Term, Entries: entries, Commit: &commit,
	}
	if l.passesGuards(now, leader, m, 0) {
		l.give(m)
		l.takeReady()
	}
}

func (l spreadLog) Read(first, through uint64, maxBytes int, done func(afterTerm uint64, entries []*raftpb.Entry)) {
	s := l.storage
	if !l.Leading() && first > l.Applied.Index && first <= l.matched() {
		done(l.termAt(first-1), l.unappliedFrom(first, min(through, l.matched()), maxBytes))
		return
	}
	end, firstRecent := min(through, l.matched(), s.last)+1, s.firstRecent()
	if !l.Leading() {
		end = min(end, l.Applied.Index+1) // later ones on the disk may be about to be overridden
	}
	afterTerm, err := s.Term(first - 1)
	switch {
	case err != nil || first >= end:
		done(0, nil)
	case first >= firstRecent:
		done(afterTerm, limit(s.recent[first-firstRecent:end-firstRecent], uint64(maxBytes)))
	default:
		var entries []*raftpb.Entry
		s.host.Go(host.Readers, func() {
			// The log store lists damage for repair, and a trim shows in the next pulse.
			entries, _ = s.log.Entries(first, min(end, firstRecent), maxBytes)
		}, func() { done(afterTerm, entries) })
	}
}

// unappliedFrom prefers what waits for the disk, since that overrides what is on it.
func (l spreadLog) unappliedFrom(first, through uint64, maxBytes int) (entries []*raftpb.Entry) {
	for index := first; index <= through && maxBytes > 0; index++ {
		e := l.Writer.queued(index)
		if e == nil {
			e = l.storage.recent[index-l.storage.firstRecent()]
		}
		entries, maxBytes = append(entries, e), maxBytes-len(e.Data)-entryOverhead
	}
	return entries
}

func (l spreadLog) Followers(visit func(p *peers.Peer, match uint64, matching bool)) {
	l.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if peer := l.Peers.WithID(id); peer != nil {
			visit(peer, p.Match, p.State == tracker.StateReplicate)
		}
	})
}
