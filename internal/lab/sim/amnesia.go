package sim

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/record"
	"github.com/weirlog/weir/internal/wire"
)

// barLasts is the least time for which a starting validator holds out for the
// best log in reach.
const barLasts = 3 * time.Second

// amnesia is a validator that runs under a Raft ID although its folder has gone
// back in time, and left no local trace of that.
type amnesia struct {
	id uint64
	// forgotten is where its log used to end.
	forgotten record.Mark
}

func compareLogs(pulse *wire.Pulse, m record.Mark) int {
	return cmp.Or(cmp.Compare(pulse.GetLastTerm(), m.Term), cmp.Compare(pulse.GetLastIndex(), m.Index))
}

// checkMemory sees whether an ID has come back with less than it had announced.
func (p *process) checkMemory(pulse *wire.Pulse) {
	past := &p.past
	if past.amnesia != nil && past.amnesia.id != pulse.RaftId {
		past.amnesia = nil
	}
	if pulse.StartCounter >= p.ledger.announced[pulse.RaftId] {
		return
	}
	if !past.traceless[pulse.RaftId] {
		p.failf("%s reuses Raft ID %x at counter %d, after announcing %d", p, pulse.RaftId, pulse.StartCounter, p.ledger.announced[pulse.RaftId])
	}
	p.reach("rollback with no local trace")
	past.amnesia = &amnesia{id: pulse.RaftId, forgotten: past.longest[pulse.RaftId]}
}

// checkAmnesiac lets such a validator do all that it likes, up to the one act that
// no design can prevent: a vote for a log older than the one it forgot, when no
// peer in reach has a newer note or a better log. That vote is left out, and counted.
func (p *process) checkAmnesiac(m *raftpb.Message) (mayLeave bool) {
	a := p.past.amnesia
	for _, pulse := range p.heard {
		for _, note := range pulse.GetNotes() {
			if note.RaftId == a.id && note.Run == p.said.Run && note.Earlier > p.said.StartCounter {
				p.failf("%s speaks in Raft, though a peer's note shows that it has forgotten something", p)
			}
		}
	}
	candidate := p.said
	if kind := m.GetType(); kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp {
		candidate = p.pulseOf(m.GetTo())
	}
	if m.GetReject() || compareLogs(candidate, a.forgotten) >= 0 {
		return true
	}
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		if holder := p.holderInReach(); holder != "" && p.now-p.startedAt < barLasts && !p.followed {
			p.failf("%s backs a log older than it had, while %s holds that and could lead", p, holder)
		}
	case raftpb.MsgVote, raftpb.MsgVoteResp:
		p.after(0, func() { p.do(p.leaveOut) })
		return false
	case raftpb.MsgHeartbeatResp, raftpb.MsgAppResp:
		p.followed = true
	default:
	}
	return true
}

func (p *process) pulseOf(id uint64) *wire.Pulse {
	for _, pulse := range p.heard {
		if pulse.GetRaftId() == id {
			return pulse
		}
	}
	return nil
}

func (p *process) holderInReach() string {
	for _, peer := range p.node.Status().Validators {
		pulse := p.heard[p.named(peer.Name).number]
		if peer.Reachable && peer.Voter && pulse.GetCanLead() && compareLogs(pulse, p.past.amnesia.forgotten) >= 0 {
			return peer.Name
		}
	}
	return ""
}

// leaveOut turns the rollback into a restore that shows.
func (p *process) leaveOut() {
	p.reach(leftOut)
	p.exit(nil)
	p.replaceDisk(p.drive.disk.Copy())
}

const leftOut = "left out: a rollback that cannot be detected"
