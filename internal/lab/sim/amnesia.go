package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// holdOutLasts is the least time for which a starting validator holds out for the
	// best log in reach.
	holdOutLasts = 3 * time.Second
	// loneWait is how long a sole voter must wait for a warning.
	loneWait = 300 * ms

	leftOut = "left out: a rollback that cannot be detected"
	forked  = "a forked folder was emptied"
)

// life is one Raft ID of a machine.
type life struct {
	promised promises
	// forgotten is set if the ID came back with less than it had promised.
	forgotten *promises

	// spoiled is set once its data has been destroyed, and traceless if the folder
	// alone may not show that.
	spoiled, traceless bool
}

func (l *life) rolledBack() bool { return l.spoiled && l.traceless }

// promises is the most that has been said under a Raft ID.
type promises struct {
	counter, term uint64
	log           logEnd
}

type logEnd struct{ term, index uint64 }

func endOf(pulse *wire.Pulse) logEnd { return logEnd{pulse.GetLastTerm(), pulse.GetLastIndex()} }

func (e logEnd) before(other logEnd) bool {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index)) < 0
}

func (p *process) notePromises(m *wire.Message) {
	promised, end := &p.life.promised, endOf(p.said)
	promised.counter = max(promised.counter, m.Counter)
	if kind := m.Raft.GetType(); kind != raftpb.MsgPreVote && kind != raftpb.MsgPreVoteResp {
		promised.term = max(promised.term, m.Raft.GetTerm())
	}
	// A leader's own copy counts toward a majority without a word.
	holds := m.Raft.GetType() == raftpb.MsgApp || m.Raft.GetType() == raftpb.MsgAppResp && !m.Raft.GetReject()
	if index := m.Raft.GetIndex() + uint64(len(m.Raft.GetEntries())); holds && index > end.index {
		end = logEnd{m.Raft.GetTerm(), index}
	}
	if promised.log.before(end) {
		promised.log = end
	}
}

// assume checks the Raft ID that a process has begun to run under.
func (p *process) assume(pulse *wire.Pulse) {
	past, id := &p.past, pulse.RaftId
	if old := past.lives[past.lastID]; id != past.lastID && old != nil && !old.spoiled && !old.traceless &&
		p.ledger.roster().Member(p.name).GetVoter() == past.lastID {
		p.failf("%s gave up its vote, though nothing happened to its data", p)
	}
	if past.lives[id] == nil {
		past.lives[id] = &life{traceless: p.rotten()}
	}
	past.lastID, p.life = id, past.lives[id]
	if promised := p.life.promised; pulse.StartCounter < promised.counter {
		if !p.life.traceless {
			p.failf("%s reuses Raft ID %x at counter %d, after announcing %d", p, id, pulse.StartCounter, promised.counter)
		}
		p.reach("rollback with no local trace")
		p.life.forgotten = &promised
	}
}

// checkAmnesiac lets a validator that has forgotten its promises do all that it
// likes, up to the one act that no design can prevent: breaking one of them when
// no peer in reach has a newer note or a better log. That is left out, and counted.
func (p *process) checkAmnesiac(to *machine, m *raftpb.Message) (mayLeave bool) {
	p.checkUnwarned()
	forgotten, kind := p.life.forgotten, m.GetType()
	candidate := endOf(p.said)
	if kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp {
		candidate = p.asked[to.number]
	}
	breaks := false
	switch {
	case m.GetReject():
	case kind == raftpb.MsgPreVote || kind == raftpb.MsgPreVoteResp:
		if candidate.before(forgotten.log) && !p.followed && p.now-p.startedAt < holdOutLasts && p.holderInReach() {
			p.failf("%s backs a log older than it had, while a voter in reach holds that and could lead", p)
		}
	case kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp:
		breaks = candidate.before(forgotten.log) || m.GetTerm() <= forgotten.term
	case kind == raftpb.MsgHeartbeatResp || kind == raftpb.MsgAppResp:
		breaks, p.followed = m.GetTerm() < forgotten.term, true
	}
	if !breaks || !p.life.spoiled {
		return true // a flipped byte is no excuse
	}
	p.after(0, func() { p.do(p.leaveOut) })
	return false
}

func (p *process) checkUnwarned() {
	for from, pulse := range p.heard {
		if pulse == nil || p.dismisses(p.machines[from]) {
			continue // a removed validator must not be believed
		}
		for _, note := range pulse.GetNotes() {
			if note.RaftId == p.said.GetRaftId() && note.Run == p.said.GetRun() && note.Earlier > p.said.GetStartCounter() {
				p.failf("%s speaks in Raft, though a peer's note shows that it has forgotten something", p)
			}
		}
	}
}

// leadsAloneInThePast reports that act in a founder that has gone back to when it
// was the only voter. It is its own majority, so it needs no message to be elected.
func (p *process) leadsAloneInThePast() bool {
	last := p.past.lives[p.past.lastID]
	if last == nil || !last.rolledBack() || p.life != nil && p.life.forgotten == nil || p.now-p.startedAt < loneWait {
		return false
	}
	conf := p.node.State.Cluster().GetConf()
	if len(conf.GetVoters()) != 1 || len(conf.GetVotersOutgoing()) > 0 || p.node.Status().Phase != api.PhaseLeader {
		return false
	}
	p.checkUnwarned()
	return true
}

// emptyForked does what the validator's last words ask of its operator.
func (m *machine) emptyForked(cause error) {
	if !slices.ContainsFunc(slices.Collect(maps.Values(m.past.lives)), (*life).rolledBack) {
		m.failf("%s calls its folder forked, and it was never rolled back", m)
	}
	m.reach(forked)
	m.exit(cause)
	m.wipe()
}

func (p *process) holderInReach() bool {
	for _, peer := range p.node.Status().Validators {
		pulse := p.heard[p.named(peer.Name).number]
		if peer.Reachable && peer.Voter && pulse.GetCanLead() && !endOf(pulse).before(p.life.forgotten.log) {
			return true
		}
	}
	return false
}

// leaveOut turns the rollback into a restore that shows.
func (p *process) leaveOut() {
	p.reach(leftOut)
	p.exit(nil)
	p.spoil(false)
	p.drive.disk = p.drive.disk.Copy()
}
