package sim

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

const (
	traceless = "rollback with no local trace"
	madeUpFor = "a forgetful validator was proved under its old ID"
)

// life is one Raft ID of a machine.
type life struct {
	promised promises
	// forgotten is set if the ID came back with less than it had promised.
	forgotten *promises

	// spoiled is set once its data has been destroyed, and traceless if the folder
	// alone may not show that.
	spoiled, traceless bool
	// lostThrough is the last entry of its oldest files, if it was proved without them. A proof does not bring them back.
	lostThrough uint64
	// retiring is a process that has begun to give the ID up, which its folder may not yet show.
	retiring *process
}

func (l *life) rolledBack() bool { return l.spoiled && l.traceless }

// promises is the most that has been said under a Raft ID.
type promises struct {
	counter uint64
	log     logEnd
}

type logEnd struct{ term, index uint64 }

func endOf(pulse *wire.Pulse) logEnd { return logEnd{pulse.GetLastTerm(), pulse.GetLastIndex()} }

func (e logEnd) before(other logEnd) bool {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index)) < 0
}

func (p *process) notePromises(m *wire.Message) {
	promised, end := &p.life.promised, endOf(p.said)
	promised.counter = max(promised.counter, p.marker.Counter())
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
	if promised := p.life.promised; p.startCounter < promised.counter {
		if !p.life.traceless {
			p.failf("%s reuses Raft ID %x at counter %d, after announcing %d", p, id, p.startCounter, promised.counter)
		}
		if !pulse.Unproved && p.formerStart == 0 {
			p.failf("%s has forgotten something, and starts as proved", p)
		}
		p.reach(traceless)
		p.life.forgotten, p.life.promised.counter = &promised, p.startCounter
	}
}

// checkProof holds a validator that was rolled back, and says that it is proved, to what it had promised.
// From then on it no longer counts among the minority with old disks.
func (p *process) checkProof(pulse *wire.Pulse) {
	if pulse.Unproved || !p.life.rolledBack() || pulse.Start.Id == p.formerStart {
		return
	}
	if forgotten := p.life.forgotten; forgotten != nil {
		if endOf(pulse).before(forgotten.log) {
			p.failf("%s is proved with a log that ends at %v, and it once held %v", p, endOf(pulse), forgotten.log)
		}
		p.reach(madeUpFor)
	}
	if p.past.lostFile {
		p.life.lostThrough = pulse.Base.GetIndex()
	}
	p.life.spoiled, p.life.forgotten, p.life.promised = false, nil, promises{}
}

// stored is the state that a start would find.
func (m *machine) stored() logstore.State {
	_, found, err := logstore.Preview(m.drive.disk.Clone(), logstore.Options{SegmentBytes: m.plan.segmentBytes, SectorBytes: memdisk.TearBytes})
	if err != nil {
		m.failf("reading a copy of %s's disk: %v", m, err)
	}
	return found.State
}
