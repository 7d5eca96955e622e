package leader

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// raiseLevel proposes the highest level that every member reads, if the log is below it.
func (l *Leader) raiseLevel(v *View) {
	level := v.levelOfAll()
	if level <= v.Cluster.Level() || v.Applied < l.levelChange {
		return
	}
	command := &wire.Command{RaiseLevel: uint32(level)}
	if level >= record.Level4 {
		command.RaisedUnixMilli = v.TimeOfDay.UnixMilli()
	}
	if index, ok := l.propose(command); ok {
		l.levelChange = index
		l.options.Log.Info("every member reads a newer format, so the log moves to it; older releases can no longer read the log", "level", level)
	}
}

// levelOfAll is the highest level that every member reads, voter or not. A member out
// of reach may have gone back to an older release, so what it said before does not count.
// Nor does a process that has yet to take the member's place: it may be a clone, and the
// folder that holds the place may come back on the older release.
func (v *View) levelOfAll() record.Level {
	level := v.Reads
	for _, m := range v.Cluster.Roster.Members {
		if m.Name == v.Name {
			continue
		}
		p := v.peer(m.Name)
		if p == nil || m.Voter != 0 && m.Voter != p.RaftId || m.Learner != 0 && m.Learner != p.RaftId {
			return record.Level1
		}
		level = min(level, p.Reads())
	}
	return level
}
