package marker

import (
	"sync/atomic"

	"github.com/weirlog/weir/internal/storage/record"
)

// History is a log, by part of its ID, and a base epoch. Restores counts those that led to that epoch, with forced recoveries.
type History struct{ Log, Epoch, Restores uint64 }

// Place says which folder a marker's counter speaks of, and what that held. The marks have no positions.
type Place struct {
	History
	RaftID       uint64
	Last, Commit record.Mark
}

// place is a Place in a marker. It says nothing while log is zero.
type place struct {
	log, epoch, restores, raftID                 atomic.Uint64
	lastTerm, lastIndex, commitTerm, commitIndex atomic.Uint64
}

// Place is that of the folder which Ahead compares with. It is zero if none is known.
func (m *Marker) Place() Place {
	p := &m.place
	if p.log.Load() == 0 {
		return Place{}
	}
	return Place{
		History: History{p.log.Load(), p.epoch.Load(), p.restores.Load()}, RaftID: p.raftID.Load(),
		Last:   record.Mark{Term: p.lastTerm.Load(), Index: p.lastIndex.Load()},
		Commit: record.Mark{Term: p.commitTerm.Load(), Index: p.commitIndex.Load()},
	}
}

// SetPlace does nothing between Clear and Settle, so that the last proved folder stays known.
func (m *Marker) SetPlace(to Place) {
	p := &m.place
	if m.owed.Load() != 0 {
		return
	}
	if m.Place().History != to.History {
		p.log.Store(0) // a kill must not leave one history with another's entries
	}
	update(&p.epoch, to.Epoch)
	update(&p.restores, to.Restores)
	update(&p.raftID, to.RaftID)
	update(&p.lastTerm, to.Last.Term)
	update(&p.lastIndex, to.Last.Index)
	update(&p.commitTerm, to.Commit.Term)
	update(&p.commitIndex, to.Commit.Index)
	update(&p.log, to.Log)
}

// SetServed notes that the folder's cluster takes writes. That outlasts the folder.
func (m *Marker) SetServed(h History) {
	update(&m.servedEpoch, h.Epoch)
	update(&m.servedRestores, h.Restores)
	update(&m.servedLog, h.Log)
}

// Served is what SetServed was last given, or has no log.
func (m *Marker) Served() History {
	return History{m.servedLog.Load(), m.servedEpoch.Load(), m.servedRestores.Load()}
}

// update spares the validator's loop the stores that would change nothing.
func update(word *atomic.Uint64, value uint64) {
	if word.Load() != value {
		word.Store(value)
	}
}
