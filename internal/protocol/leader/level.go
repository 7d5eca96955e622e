package leader

import (
	"fmt"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// raiseLevel proposes a level, if the log is below it.
func (l *Leader) raiseLevel(v *View, level record.Level) {
	if level <= v.Cluster.Level() || v.Applied < l.levelChange {
		return
	}
	command := &wire.Command{RaiseLevel: uint32(level), RaisedUnixMilli: v.TimeOfDay.UnixMilli(), KeyHolders: v.KeyHolders}
	if index, ok := l.propose(command); ok {
		l.levelChange = index
		l.options.Log.Info("the log moves to a newer format, which older releases cannot read", "level", level)
	}
}

// raiseOnRequest works on an operator's request for a level, which does not wait for any hold.
// It answers once the log is there, and reports whether it has answered.
func (l *Leader) raiseOnRequest(v *View, q *question) bool {
	switch level := record.Level(q.decoded.RaiseLevel); {
	case v.Cluster.Level() >= level:
		l.answer(q.command, api.CommandResult{Message: fmt.Sprintf("the log is at level %d", v.Cluster.Level())}, nil)
	case v.levelOfAll() < level:
		l.refuse(q.command, api.Errorf(api.Rejected, "not every validator is in reach and reads level %d; `weir status` names them", level))
	case v.Now.Sub(q.askedAt) >= confirmWait:
		l.refuse(q.command, api.Errorf(api.TimedOut, "the new level has not committed yet; it is safe to repeat the command"))
	default:
		if v.Sequencing {
			l.raiseLevel(v, level)
		}
		return false
	}
	return true
}

// levelDue is the level to which the log goes by itself.
func (v *View) levelDue() record.Level {
	holds := func(p Peer) bool { return p.HoldsLevel && v.Cluster.Roster.Member(p.Name) != nil }
	if v.HoldsLevel || slices.ContainsFunc(v.Peers, holds) {
		return record.OldestLevelInService
	}
	return v.levelOfAll()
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
			return record.OldestLevelInService
		}
		level = min(level, p.Reads())
	}
	return level
}
