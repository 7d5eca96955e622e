package sim

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

const gaveUncommitted = "a follower gave entries that it did not know to have committed"

// checkSpeech checks what a validator says against the truth.
func (p *process) checkSpeech(to *machine, m *wire.Message) {
	switch {
	case p.branching:
		p.said = cmp.Or(m.Pulse, p.said)
		return
	case p.stale():
		return
	case m.Run != nil && p.ledger.leaders[m.Run.Term] == p.said.GetRun():
		m = &wire.Message{Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: &m.Run.Term, Index: &m.Run.AfterIndex, Entries: m.Run.Entries}}
	case m.Order != nil:
		p.reach("a follower was sent only the order")
		named := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: &m.Order.Term, Index: new(m.Order.Places[0].Index - 1)}
		for _, place := range m.Order.Places {
			named.Entries = append(named.Entries, &raftpb.Entry{Term: &m.Order.Term, Index: &place.Index})
		}
		m = &wire.Message{Raft: named}
	case m.Body != nil && m.Body.Origin != p.name:
		p.reach("a follower relayed a body")
	case m.Missing.GetEarly():
		p.reach("a body was late")
	case m.Run != nil && !m.Run.Answer:
		p.reach("a follower relayed entries")
	case len(m.Run.GetEntries()) > 0:
		if p.reach("a follower gave missing entries"); m.Run.AfterIndex+uint64(len(m.Run.Entries)) > m.Run.Commit {
			p.reach(gaveUncommitted)
		}
	case m.Pulse != nil && !p.dismisses(to): // a pulse to a removed validator says nothing of its sender
		p.checkPulse(m.Pulse)
	}
	if p.life == nil {
		return
	}
	defer p.notePromises(m)
	if m.Forward != nil {
		p.checkForward(m.Forward)
	}
	if m.Raft == nil {
		return
	}
	switch m.Raft.GetType() {
	case raftpb.MsgVote:
		p.checkVote(m.Raft.GetTerm(), m.Raft.GetFrom())
	case raftpb.MsgVoteResp:
		if !m.Raft.GetReject() {
			p.checkVote(m.Raft.GetTerm(), m.Raft.GetTo())
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		p.checkLeader(m.Raft.GetTerm())
		for _, e := range m.Raft.Entries {
			if end := (logEnd{e.GetTerm(), e.GetIndex()}); p.ledger.proposed[end] == 0 {
				p.ledger.proposed[end] = p.now
			}
		}
	default:
	}
}

// dismisses reports that a process has applied another's removal, and knows of no later addition.
func (p *process) dismisses(other *machine) bool {
	return slices.Contains(p.node.State.Cluster().GetRemoved(), other.name) &&
		!slices.ContainsFunc(p.node.Status().Validators, func(v api.PeerStatus) bool { return v.Name == other.name })
}

func (p *process) checkPulse(pulse *wire.Pulse) {
	if pulse.RaftId != p.said.GetRaftId() {
		p.assume(pulse)
	}
	p.said = pulse
	p.checkProof(pulse)
	if mark, marks := pulse.Applied.Value(), p.ledger.marks; mark.Index < uint64(len(marks)) && mark != marks[mark.Index] {
		p.failf("%s has applied %+v, and the log holds %+v", p, mark, marks[mark.Index])
	}
}

// session is what has crossed the wire in one session of an ingress.
type session struct {
	// unsettled has been forwarded, and has had no receipt.
	unsettled, highestCeiling int64
}

func (p *process) checkForward(f *wire.Forward) {
	if slices.ContainsFunc(f.FoundAt, func(position uint64) bool { return position != 0 }) {
		p.reach("an ingress found a resend")
	}
	if len(f.Packed) > 0 {
		p.reach("packed Forward")
	}
	for _, c := range append(p.ledger.contentsIn(f.Records), p.ledger.contentsStoredIn(f.Packed)...) {
		if p.unforwarded[c]--; p.unforwarded[c] < 0 {
			p.failf("%s forwarded ID %s more often than it accepted it", p, c.id)
		}
		s := p.sessions[f.Session]
		if s.unsettled++; s.unsettled > s.highestCeiling {
			p.failf("%s has forwarded %d writes that have no receipt, and its ceiling is %d", p, s.unsettled, s.highestCeiling)
		}
	}
}

// hear notes what the checks need of a message on its way in.
func (p *process) hear(from *machine, m *wire.Message) {
	switch kind := m.Raft.GetType(); {
	case p.dismisses(from): // it must not be believed
	case m.Pulse != nil:
		p.heard[from.number] = m.Pulse
	case kind == raftpb.MsgApp:
		p.checkReadable(m.Raft.GetEntries())
	case m.Run != nil:
		p.checkReadable(m.Run.Entries)
	case m.Grant != nil:
		s := cmp.Or(p.sessions[m.Grant.Session], &session{})
		p.sessions[m.Grant.Session] = s
		s.highestCeiling = max(s.highestCeiling, m.Grant.Ceiling.GetWrites())
		for _, receipt := range m.Grant.Receipts {
			s.unsettled -= int64(receipt.Count)
		}
	}
}

// checkVote holds a vote, a candidate's own included, to what is on the disk.
func (p *process) checkVote(term, candidate uint64) {
	if p.checkedTerm == term {
		return
	}
	p.checkedTerm = term
	onDisk, readable, _ := p.durable()
	if readable && !p.rotten() && (onDisk.Term < term || onDisk.Term == term && onDisk.Vote != candidate) {
		p.failf("%s spoke of its vote in term %d before that was durable", p, term)
	}
}

func (p *process) checkLeader(term uint64) {
	if run, led := p.ledger.leaders[term]; led && run != p.said.Run {
		p.failf("%s leads term %d, which has been won before", p, term)
	}
	p.ledger.leaders[term] = p.said.Run
}
