package sim

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// beginOnOldRelease has the founders read only an earlier level.
func (w *world) beginOnOldRelease() {
	w.beganOld = true
	for _, m := range w.machines {
		m.installed = record.OldestLevelInService
	}
}

// upgrade gives each machine that needs it the new release, early in the storm.
func (w *world) upgrade() {
	// Left to chance, a twin seldom comes before its machine's upgrade.
	if m := w.machines[0]; m.installed < record.NewestLevel && w.chance(0.7) {
		w.after(0, func() { m.startTwin(min(w.now+w.around(time.Second), w.faultsEnd)) })
	}
	for _, m := range w.machines {
		if m.installed == record.NewestLevel {
			continue
		}
		w.after(w.between(0, w.plan.storm/2), func() {
			w.tell("%s is upgraded", m)
			if m.installed = record.NewestLevel; m.process != nil {
				m.process.onLoop(m.process.node.Shutdown)
			}
		})
	}
}

// holderOf is the machine or its twin, whichever has the Raft ID that holds a member's place.
func (w *world) holderOf(member *wire.Member) *machine {
	m := w.named(member.Name)
	if m.twin != nil && m.twin.past.lives[cmp.Or(member.Voter, member.Learner)] != nil {
		return m.twin
	}
	return m
}

// checkAllRead holds a level that the log uses to the release of whoever has each place.
func (l *ledger) checkAllRead(level record.Level) {
	for _, member := range l.roster().Members {
		if installed := l.w.holderOf(member).installed; installed < level {
			l.w.failf("the log uses level %d, and %s reads %d", level, member.Name, installed)
		}
	}
}

// checkReadable holds what a validator is sent to the level that it reads.
func (p *process) checkReadable(entries []*raftpb.Entry) {
	if p.installed == record.NewestLevel {
		return
	}
	for _, e := range entries {
		if d, err := record.Describe(e); err != nil || d.Level > p.installed {
			p.failf("%s reads level %d, and is sent entry %d: %+v, %v", p, p.installed, e.GetIndex(), d, err)
		}
	}
}

// checkFormat holds the next entry to the level of the log and to the true time.
func (l *ledger) checkFormat(e *raftpb.Entry) {
	w := l.w
	d, err := record.Describe(e)
	if err != nil {
		w.failf("%v", err)
	}
	if d.Kind != record.KindBatch {
		return
	}
	if d.Level > l.state.Level() {
		w.failf("entry %d needs level %d, but the log is at %d", d.Index, d.Level, l.state.Level())
	}
	l.checkAllRead(l.state.Level())
	if d.Date.UnixMilli < l.lastBatch.Date.UnixMilli && !w.clocksMayMislead() {
		w.failf("the batch %+v follows %+v", d, l.lastBatch)
	}
	if w.beganOld && l.state.Level() == record.NewestLevel {
		w.reach("level raised")
	}
	l.lastBatch = d
	if date, known := d.Date.Time(); known && !w.clocksMayMislead() {
		w.reach("dated batch")
		if ahead := date.Sub(w.trueTime()); ahead > 0 {
			w.failf("entry %d is dated %v ahead of the true time", d.Index, ahead)
		}
	}
}
